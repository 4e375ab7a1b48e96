//go:build linux

package workspace

// Under force, a task may bring back the bytes of an entry that another client has since made private: by a copy that
// stands for a move, by an edit, or by a clone from its own version. What it brings then loses the same rights.

import (
	"context"
	"errors"
	"maps"
	"math"
	"path"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// search finds out what has become of entries of the task's version. Its paths are those in the task's directory.
type search struct {
	*task
	has     map[string]*api.Entry                 // This is what the newest version has at those paths.
	trashed func() (map[string]*api.Entry, error) // These have been removed since, by their paths in the tree.
}

// findShut is given entries of the task's version, by path. It returns who may now use those that have been shut to
// somebody, by id.
func (t *task) findShut(ctx context.Context, now *api.Ref, seen map[string]*api.Entry) (map[string]access, error) {
	has, err := t.lookUp(ctx, now, slices.Collect(maps.Keys(seen)))
	if err != nil {
		return nil, err
	}
	shut := map[string]access{}
	var mu sync.Mutex
	searches, ctx := errgroup.WithContext(ctx)
	searches.SetLimit(64)
	s := search{t, has, sync.OnceValues(func() (map[string]*api.Entry, error) { return t.removedSince(ctx) })}
	for path, saw := range seen {
		searches.Go(func() error {
			is, err := s.accessNow(ctx, path, saw)
			if was := accessOf(saw); err == nil && was != is && was.noMoreOpenThan(is) != was.mode {
				mu.Lock()
				defer mu.Unlock()
				shut[string(saw.GetId())] = is
			}
			return err
		})
	}
	return shut, searches.Wait()
}

func (t *task) removedSince(ctx context.Context) (map[string]*api.Entry, error) {
	removed := map[string]*api.Entry{}
	for item, err := range t.Client.ListTrash(ctx, client.TrashOptions{Path: string(t.Path), After: api.TrashID(t.Version, math.MaxUint32)}) {
		if errors.Is(err, api.Code_DENIED) {
			break
		}
		if err != nil {
			return nil, err
		}
		removed[item.GetPath()] = item.GetEntry()
	}
	return removed, nil
}

// accessNow returns who may use an entry now. One that has gone is stood for by what has its name, or else by the trash.
func (s search) accessNow(ctx context.Context, at string, saw *api.Entry) (access, error) {
	if sameEntry(saw, s.has[at]) {
		return accessOf(s.has[at]), nil
	}
	ref, e, err := s.follow(ctx, at, saw, "/")
	if err != nil {
		return access{}, err
	}
	if e != nil {
		return s.shieldedAt(ctx, ref, accessOf(e))
	}
	if s.has[at].GetKind() == saw.GetKind() {
		return accessOf(s.has[at]), nil
	}
	dir := path.Dir(at)
	parents, err := s.saw(ctx, []string{dir})
	if err != nil {
		return access{}, err
	}
	ref, e, err = s.follow(ctx, dir, parents[dir], "/"+path.Base(at))
	if err != nil {
		return access{}, err
	}
	if e.GetKind() == saw.GetKind() {
		return s.shieldedAt(ctx, ref, accessOf(e))
	}
	trashed, err := s.trashed()
	if last := trashed[api.Beneath(string(s.Path), at)]; last.GetKind() == saw.GetKind() {
		saw = last
	}
	return accessOf(saw), err
}

// follow looks a path up from where an entry of the task's version is now. It returns nil if there is nothing to be seen.
func (s search) follow(ctx context.Context, at string, saw *api.Entry, beneath string) (*api.Ref, *api.Entry, error) {
	if len(saw.GetId()) != api.IDSize {
		return nil, nil, nil
	}
	ref, e, err := findEntry(ctx, s.conn, &api.Ref{Id: saw.GetId(), Path: api.Beneath(string(s.Path), at), Version: s.Version}, beneath)
	switch api.CodeOf(err) {
	case api.Code_STALE, api.Code_DENIED, api.Code_NOT_FOUND, api.Code_NOT_DIRECTORY:
		return nil, nil, nil
	}
	return ref, e, err
}

// shieldedAt returns a without the rights of those who cannot reach a place, though they can reach the task's directory.
func (s search) shieldedAt(ctx context.Context, ref *api.Ref, a access) (access, error) {
	var dirs []string
	for dir := path.Dir(ref.GetPath()); !api.Within(s.root().GetPath(), dir); dir = path.Dir(dir) {
		dirs = append(dirs, dir)
	}
	found, err := s.lookUp(ctx, &api.Ref{Path: "/", Version: ref.GetVersion()}, dirs)
	for _, dir := range found {
		a.mode = a.shieldedBy(accessOf(dir))
	}
	return a, err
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
		for _, child := range n.children { // An editor's new file has only the name of the old one.
			if theirs, found := shut[string(gone.namesake(n, child).GetId())]; found {
				child.limits = append(child.limits, theirs)
			}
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
