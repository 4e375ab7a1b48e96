package mirror

// This file tells which of the files that look alike are equal.

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path"
	"path/filepath"

	"golang.org/x/sync/errgroup"
)

// window is how many pairs are gathered, so that their bytes can be compared side by side.
const window = 1024

var errDiffers = errors.New("the files differ")

// eachVerified visits all pairs in order, with same set.
func (s *syncing) eachVerified(ctx context.Context, visit func(pair) error) error {
	var pairs []pair
	flush := func() error {
		if err := s.verify(ctx, pairs); err != nil {
			return err
		}
		for _, p := range pairs {
			if err := visit(p); err != nil {
				return err
			}
		}
		pairs = pairs[:0]
		return nil
	}
	err := s.compare(ctx, nil, func(p pair) error {
		pairs = append(pairs, p)
		if len(pairs) < window && pairs[0].filesLookAlike() {
			return nil
		}
		return flush()
	})
	if err != nil {
		return err
	}
	return flush()
}

func (s *syncing) verify(ctx context.Context, pairs []pair) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelGets)
	large := make(chan struct{}, parallelLarge)
	for i := range pairs {
		p := &pairs[i]
		if !p.filesLookAlike() {
			p.same = p.sameWithoutBytes()
			continue
		}
		if stamp := s.stampOf(*p); s.matches.has(stamp) && s.showsChanges(*p) {
			p.same = true
			s.matches.add(stamp)
			continue
		}
		group.Go(func() (err error) {
			if p.tree.Size > largeGet {
				large <- struct{}{}
				defer func() { <-large }()
			}
			p.same, err = s.sameBytes(ctx, *p)
			return err
		})
	}
	return group.Wait()
}

// showsChanges is timesShowChanges for a pair's local file. It asks once for each device.
func (s *syncing) showsChanges(p pair) bool {
	device := uint64(statOf(p.local).Dev) //nolint:unconvert // Its type differs among systems.
	shows, known := s.devices[device]
	if !known {
		shows = timesShowChanges(filepath.Join(s.local, p.name))
		s.devices[device] = shows
	}
	return shows
}

func (s *syncing) stampOf(p pair) stamp {
	return stampOf(p.local, path.Join(s.tree, p.name), unchangedSince(p.tree))
}

func (s *syncing) sameBytes(ctx context.Context, p pair) (bool, error) {
	name := filepath.Join(s.local, p.name)
	settled := isSettled(name, p.local)
	local, err := os.Open(name)
	if err != nil {
		return false, nil //nolint:nilerr // The copy will replace it, or tell why it cannot be read.
	}
	defer local.Close()
	f, err := s.View.Open(ctx, path.Join(s.tree, p.name))
	if err != nil {
		return false, err
	}
	defer f.Close()
	_, err = f.WriteTo(&comparer{local, make([]byte, min(f.Size(), largeGet))})
	switch {
	case errors.Is(err, errDiffers):
		return false, nil
	case err != nil:
		return false, err
	case settled:
		s.matches.add(s.stampOf(p))
	}
	return true, nil
}

// comparer fails with errDiffers unless what is written to it is what comes next in a reader.
type comparer struct {
	other  io.Reader
	buffer []byte
}

func (c *comparer) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		n, err := io.ReadFull(c.other, c.buffer[:min(len(rest), len(c.buffer))])
		if err != nil || !bytes.Equal(c.buffer[:n], rest[:n]) {
			return 0, errDiffers
		}
		rest = rest[n:]
	}
	return len(data), nil
}
