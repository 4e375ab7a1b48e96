package server

// The name of a version that keeps skipped writes is released only once nothing waits for those. The committer cannot
// afford to find that out, so the server that takes the release does, in one state: whatever moves between the tree,
// the trash and the named versions meanwhile is in one of them there.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/trash"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// releaseCheckLife is how long the result of a check waits for the release to be sent again.
const releaseCheckLife = 30 * time.Second

// releaseChecks runs one check at a time. In a busy tree that outlasts a request, so a repeat of the release joins it.
type releaseChecks struct {
	mu   sync.Mutex
	last *releaseCheck
}

type releaseCheck struct {
	version uint64
	result  chan error    // One request gets this.
	over    chan struct{} // It is closed once one has, or none has come for it.
}

// prepareRelease leaves any refusal of an operation to the committer, since the request may be a repeat.
func (t *core) prepareRelease(ctx context.Context, req *commit.Request, index int, name string) *api.Error {
	if access.CheckRelease(req.GetRights(), "/") != nil {
		return nil // The committer denies it any name of the whole tree.
	}
	refusal := api.AsError(t.checkRelease(ctx, name))
	if refusal.GetCode().Transient() {
		return api.Errorf(api.Code_UNAVAILABLE, "", "%s", refusal.GetDetail())
	}
	req.Externals = append(req.Externals, &commit.ExternalSubtree{Op: uint32(index), Refusal: refusal})
	return nil
}

// checkRelease fails if a name keeps skipped writes that something still waits for.
func (t *core) checkRelease(ctx context.Context, name string) error {
	state, err := t.replica.Latest(ctx)
	if err != nil {
		return err
	}
	row, err := catalog.Names.Get(t.log.Catalog(ctx, state), name)
	if err != nil || !keepsSkipped(row) {
		return err
	}
	for version := row.Value.GetVersion(); ; {
		check := t.beginReleaseCheck(version)
		select {
		case err := <-check.result:
			if check.version == version {
				return err
			}
		case <-check.over:
		case <-ctx.Done():
			return api.Errorf(api.Code_UNAVAILABLE, "", "the search for what still needs %s goes on: give it a longer timeout", name)
		}
	}
}

// beginReleaseCheck returns the check that is under way, if there is one.
func (t *core) beginReleaseCheck(version uint64) *releaseCheck {
	checks := &t.releaseChecks
	checks.mu.Lock()
	defer checks.mu.Unlock()
	if checks.last != nil {
		return checks.last
	}
	check := &releaseCheck{version, make(chan error), make(chan struct{})}
	checks.last = check
	go func() {
		ctx := t.log.BlockStore.Lifetime()
		err := t.wantNoneWaiting(ctx, t.replica.Current(), version)
		select {
		case check.result <- err:
		case <-time.After(releaseCheckLife):
		case <-ctx.Done():
		}
		checks.mu.Lock()
		defer checks.mu.Unlock()
		checks.last = nil
		close(check.over)
	}()
	return check
}

// wantNoneWaiting fails as a CONFLICT if the tree or the trash has a placeholder of a version. A named version cannot
// give its own up, so there it does only if their block is back.
func (t *core) wantNoneWaiting(ctx context.Context, state *commitlog.State, version uint64) error {
	if state.Base <= version {
		return api.Errorf(api.Code_UNAVAILABLE, "", "this server has yet to load the checkpoint after version %d", version)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	w := &waiterSearch{recaller: t.recaller(ctx, t.impatient(ctx)), state: state}
	w.search = namespace.PlaceholderSearch{Reader: namespace.NewReader(w.source), Oldest: version}
	for _, part := range []func() error{w.inTree, w.inTrash, w.inNames} {
		err := part()
		if errors.Is(err, api.Code_EXPIRED) {
			return api.Errorf(api.Code_UNAVAILABLE, "", "the collector overtook the search for what still needs version %d", version)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// waiterSearch is one run of wantNoneWaiting.
type waiterSearch struct {
	*recaller
	state  *commitlog.State
	search namespace.PlaceholderSearch
}

// refuse returns the answer for a node that cannot be read, which is nil if that is another version's placeholder.
func (w *waiterSearch) refuse(why error, holder, remedy string) error {
	name := commitlog.SkippedName(w.search.Oldest)
	switch p := btree.AsPlaceholder(why); {
	case p != nil && p.Version != w.search.Oldest:
		return nil
	case p != nil:
		return api.Errorf(api.Code_CONFLICT, name, "%s still needs it: %s", holder, remedy)
	case block.Unreadable(why) || errors.Is(why, api.Code_INVALID):
		return api.Errorf(api.Code_CONFLICT, name, "%s cannot all be read, and may still need it: %s", holder, remedy)
	}
	return why
}

func (w *waiterSearch) inTree() error {
	w.search.Visit = func(dir string, why error) error {
		return w.refuse(why, dir, "put its block back, or give up what is lost with 'coppice discard'")
	}
	return w.search.In(w.state.Root, "/", 0)
}

func (w *waiterSearch) inTrash() error {
	items := trash.Range{To: trash.Newest}
	base, err := commitlog.CheckpointAt(w.log.Catalog(w.ctx, w.state), w.search.Oldest)
	if err != nil {
		return err
	}
	if base != nil {
		items.From.Version = base.Number
	}
	for item, err := range trash.NewReader(w.source).Scan(w.state.Trash, items) {
		if block.Unreadable(err) {
			continue // Its items can be neither restored nor emptied.
		}
		if err != nil {
			return err
		}
		w.search.Visit = func(dir string, why error) error {
			return w.refuse(why, "the trash's "+dir, fmt.Sprintf("restore item %s, or empty it", item.ID))
		}
		if err := w.search.In(item.Entry, item.Path, 0); err != nil {
			return err
		}
	}
	return nil
}

func (w *waiterSearch) inNames() error {
	for name, err := range catalog.Names.Scan(w.log.Catalog(w.ctx, w.state), "") {
		if err != nil {
			return err
		}
		if name.Value.GetVersion() <= w.search.Oldest {
			continue
		}
		if err := w.inName(name); err != nil {
			return err
		}
	}
	return nil
}

func (w *waiterSearch) inName(name catalog.Item[*catalog.Name]) error {
	top := cmp.Or(name.Value.GetPath(), "/")
	v, err := w.log.Open(w.ctx, w.state, name.Value.GetVersion(), nil, top)
	if err != nil {
		return err
	}
	kept, err := w.search.Reader.Lookup(v.Root, top)
	w.search.Visit = func(dir string, why error) error {
		if p := btree.AsPlaceholder(why); p != nil && p.Version == w.search.Oldest {
			back, err := w.isBack(p)
			if !back {
				return err
			}
		} else if block.Unreadable(why) {
			return nil
		}
		return w.refuse(why, dir+" in the version "+name.Key, "copy out what you want of that, and release it first")
	}
	switch {
	case namespace.Absent(err):
		return nil
	case err != nil:
		return w.search.Visit(top, err)
	}
	return w.search.In(kept.Entry, top, 0)
}

// isBack reports whether the entries that a placeholder stands for can be had now.
func (w *waiterSearch) isBack(p *btree.Placeholder) (bool, error) {
	former, err := w.recall(p)
	if block.Unreadable(err) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	_, losses, err := w.search.Reader.Prune(former.Children, func(*namespace.Entry) {})
	return err == nil && !slices.ContainsFunc(losses, p.Overlaps), err
}
