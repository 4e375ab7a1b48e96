package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// Syncer makes one directory like another, and copies only what differs. So to run it again is to resume it.
type Syncer struct {
	Client *client.Client
	View   client.View // This is the version that Get reads.
	Delete bool        // What the source lacks is removed: into the trash, or from a local disk for good.
	Force  bool        // That goes ahead despite ErrUnrelated, a recent arrival, a writer, or a change since the look.
	DryRun bool
	// Cache is a local directory in which to remember the files that are equal.
	// Without it, every run compares the bytes of all files that have one size and mtime.
	Cache string
	// Tell is told each path of the destination that is to be copied to, deleted, or given another mode.
	Tell     func(action, path string)
	Progress *Progress
}

// syncing is one run of a Syncer.
type syncing struct {
	Syncer
	local, tree string
	up          bool   // The tree is the destination.
	first       uint64 // In a later pass, the first has looked at this version. Nothing newer may be replaced or removed.
	refused     bool   // This pass has met such a file.
	top         pair
	left        leftOut
	user        user
	matches     *matches
	devices     map[uint64]bool // See showsChanges.
}

// Put makes a directory of the tree like a local one.
func (s Syncer) Put(ctx context.Context, local, to string) error {
	s.View = s.Client.View
	// Another sync of the same source may put a file first. A second pass leaves that alone, and copies the rest.
	for first := uint64(0); ; {
		pass := &syncing{Syncer: s, local: local, tree: to, up: true, first: first}
		err := pass.run(ctx)
		if !pass.wasOvertaken(ctx, err) {
			return err
		}
		first = cmp.Or(first, pass.top.tree.Version)
	}
}

// Get makes a local directory like one version of one in the tree.
func (s Syncer) Get(ctx context.Context, from, local string) error {
	if _, err := s.View.Shallow().Usage(ctx, from); err != nil { // See Getter.Tree.
		return err
	}
	return (&syncing{Syncer: s, local: local, tree: from}).run(ctx)
}

func (s *syncing) run(ctx context.Context) error {
	if err := s.look(ctx); err != nil {
		return err
	}
	view, release, err := s.Client.At(s.top.tree.Version).Hold(ctx)
	if err != nil {
		return err
	}
	defer release()
	s.View = view
	s.Progress.done(0, s.top.tree.Version)
	if s.Delete && s.first == 0 {
		if err := s.deleteExtras(ctx); err != nil {
			return err
		}
	}
	s.user, s.devices = currentUser(), map[uint64]bool{}
	s.matches = openMatches(s.Cache, s.Client.Internal().Conn.TreeIdentity(), s.tree, s.local)
	defer s.matches.close()
	if !s.up && !s.DryRun {
		if err := makeTop(s.local, s.top.tree); err != nil {
			return err
		}
	}
	switch {
	case s.DryRun:
		err = s.eachOfTheSource(ctx, func(pair, *modes) error { return nil })
	case s.up:
		err = s.put(ctx)
	default:
		err = s.get(ctx)
	}
	if err != nil {
		return err
	}
	s.matches.forgetOthers()
	return s.left.err()
}

func (s *syncing) look(ctx context.Context) (err error) {
	if s.top.local, err = os.Stat(s.local); err != nil && (s.up || !os.IsNotExist(err) || s.local == "") {
		return err
	}
	if s.up && s.Delete && !s.Force && s.first == 0 { // The comparison may outlast the minute in which an arrival counts.
		reviewed, err := s.Client.Review(ctx, s.tree)
		if err != nil && !errors.Is(err, client.ErrNotFound) {
			return err
		}
		s.View = s.Client.At(reviewed.Version)
	}
	s.top.tree, err = s.View.Stat(ctx, s.tree)
	if err != nil && (!s.up || !errors.Is(err, client.ErrNotFound)) {
		return err
	}
	switch {
	case s.top.tree.Entry != nil && !s.top.tree.IsDir():
		return api.Errorf(api.Code_NOT_DIRECTORY, s.tree, "")
	case s.top.local == nil:
		return nil
	case !s.top.local.IsDir():
		return api.Errorf(api.Code_NOT_DIRECTORY, s.local, "")
	}
	s.local, err = filepath.EvalSymlinks(s.local)
	return err
}

func (s *syncing) inSource(p pair) bool {
	return s.up && p.local != nil || !s.up && p.tree.Entry != nil
}

func (s *syncing) destination(name string) string {
	if s.up {
		return path.Join(s.tree, name)
	}
	return filepath.Join(s.local, name)
}

// eachOfTheSource visits the source's entries that differ, and all its directories.
// The modes are given only for an entry of the destination that is the same but for its mode or group.
func (s *syncing) eachOfTheSource(ctx context.Context, visit func(pair, *modes) error) error {
	byDepth := []shields{{}} // This has the shields for each depth, down to the last entry.
	return s.eachVerified(ctx, func(p pair) error {
		if !s.inSource(p) || p.isPart() {
			return ctx.Err()
		}
		if p.name != "" {
			byDepth = byDepth[:strings.Count(p.name, "/")+2]
		}
		p.shields = byDepth[len(byDepth)-1]
		if s.up {
			s.Progress.noteACL(filepath.Join(s.local, p.name))
		}
		byDepth = append(byDepth, shields{}) // A new directory is shut itself.
		switch {
		case p.clashes() && !s.Delete:
			return api.Errorf(api.Code_EXISTS, s.destination(p.name), "only one side has a directory there")
		case !p.same:
			s.Tell("copy", s.destination(p.name))
			return visit(p, nil)
		}
		m, err := s.modesOf(p)
		if err != nil {
			return err
		}
		byDepth[len(byDepth)-1] = p.shields.within(p, m)
		switch {
		case m.next != m.old, !s.up && m.gid != statOf(p.local).Gid:
			s.Tell("chmod", s.destination(p.name))
			if p.name == "" && m.old&^m.next != 0 {
				s.Progress.ShutTop.Store(&ModeChange{s.destination(""), m.old, m.next})
			}
			return visit(p, &m)
		case p.tree.IsDir():
			return visit(p, nil)
		}
		return ctx.Err()
	})
}

func (s *syncing) put(ctx context.Context) error {
	token, err := ownToken(ctx, s.Client)
	if err != nil {
		return err
	}
	putter := Putter{Client: s.Client, Replace: s.Force, Force: s.Force, Progress: s.Progress, matches: s.matches}
	return putter.gather(ctx, &s.left, func(w *putWalk) error {
		return s.eachOfTheSource(w.stopped, func(p pair, m *modes) error {
			to, seen := s.destination(p.name), s.top.tree.Version
			switch {
			case !p.same && s.isNewerThanFirstLook(p):
				s.refused = true
				return errChangedSinceSeen(to)
			case !p.same:
				local := narrowed{FileInfo: p.local, perm: permOf(p.local) &^ s.shutInTree(p, p.shields.all)}
				return w.visit(filepath.Join(s.local, p.name), to, local, s.ruleFor(p), s.occupantOf(p, token))
			case !p.tree.IsDir():
				w.addMode(to, m.next, seen)
				return nil
			case m != nil: // A directory is shut before anything is put into it.
				version, err := s.Client.Begin().IfSame(to, seen).Update(to, client.Metadata{Mode: &m.next}).Commit(ctx)
				if err != nil {
					return err
				}
				s.Progress.Batches.Add(1)
				s.Progress.done(0, version)
			}
			w.enter(to, p.local, seen)
			return nil
		})
	})
}

func (s *syncing) get(ctx context.Context) error {
	getter := Getter{View: s.View, Progress: s.Progress, Merge: s.Force, matches: s.matches}
	return getter.fetch(ctx, s.tree, s.local, func(fetch fetcher) error {
		return s.eachOfTheSource(ctx, func(p pair, m *modes) error {
			if m != nil {
				if err := s.chmodLocally(p, *m); err != nil {
					return err
				}
			}
			if p.same || p.name == "" {
				return nil
			}
			if !p.tree.IsDir() {
				s.Progress.Total.Add(int64(p.tree.Size))
			}
			s.shieldSource(p)
			return fetch(p.tree, p.local)
		})
	})
}

// leftOut gathers the reasons why some files were not copied, while the others are.
type leftOut struct {
	mu      sync.Mutex
	reasons []error
	more    int
}

func (l *leftOut) add(reason error) {
	const most = 100
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.reasons) == most {
		l.more++
		return
	}
	l.reasons = append(l.reasons, reason)
}

// err may be called once the copy has ended.
func (l *leftOut) err() error {
	if l.more > 0 {
		return errors.Join(append(l.reasons, fmt.Errorf("%d more files were left out", l.more))...)
	}
	return errors.Join(l.reasons...)
}
