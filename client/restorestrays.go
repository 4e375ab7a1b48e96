package client

// What was moved into or within a directory that then went to the trash whole comes back inside that, under its last name.
// A restore to a version moves it on to the place that it had.

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/coppicefs/coppice/api"
)

// stray is such an entry. Both its paths are as for a restore in place.
type stray struct {
	holder   *TrashItem
	at, home string
	reborn   uint64 // Unless it is 0, a restore has given the entry this version as its birth.

	// These are known once its holder has come back.
	id          []byte
	isDirectory bool
}

// straysIn returns the strays of an item that had a path in the log's version, and then those stays, the last first.
func (log *moveLog) straysIn(item *TrashItem, origin string, stays []stay) (strays []*stray) {
	for name := range log.arrivalsIn(stays) {
		home, earlier := log.trace(item.Path+name, stays[0].end)
		if home != "" && api.Within(home, log.top) {
			strays = append(strays, &stray{holder: item, at: origin + name, home: home, reborn: log.restoredIn(earlier)})
		}
	}
	return strays
}

// arrivalsIn returns the paths to which moves have led in a directory, by the end of its stays. They start from that
// directory, and some may have been left again.
func (log *moveLog) arrivalsIn(stays []stay) map[string]bool {
	arrivals := map[string]bool{}
	for _, s := range slices.Backward(stays) {
		for _, i := range log.beneath[s.path] {
			if i < s.first || i >= s.end {
				continue
			}
			to := log.events[i].path[len(s.path):]
			from, within := strings.CutPrefix(log.events[i].from, s.path+"/")
			arrivals[to] = true
			for name := range log.carriedBy(i) {
				if within && !log.events[i].restores {
					delete(arrivals, "/"+from+name)
				}
				arrivals[to+name] = true
			}
		}
	}
	return arrivals
}

// carriedBy returns the arrivals in what the event with some index has moved.
func (log *moveLog) carriedBy(index int) map[string]bool {
	if e := log.events[index]; !e.isFile && log.carried[index] == nil {
		_, stays := log.trace(e.from, e.end)
		log.carried[index] = log.arrivalsIn(stays)
	}
	return log.carried[index]
}

// found returns those of a restored item's strays that were there in the restore's version.
// The others have left the directory again, or were made later.
func (r *restorer) found(ctx context.Context, strays []*stray) (old []*stray, _ error) {
	var paths []string
	for _, s := range strays {
		paths = append(paths, r.targetOf(s.at))
	}
	infos, err := r.client.Shallow().StatAll(ctx, paths)
	for i, info := range infos {
		switch {
		case Absent(info.Err):
		case info.Err != nil:
			return nil, info.Err
		case info.Born <= r.version || info.Born == strays[i].reborn:
			strays[i].id, strays[i].isDirectory = info.Id, info.IsDir()
			old = append(old, strays[i])
		}
	}
	return old, err
}

// sendHome moves a stray to its place, and reports whether it could.
func (r *restorer) sendHome(ctx context.Context, s *stray) (moved bool, _ error) {
	if s.at == s.home {
		return true, nil
	}
	from, to := r.targetOf(s.at), r.targetOf(s.home)
	move := func(tx *Tx) (uint64, error) {
		return tx.Add(&api.Op{Op: &api.Op_Guard{Guard: &api.Guard{Path: from, Id: s.id}}}).Move(from, to, MoveOptions{}).Commit(ctx)
	}
	item := &TrashItem{Path: s.home, Id: s.holder.Id, Version: s.holder.Version}
	var version uint64
	inDoubt, err := r.checkAsPrivate(ctx, item)
	if inDoubt {
		err = ErrExists
	}
	if err == nil {
		version, err = move(r.client.Begin())
	}
	if errors.Is(err, ErrNotFound) {
		tx := r.client.Begin()
		if err := r.makeParents(ctx, tx, item); err != nil {
			return false, err
		}
		version, err = move(tx)
	}
	switch api.CodeOf(err) {
	case api.Code_OK:
		r.result.Version = max(r.result.Version, version)
		return true, nil
	case ErrExists, ErrNotDirectory, ErrCycle:
		r.misplaced = api.Errorf(ErrExists, to, "what was there in version %d has come back at %s", r.version, from)
		return false, nil
	}
	return false, err
}
