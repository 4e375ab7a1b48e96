//go:build linux

package workspace

// Under force, a task may bring back the bytes of an entry that another client has since made private: by a copy that
// stands for a move, by an edit, or by a clone from its own version. What it brings then loses the same rights.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// findShut is given entries of the task's version, by their paths in its directory. It returns who may now use those
// that have been shut to somebody, by id. An entry that has gone is stood for by what has its path.
func (t *task) findShut(ctx context.Context, now *api.Ref, seen map[string]*api.Entry) (map[string]access, error) {
	has, err := t.lookUp(ctx, now, slices.Collect(maps.Keys(seen)))
	if err != nil {
		return nil, err
	}
	shut := map[string]access{}
	var mu sync.Mutex
	searches, ctx := errgroup.WithContext(ctx)
	searches.SetLimit(64)
	for path, saw := range seen {
		searches.Go(func() error {
			e := has[path]
			if !sameEntry(saw, e) {
				ref := &api.Ref{Id: saw.GetId(), Path: api.Beneath(string(t.Path), path), Version: t.Version}
				_, moved, err := findEntry(ctx, t.conn, ref, "/")
				if err == nil {
					e = moved
				} else if !errors.Is(err, api.Code_STALE) && !errors.Is(err, api.Code_DENIED) && !client.Absent(err) {
					return err
				}
			}
			was, is := accessOf(saw), accessOf(e)
			if e.GetKind() == saw.GetKind() && was != is && was.noMoreOpenThan(is) != was.mode {
				mu.Lock()
				defer mu.Unlock()
				shut[string(saw.GetId())] = is
			}
			return nil
		})
	}
	return shut, searches.Wait()
}

// narrowCopies takes from each node the rights that another client has taken from the entry which it stems from.
func (t *task) narrowCopies(ctx context.Context, top *node, now *api.Ref) error {
	gone, err := t.findDepartures(ctx, top, true)
	if err != nil {
		return err
	}
	seen := map[string]*api.Entry{}
	for at, e := range gone.entries {
		seen[t.inDirectory(at)] = e
	}
	untraced := maps.Clone(gone.paths)
	for n := range top.all {
		delete(untraced, string(n.stem().GetId()))
		if n.source != nil {
			seen[n.origin] = n.source
		} else if n.rewrites() {
			seen[n.slot] = n.former
		}
	}
	maps.DeleteFunc(seen, func(path string, e *api.Entry) bool { return path == "/" || !t.isAsSeen(e) })
	shut, err := t.findShut(ctx, now, seen)
	if err != nil {
		return err
	}
	maps.DeleteFunc(untraced, func(id, at string) bool {
		_, isShut := shut[id]
		return !isShut || gone.entries[at].GetKind() != api.Kind_FILE
	})
	for n := range top.all {
		if theirs, found := shut[string(n.stem().GetId())]; found {
			n.limits = append(n.limits, theirs)
		}
		// In root's task, nothing says which file it is that was both edited and moved.
		if _, copiedUp := n.xattrs[t.overlayXattr("origin")]; copiedUp && n.is(unix.S_IFREG) && n.stem() == nil {
			for id := range untraced {
				n.limits = append(n.limits, shut[id])
			}
		}
	}
	return nil
}

// inDirectory returns the path in the task's directory for one in the tree.
func (t *task) inDirectory(at string) string {
	if string(t.Path) == "/" {
		return at
	}
	return at[len(t.Path):]
}

// stem returns the entry of the task's version that n is, or is a copy or an edit of. It may have only an id.
func (n *node) stem() *api.Entry {
	switch {
	case n.source != nil:
		return n.source
	case n.original() != nil:
		return n.original()
	case n.rewrites():
		return n.former
	}
	return nil
}

// narrowClones does the work of narrowCopies for what is cloned into a directory that is made again.
func (t *task) narrowClones(ctx context.Context, dir *node) error {
	seen, holders := map[string]*api.Entry{}, map[string]*node{}
	for _, n := range dir.children {
		if n.clones == "" {
			continue
		}
		seen[n.clones], holders[n.clones] = n.source, n
		if n.source.GetFiles()+n.source.GetDirectories() == 0 {
			continue
		}
		all := client.ListOptions{Recursive: true}
		for info, err := range t.Client.At(t.Version).List(ctx, api.Beneath(string(t.Path), n.clones), all) {
			if err != nil {
				return err
			}
			path := api.Join(n.clones, info.GetName())
			seen[path], holders[path] = info.Entry, n
		}
	}
	shut, err := t.findShut(ctx, t.root(), seen)
	if err != nil {
		return err
	}
	for path, e := range seen {
		theirs, found := shut[string(e.GetId())]
		if n := holders[path]; found {
			n.modes = append(n.modes, modeAt{path[len(n.clones):], accessOf(e).noMoreOpenThan(theirs)})
		}
	}
	return nil
}

// modeAt is the mode for an entry in a clone. The path is empty for its top.
type modeAt struct {
	path string
	mode uint32
}
