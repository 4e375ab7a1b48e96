package client

import (
	"cmp"
	"context"
	"iter"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
)

const (
	// A directory with no more beneath it is read by one recursive listing, and several of those run at once.
	// The second bound holds if nothing can be ruled out.
	smallSearch, smallWalk = 4096, 256 << 10
	parallelSearches       = 8
	// If nothing can be ruled out, a directory with more entries of its own is not worth a request for each of them.
	wideSearch = 256
)

// FindOptions select entries. All the conditions that are set must hold.
type FindOptions struct {
	Name       string // This is a pattern for the last element of the path, as path.Match takes it.
	Kind       api.Kind
	MinSize    uint64  // Only files meet a condition on size.
	MaxSize    *uint64 // Both bounds are inclusive.
	Newer      time.Time
	Older      time.Time // Both go by the change time, which the servers set, and not by the mtime.
	Unfinished bool
	Depth      int // Look only so many levels down; 0 means no limit.
}

// Find yields the entries at or beneath a path that meet some conditions, depth first and all from one version.
// Their names are full paths. It skips what Walk does, and the directories whose totals and versions rule them out.
// If it has had to leave out entries from before format 6 whose age nothing tells, it ends with ErrExpired.
func (v View) Find(ctx context.Context, top string, o FindOptions) iter.Seq2[Info, error] {
	return func(yield func(Info, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		s := &search{FindOptions: o, top: top, parts: make(chan chan Info, parallelSearches)}
		info, err := s.begin(ctx, v)
		if err != nil {
			yield(Info{}, err)
			return
		}
		defer v.client.conn.PinLater(info.Version)()
		go func() {
			defer close(s.parts)
			err = s.visit(ctx, top, info)
		}()
		for part := range s.parts {
			for found := range part {
				if !yield(found, found.Err) || found.Err != nil {
					return
				}
			}
		}
		if err := cmp.Or(err, ctx.Err(), s.untoldError()); err != nil {
			yield(Info{}, api.AsError(err))
		}
	}
}

// search cuts a walk into parts, which are read side by side and yielded in order.
type search struct {
	FindOptions
	view  View
	top   string
	old   uint64 // Nothing that last changed in this version, or before, is Newer.
	oldMs int64  // This is that version's date, if it is known.
	parts chan chan Info

	// Every version after these is known to be later than Older, or than Newer.
	pastOlder, pastNewer uint64
	// An undated entry of one of those versions, or an earlier one, may still have changed after that time.
	doubtsOlder, doubtsNewer bool
	datedFrom                uint64       // This is the first version that set change times.
	untold                   atomic.Int64 // So many entries were left out for that.
}

func (s *search) begin(ctx context.Context, v View) (Info, error) {
	if _, err := path.Match(s.Name, ""); err != nil || strings.Contains(s.Name, "/") {
		return Info{}, api.Errorf(ErrInvalid, "", "%q is not a pattern for one name, such as '*.bam'", s.Name)
	}
	info, err := v.Stat(ctx, s.top)
	if err == nil {
		s.view = v.client.At(info.Version)
		err = v.mayRead(ctx, s.top) // Otherwise the totals that rule things out would be hidden.
	}
	if err != nil {
		return info, err
	}
	return info, s.readTimes(ctx)
}

func (s *search) depthOf(p string) int {
	return strings.Count(strings.TrimSuffix(p, "/"), "/") - strings.Count(strings.TrimSuffix(s.top, "/"), "/")
}

func (s *search) matches(p string, e *Entry) bool {
	switch sized := s.MinSize > 0 || s.MaxSize != nil; {
	case s.Kind != 0 && e.Kind != s.Kind,
		sized && (e.Kind != api.Kind_FILE || e.Size < s.MinSize || s.MaxSize != nil && e.Size > *s.MaxSize),
		e.Changed <= s.old,
		s.Unfinished && !e.Unfinished,
		s.Depth > 0 && s.depthOf(p) > s.Depth:
		return false
	}
	matched, _ := path.Match(s.Name, path.Base(p)) // The pattern has been checked.
	return (matched || s.Name == "") && s.meetsTimes(e)
}

// rulesOut does not go by Open, which leaves out the files whose dead writers have no names.
func (s *search) rulesOut(dir string, e *Entry) bool {
	return e.Files+e.Directories == 0 || s.Kind == api.Kind_DIRECTORY && e.Directories == 0 || e.Size < s.MinSize ||
		e.Changed <= s.old || s.Depth > 0 && s.depthOf(dir) >= s.Depth
}

func send[T any](ctx context.Context, to chan<- T, value T) error {
	select {
	case to <- value:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *search) visit(ctx context.Context, p string, info Info) error {
	if s.matches(p, info.Entry) {
		info.Name = p
		part := make(chan Info, 1)
		part <- info
		close(part)
		if err := send(ctx, s.parts, part); err != nil {
			return err
		}
	}
	if s.rulesOut(p, info.Entry) {
		return nil
	}
	entries := info.Files + info.Directories
	selective := s.old > 0 || s.MinSize > 0 || s.Depth > 0
	if entries <= smallSearch || !selective && (entries <= smallWalk || s.wide(ctx, p)) {
		return s.walk(ctx, p, entries)
	}
	for child, err := range s.view.List(ctx, p, ListOptions{}) {
		if err != nil {
			return err
		}
		if api.InStage(child.Name) {
			continue
		}
		if err := s.visit(ctx, api.Join(p, child.Name), child); err != nil {
			return err
		}
	}
	return nil
}

// wide leaves any failure to the listing that follows.
func (s *search) wide(ctx context.Context, dir string) bool {
	count := 0
	for page, err := range s.view.Pages(ctx, dir, ListOptions{Limit: wideSearch}) {
		if err != nil {
			return false
		}
		count += len(page.Entries)
	}
	return count == wideSearch
}

// walk starts a part that has all the matches beneath a directory.
func (s *search) walk(ctx context.Context, dir string, entries uint64) error {
	part := make(chan Info, min(entries, smallSearch))
	go func() {
		defer close(part)
		for info, err := range s.view.Walk(ctx, dir) {
			if info.Err = err; err == nil {
				info.Name = api.Join(dir, info.Name)
			}
			if (err != nil || s.matches(info.Name, info.Entry)) && send(ctx, part, info) != nil {
				return
			}
		}
	}()
	return send(ctx, s.parts, part)
}
