package fsck

import (
	"cmp"
	"context"
	"errors"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/counts"
	"github.com/coppicefs/coppice/internal/core/extent"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// commitsAtOnce bounds the commits in memory, at a few megabytes each.
const commitsAtOnce = 64

// link is what is remembered of a commit, to compare with its neighbours. It is zero if the commit could not be read.
type link struct{ id, parent commitlog.ID }

func (c *check) checkCommits(ctx context.Context) error {
	horizon, err := c.catalog().Horizon()
	if err != nil {
		return err
	}
	return c.commitLog(horizon, c.state.Number, c.state.Head, func(version uint64) *walk { return c.history(ctx, version, version-1) })
}

func (w *walk) commitsBetween(after, last uint64) error {
	return w.commitLog(after, last, commitlog.ID{}, func(uint64) *walk { return w })
}

// commitLog checks the commits after one version up to another, whose ID may be unknown. It goes from the
// newest to the oldest, as hashes vouch for their parents, and stops where the collector has been.
func (c *check) commitLog(after, last uint64, want commitlog.ID, walkOf func(version uint64) *walk) error {
	gaps, err := c.catalog().Gaps()
	if err != nil {
		return err
	}
	for last > after {
		var versions []uint64
		for ; last > after && len(versions) < commitsAtOnce; last = gaps.AtOrBefore(last - 1) {
			versions = append(versions, last)
		}
		links, t := make([]link, len(versions)), c.tasks()
		collected := make([]bool, len(links))
		for i := range links {
			t.start(func() (err error) {
				links[i], err = walkOf(versions[i]).commit(versions[i])
				_, collected[i] = errors.AsType[released](err)
				return unlessReleased(err)
			})
		}
		if err := t.wait(); err != nil {
			return err
		}
		for i, l := range links {
			if collected[i] {
				return nil
			}
			if want.Number != 0 && l.id.Number != 0 && l.id != want {
				other := damaged("the store holds another commit than the one that made version %d", versions[i])
				if err := walkOf(versions[i]).judge("", other); err != nil {
					return unlessReleased(err)
				}
			}
			want = l.parent
		}
	}
	return nil
}

// commit checks the commit that made a version, and all that it brought into the tree.
func (w *walk) commit(version uint64) (link, error) {
	id, err := commitlog.IDAt(w.catalog(), version)
	if errors.Is(err, api.Code_EXPIRED) {
		err = damaged("the catalog does not say where commit %d is", version)
	}
	var c *commitlog.Commit
	var sound []Object
	storedBy := w.start
	if version > w.state.Checkpoint.Number {
		storedBy = storedBy.Add(commitlog.SecondCopyDue)
	}
	if err == nil && w.ReadOnly && w.Carried != nil {
		c, err = w.Carried(w.ctx, id)
	}
	if err == nil && c == nil {
		err = w.eachCopy(id.Pack(), func(key string) error {
			return w.insist(w.ctx, key, storedBy, func(ctx context.Context) error {
				pack, err := w.get(ctx, key, objstore.Range{})
				if err != nil {
					return w.unlessLetGo(err)
				}
				opened, err := commitlog.OpenCommit(id, pack)
				if err != nil {
					return err
				}
				c = cmp.Or(c, opened)
				sound = append(sound, Object{Key: key, Size: uint64(len(pack))})
				return nil
			})
		})
	}
	if err != nil {
		return link{}, w.judge("", err)
	}
	for _, object := range sound {
		if err := w.taker.Visit(w.ctx, object); err != nil {
			return link{}, err
		}
	}
	w.commits.Add(1)
	rebuilt, err := c.RebuiltCopies(w.catalog())
	if err != nil {
		return link{}, w.judge("", err)
	}
	written := map[int]uint64{} // Such a copy is in later packs.
	for _, taken := range rebuilt {
		written[taken.Index] = taken.Value.GetRebuilt()
	}
	t := w.tasks()
	for i, change := range c.With(rebuilt).Changes {
		whole := change.Type == namespace.Put || change.Type == namespace.ToTrash
		if written[i] != 0 && !change.Entry.Checkpointed() {
			continue // A recovery has yet to write it, and checks what it is made of.
		}
		if e := change.Entry; whole && (!e.Children.Empty() || e.Body != nil || e.Form == namespace.Large) {
			t.start(func() error { return w.root(trailOf(change.Path), e, max(version, written[i])) })
		}
		for _, edit := range change.Edits {
			var roots counts.References
			for _, x := range edit.Extents {
				roots.AddExtent(x)
			}
			w.taker.Roots(roots)
			t.start(func() error {
				return w.extents(trailOf(change.Path), extent.Tree{Node: &extent.Node{Extents: edit.Extents}}, version)
			})
		}
	}
	return link{c.ID, c.Parent}, t.wait()
}

// unlessLetGo saves waiting for the store to show what the collector has taken.
func (w *walk) unlessLetGo(err error) error {
	if errors.Is(err, objstore.ErrMissing) {
		if held, holdsErr := w.holds(w.catalog()); holdsErr == nil && !held {
			return released{w}
		}
	}
	return err
}
