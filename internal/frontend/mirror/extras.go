package mirror

// This file removes from the destination of a sync what its source lacks, and only what the sync has seen there.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"syscall"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// ErrUnrelated refuses to delete from a destination that has no file in common with its source.
// That is what an empty mount point, or the wrong directory, looks like.
var ErrUnrelated = api.Errorf(api.Code_CONFLICT, "", "the source has none of the destination's files, so all would go")

// localExtra is a local entry that is to go, as it was seen.
type localExtra struct {
	name string
	seen fs.FileInfo
}

// deleteExtras first finds all that is to go, so a refusal changes nothing. In the tree, a directory goes as one item.
func (s *syncing) deleteExtras(ctx context.Context) error {
	var tops []string
	var locals []localExtra
	related, onlyParts := false, true
	holders := map[string]bool{}
	err := s.compare(ctx, holders, func(p pair) error {
		related = related || p.onBothSides() && !p.tree.IsDir() && !p.local.IsDir()
		if s.inSource(p) && !p.clashes() {
			return ctx.Err()
		}
		if !s.up {
			locals = append(locals, localExtra{p.name, p.local})
		}
		if len(tops) == 0 || !api.Within(p.name, tops[len(tops)-1]) {
			onlyParts = onlyParts && p.isPart()
			tops = append(tops, p.name)
		}
		return ctx.Err()
	})
	if err == nil && s.up && !s.Force {
		tops, err = s.besideUploads(ctx, tops, holders)
	}
	if err != nil || len(tops) == 0 {
		return err
	}
	if !related && !onlyParts && !s.Force {
		return ErrUnrelated
	}
	for _, name := range tops {
		s.Tell("delete", s.destination(name))
	}
	switch {
	case s.DryRun:
		return nil
	case s.up:
		return s.deleteInTree(ctx, tops)
	}
	return s.deleteLocally(locals)
}

// besideUploads returns some names, but for each that holds an upload it has what else is in that, since the upload stays.
func (s *syncing) besideUploads(ctx context.Context, names []string, holders map[string]bool) (extras []string, _ error) {
	for _, name := range names {
		if !holders[name] {
			extras = append(extras, name)
			continue
		}
		var inside []string
		for info, err := range s.View.List(ctx, s.destination(name), client.ListOptions{}) {
			if err != nil {
				return nil, err
			}
			if !api.InUpload(info.Name) && !api.InStage(info.Name) {
				inside = append(inside, name+"/"+info.Name)
			}
		}
		inside, err := s.besideUploads(ctx, inside, holders)
		if err != nil {
			return nil, err
		}
		extras = append(extras, inside...)
	}
	return extras, nil
}

// deleteInTree removes only what is still as it was seen.
func (s *syncing) deleteInTree(ctx context.Context, names []string) error {
	for batch := range slices.Chunk(names, batchOps) {
		tx := s.Client.Begin()
		for _, name := range batch {
			tx.RemoveAll(s.destination(name), client.Guarded{Seen: s.top.tree.Version, Force: s.Force})
		}
		version, err := tx.Commit(ctx)
		if err != nil {
			return err
		}
		s.Progress.Batches.Add(1)
		s.Progress.done(0, version)
	}
	return nil
}

// deleteLocally is given each directory before its entries. It stops at one that is not as it was seen.
func (s *syncing) deleteLocally(extras []localExtra) error {
	root, err := os.OpenRoot(s.local)
	if err != nil {
		return err
	}
	defer root.Close()
	var entered []localExtra // These directories go once their entries have, the last one first.
	leaveFor := func(name string) error {
		for len(entered) > 0 && !api.Within(name, entered[len(entered)-1].name) {
			if err := s.removeAsSeen(root, entered[len(entered)-1]); err != nil {
				return err
			}
			entered = entered[:len(entered)-1]
		}
		return nil
	}
	for _, extra := range extras {
		if err := leaveFor(extra.name); err != nil {
			return err
		}
		if extra.seen.IsDir() {
			entered = append(entered, extra)
		} else if err := s.removeAsSeen(root, extra); err != nil {
			return err
		}
	}
	return leaveFor("")
}

// removeAsSeen removes a file that has not changed, or a directory that is empty.
func (s *syncing) removeAsSeen(root *os.Root, extra localExtra) error {
	now, err := root.Lstat(extra.name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	if now.IsDir() != extra.seen.IsDir() || !now.IsDir() && !isAsSeen(now, extra.seen) {
		return errChangedSinceSeen(s.destination(extra.name))
	}
	err = root.Remove(extra.name)
	switch {
	case errors.Is(err, syscall.ENOTEMPTY):
		return errChangedSinceSeen(s.destination(extra.name))
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%s: %w", s.local, err)
	}
	return nil
}

// isAsSeen reports whether a local file is one that was seen, and has not been written since. Nil is for none.
func isAsSeen(now, seen fs.FileInfo) bool {
	return seen != nil && os.SameFile(now, seen) && now.Size() == seen.Size() && now.ModTime().Equal(seen.ModTime())
}

func errChangedSinceSeen(path string) error {
	return api.Errorf(api.Code_CONFLICT, path, "it has changed since the copy looked, and so is left as it is")
}
