package server

import (
	"context"
	"errors"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/plan"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

func (t *core) locate(v view, ref *api.Ref) (string, error) {
	if v.Number > t.replica.Current().Number { // It was built on the side, and the replica knows none of its moves.
		return "", api.Errorf(api.Code_UNAVAILABLE, "", "this server has not caught up with version %d", v.Number)
	}
	if v.mayWait {
		return t.replica.Locate(v.ctx, v.Version, ref)
	}
	return t.replica.LocateAtOnce(v.Version, ref)
}

// startAt finds a base in v. Nearly always it has not moved.
func (t *core) startAt(v view, base *api.Ref) (namespace.Start, error) {
	start, err := v.StartAt(v.Version.Root, base.GetPath())
	if err == nil && start.ID == namespace.ID(base.GetId()) {
		return start, nil
	}
	path, err := t.locate(v, base)
	if err != nil {
		return start, err
	}
	return v.StartAt(v.Version.Root, path)
}

// fullPaths returns the paths of a read as full ones, and where their lookups start. If they have a base it finds
// that in v, and checks that the caller has one of some rights at each. Ids can be guessed, so that comes before
// telling that the base is gone.
func (t *core) fullPaths(
	v view, base *api.Ref, rights plan.Rights, paths ...string,
) (namespace.Start, []string, error) {
	if base == nil {
		start, err := v.StartAt(v.Version.Root, "/")
		return start, paths, err
	}
	if err := base.Check(); err != nil {
		return namespace.Start{}, nil, err
	}
	start, located := t.startAt(v, base)
	if code := api.CodeOf(located); located != nil && code != api.Code_STALE && code != api.Code_INVALID {
		return start, nil, located
	}
	if len(start.Path)*len(paths) > maxStats {
		return start, nil, api.Errorf(api.Code_INVALID, "", "the answer is too large: ask for fewer paths at a time")
	}
	full := make([]string, len(paths))
	for i, path := range paths {
		if err := api.CheckPath(path); err != nil {
			return start, nil, err
		}
		full[i] = api.Beneath(start.Path, path)
		if denial := access.From(v.ctx).NeedWhereFound(rights, full[i]); denial != nil {
			return start, nil, denial
		}
	}
	return start, full, located
}

// isUnlinked reports whether an entry is no link, or its source has left the tree, or left its path before the history
// begins. Anybody can forge the mark, so this tells no more than a read with the source as its base would.
func (t *core) isUnlinked(v view, e *namespace.Entry) (bool, error) {
	mark := e.LinkMark()
	source := api.LinkSource(mark)
	if source == nil {
		return mark == nil, nil
	}
	_, _, err := t.fullPaths(v, source, plan.Read|plan.Pass, "/")
	refusal, refused := errors.AsType[*api.Error](err)
	if !refused {
		return false, err
	}
	switch code := refusal.GetCode(); code {
	case api.Code_STALE, api.Code_EXPIRED:
		return true, nil
	case api.Code_DENIED, api.Code_INVALID:
		return false, nil
	default:
		return false, api.Errorf(code, "", "the source of a link cannot be looked up") // The refusal may have its path.
	}
}

// awaitFullPath is fullPaths, for the one path that is read by a call that has a goroutine of its own.
func (t *core) awaitFullPath(ctx context.Context, v *commitlog.Version, base *api.Ref, path string) (string, error) {
	if base == nil {
		return path, nil
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	_, full, err := t.fullPaths(view{Reader: t.reader(ctx), Version: v, ctx: ctx, mayWait: true}, base, plan.Read, path)
	if err != nil {
		return "", err
	}
	return full[0], nil
}

// recentVersions is about how far back the committer can follow a Ref from memory, even at full load.
const recentVersions = 256

// hasRecentBases reports whether a write has bases, and all can be left to the committer. Few have moved.
func (t *core) hasRecentBases(p *plan.Plan) bool {
	if !p.Traits.Has(plan.Based) {
		return false
	}
	oldest := max(t.replica.Current().Number, recentVersions) - recentVersions
	for place := range p.Places() {
		if place.Base != nil && place.Base.GetVersion() < oldest {
			return false
		}
	}
	return true
}

// followBases brings the bases of a write up to this server's version, so that the committer needs no history.
// Only the committer may refuse the write if one is gone, since it may be a repeat of one that was applied.
func (t *core) followBases(ctx context.Context, p *plan.Plan, mayWait bool) error {
	if !p.Traits.Has(plan.Based) {
		return nil
	}
	v := view{Version: &t.replica.Current().Version, ctx: ctx, mayWait: mayWait}
	size := 0
	for place := range p.Places() {
		ref := place.Base
		if ref == nil || ref.GetVersion() >= v.Number {
			continue
		}
		path, err := t.locate(v, ref)
		if errors.Is(err, api.Code_STALE) {
			path, err = ref.GetPath(), nil
		}
		if errors.Is(err, api.Code_CORRUPT) {
			continue // The committer says so, if it needs that block too.
		}
		if err != nil {
			return err
		}
		size += len(path)
		if size > api.MaxWrite {
			return api.Errorf(api.Code_UNAVAILABLE, "", "its bases have moved to paths of over %d bytes in all", api.MaxWrite)
		}
		ref.Path, ref.Version = path, v.Number
	}
	return nil
}
