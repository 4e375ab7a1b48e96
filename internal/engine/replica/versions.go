package replica

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// Resolve returns the version that at selects.
func (r *Replica) Resolve(ctx context.Context, at *api.At) (*commitlog.Version, error) {
	return r.ResolveFor(ctx, at, "/")
}

// AnyPath stands for the directory of one who checks each path against the version's Scope.
const AnyPath = ""

// ResolveFor is Resolve for one who will read only at and beneath dir, and only
// once. That can spare the replay of whatever happened elsewhere.
func (r *Replica) ResolveFor(ctx context.Context, at *api.At, dir string) (*commitlog.Version, error) {
	s, err := r.stateFor(ctx, at)
	if err != nil {
		return nil, err
	}
	number := s.Number
	var named catalog.Scope
	switch which := at.GetWhich().(type) {
	case *api.At_Number:
		number = which.Number
	case *api.At_TimeMs:
		number, err = r.numberAt(ctx, s, time.UnixMilli(which.TimeMs))
	case *api.At_Name:
		var name catalog.Item[*catalog.Name]
		if name, err = catalog.Names.Get(r.log.Catalog(ctx, s), which.Name); err == nil && name.Value == nil {
			err = noSuchName(which.Name)
		}
		number, named = name.Value.GetVersion(), catalog.ScopeOf(name.Value.GetPath())
	}
	if err != nil {
		return nil, err
	}
	v, err := r.open(ctx, s, number, cmp.Or(dir, "/"))
	if err != nil {
		return nil, err
	}
	v = within(v, named)
	if dir != AnyPath && !v.Scope.Covers(dir) {
		return nil, v.Scope.Check(dir)
	}
	return v, nil
}

func noSuchName(name string) error {
	advice := ""
	if _, err := api.ParseTime(name, time.UTC); err == nil {
		advice = "; for a time, put @ before it"
	} else if strings.HasPrefix(name, "@") {
		advice = "; for a time, " + api.TimeForms
	}
	return api.Errorf(api.Code_NOT_FOUND, "", "no version is named %.255q%s", name, advice)
}

// within returns a version of which no more than a scope may be read. It leaves v as it is, since that is shared.
func within(v *commitlog.Version, scope catalog.Scope) *commitlog.Version {
	if len(scope) == 0 {
		return v
	}
	narrower := *v
	narrower.Scope = scope
	return &narrower
}

// numberAt refuses a time that has not come yet, which would pass for the present.
func (r *Replica) numberAt(ctx context.Context, s *commitlog.State, at time.Time) (uint64, error) {
	const slack = 5 * time.Second // A client that asks for its own present may be a little ahead.
	now := time.UnixMilli(max(r.Now().UnixMilli(), s.TimeMs))
	if at.After(now.Add(slack)) {
		return 0, api.Errorf(api.Code_INVALID, "", "%s has not come yet: it is now %s",
			at.UTC().Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	root, err := r.readRoot(ctx)
	if err != nil {
		return 0, err
	}
	return r.log.PublishedAt(ctx, s, root.Delay, at.UnixMilli())
}

// stateFor returns a state new enough to resolve at. A version that is here already needs no quorum.
func (r *Replica) stateFor(ctx context.Context, at *api.At) (*commitlog.State, error) {
	need := max(at.GetNumber(), at.GetAtLeast())
	switch at.GetWhich().(type) {
	case *api.At_Number, *api.At_AtLeast:
		if s := r.Current(); s != nil && s.Number >= need {
			return s, nil
		}
	}
	s, err := r.Latest(ctx)
	if err == nil && s.Number < need {
		return nil, api.Errorf(api.Code_INVALID, "", "there is no version %d yet; the newest is %d", need, s.Number)
	}
	return s, err
}

func (r *Replica) open(ctx context.Context, s *commitlog.State, number uint64, dir string) (*commitlog.Version, error) {
	switch number {
	case 0:
		return nil, api.Errorf(api.Code_INVALID, "", "versions start at 1")
	case s.Number:
		return &s.Version, nil
	}
	b := r.log.Catalog(ctx, s)
	if err := b.CheckKept(number); err != nil {
		return nil, err
	}
	scope, err := b.KeptScope(number)
	if err != nil {
		return nil, err
	}
	if len(scope) > 0 && hasOwnTree(b, number) { // A tree in the cache may be from before it was trimmed.
		v, err := r.log.Open(ctx, s, number, nil, dir)
		if err != nil {
			return nil, err
		}
		return within(v, scope), nil
	}
	usable := func(v *commitlog.Version) bool {
		return v != nil && v.Number == number && b.CheckBase(number, v.Base) == nil
	}
	nearest := func() *commitlog.Version {
		v := r.versionCache.nearest(number)
		if v != nil && v.Damage != nil && s.Damage == nil {
			return nil // The block may have been put back since.
		}
		return v
	}
	if v := nearest(); usable(v) {
		r.versionCache.keep(v)
		return within(v, scope), nil
	}
	v, err := r.versionCache.rebuild(ctx, func(admit func(int) error) (*commitlog.Version, error) {
		near := nearest()
		if usable(near) {
			return near, nil
		}
		return r.build(ctx, s, number, near, dir, admit)
	})
	if err != nil || len(v.Scope) > 0 { // It may have been trimmed while it was being built.
		return v, err
	}
	return within(v, scope), nil
}

// build stops replaying as soon as the log lets go of the version, or it would wait for commits that are gone.
func (r *Replica) build(
	ctx context.Context, s *commitlog.State, number uint64, near *commitlog.Version, dir string, admit func(int) error,
) (*commitlog.Version, error) {
	kept, cancel := r.WhileReplayable(ctx, number)
	defer cancel()
	log := r.log
	log.Admit = admit
	v, err := log.Open(kept, s, number, near, dir)
	if now := r.Current(); err != nil && hasOwnTree(r.log.Catalog(ctx, now), number) {
		v, err = r.log.Open(ctx, now, number, nil, dir)
	}
	return v, r.Explain(ctx, number, err)
}

// hasOwnTree reports whether a named version has been written out, and so no longer keeps a checkpoint or commits.
func hasOwnTree(b catalog.Catalog, number uint64) bool {
	row, _ := catalog.NamedTrees.Get(b, catalog.Ascending(number))
	return row.Value != nil
}

// WhileReplayable returns a context that ends when the checkpoint and the commits of a version stop being kept.
func (r *Replica) WhileReplayable(ctx context.Context, number uint64) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for s, err := r.AtLeast(ctx, number); err == nil; s, err = r.AtLeast(ctx, s.Number+1) {
			b := r.log.Catalog(ctx, s)
			if api.CodeOf(b.CheckKept(number)) == api.Code_EXPIRED {
				return
			}
			if horizon, _ := b.Horizon(); number < horizon && hasOwnTree(b, number) {
				return
			}
		}
	}()
	return ctx, cancel
}

// Explain returns the error to report for a read of a version that failed with err.
// Only the catalog can say that a version has expired. A block that is gone from one
// that it keeps means that the version was built on an outworn checkpoint, and can be opened again.
func (r *Replica) Explain(ctx context.Context, number uint64, err error) error {
	if code := api.CodeOf(err); code != api.Code_EXPIRED && code != api.Code_UNAVAILABLE {
		return err
	}
	if kept := r.log.Catalog(ctx, r.Current()).CheckKept(number); api.CodeOf(kept) == api.Code_EXPIRED {
		return kept
	}
	return api.Errorf(api.Code_UNAVAILABLE, "", "reading version %d: %s", number, api.AsError(err).GetDetail())
}
