package clustertest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/sdk/write"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

const sharers, slotSize = 3, 8

// sharer is one of the mounts that write a shared file. It appends numbered lines,
// and writes their count into a slot of its own at the start.
type sharer struct {
	*testing.T
	number int
	rng    *rand.Rand
	link   mishapLink
	files  *write.Files
	spool  string
	h      *write.Handle
	lines  int
}

// Mounts share a file that keeps moving, while their writes and answers are lost, their calls are cut short, they die,
// and so does the committer. In the end every write that was lost arrives. Each line must be there once, in order.
func TestMountsShareAFileUnderLostAnswersAndFailovers(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3, servertest.RealTick)
	// Some steps ask for a failover, so that they come in the midst of the work however slow the machine is.
	failover := make(chan struct{}, 1)
	var calm sync.RWMutex // It is locked while a server is down.
	var killer sync.WaitGroup
	killer.Go(func() {
		for range failover {
			calm.Lock()
			committer := cluster.Committer()
			cluster.Kill(committer)
			cluster.Restart(committer)
			cluster.Await(committer, (*api.ServerStatus).GetReady)
			calm.Unlock()
		}
	})
	defer killer.Wait()
	defer close(failover)
	c := cluster.Client()
	eachStory(t, func(t *testing.T, seed int) {
		ctx, path := t.Context(), fmt.Sprint("/", seed)
		must(t)(c.Put(ctx, path, bytes.Repeat([]byte("      0\n"), sharers), client.PutOptions{}))
		info, err := c.Stat(ctx, path)
		ok(t, err)
		rng := rand.New(rand.NewPCG(uint64(seed), 1))
		var all []*sharer
		for number := range sharers {
			s := &sharer{T: t, number: number, rng: rng, spool: t.TempDir()}
			s.files = dialWith(t, cluster, s.link.use).Internal().Files
			s.open(write.Target{Path: path, Version: info.Version, Entry: info.Entry})
			all = append(all, s)
		}
		for step := range 150 {
			all[rng.IntN(sharers)].step()
			if rng.IntN(15) == 0 {
				to := fmt.Sprint("/", seed, "-", step)
				must(t)(c.Move(ctx, path, to, client.MoveOptions{}))
				path = to
			}
			if step%50 == 10 && seed%4 == 1 {
				failover <- struct{}{}
			}
		}
		for _, s := range all {
			s.end()
		}
		calm.RLock()
		defer calm.RUnlock()
		for _, s := range all {
			for _, lost := range s.link.takeLost() {
				sendRaw(t, cluster, cluster.Admin, lost)
			}
		}
		data, _, err := c.ReadFile(ctx, path)
		ok(t, err)
		for _, s := range all {
			s.check(data)
		}
	})
}

func (s *sharer) open(file write.Target) {
	s.h = s.files.Open(file, write.Options{Settle: true, Spool: s.spool})
}

func (s *sharer) step() {
	ctx := s.Context()
	switch n := s.rng.IntN(10); {
	case n < 4:
		padding := make([]byte, []int{0, 0, 0, 100, 70_000}[s.rng.IntN(5)])
		s.try("append", func(ctx context.Context) error {
			_, err := s.h.Append(ctx, fmt.Appendf(nil, "%d %d %s\n", s.number, s.lines+1, padding))
			if err == nil {
				s.lines++
			}
			return err
		})
	case n < 5:
		s.try("count", s.count)
	case n < 8:
		o := write.SaveOptions{Stage: api.Save_Stage(s.rng.IntN(3))}
		if s.try(o.Stage.String(), func(ctx context.Context) error { return second(s.h.Save(ctx, o)) }) != nil {
			ok(s, second(s.h.Keep(s.spool, o)))
		}
	case n < 9:
		ok(s, second(s.h.Keep(s.spool, finishing)))
		file := s.h.Base()
		s.h.Close()
		for s.try("resave", s.resave) != nil {
			ok(s, ctx.Err())
		}
		s.open(file)
	}
}

// resave is what the next mount does, and then an operator, if that has left an overwrite because the file has changed.
func (s *sharer) resave(ctx context.Context) error {
	if _, err := s.files.ResaveAll(ctx, s.spool); err != nil && !errors.Is(err, client.ErrConflict) {
		return err
	}
	left, err := filepath.Glob(filepath.Join(s.spool, "*"+write.RecordSuffix))
	if len(left) == 0 {
		return err
	}
	return second(s.files.Resave(ctx, left[0], ""))
}

func (s *sharer) count(ctx context.Context) error {
	return s.h.WriteAt(ctx, fmt.Appendf(nil, "%7d\n", s.lines), int64(s.number*slotSize))
}

// try does something under a random mishap, or with a context that ends at any moment.
func (s *sharer) try(what string, do func(context.Context) error) error {
	ctx, m := s.Context(), mishap(s.rng.IntN(int(failedUploads)))
	hasty := s.rng.IntN(5) == 0
	if hasty {
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(ctx)
		time.AfterFunc(time.Duration(s.rng.IntN(5000))*time.Microsecond, cancel)
	}
	s.link.arm(m)
	err := do(ctx)
	s.link.arm(noMishap)
	s.Logf("%d, with %d lines: %s with mishap %d: %v", s.number, s.lines, what, m, err)
	if err != nil && m == noMishap && !hasty {
		s.Fatal("it failed for no reason")
	}
	return err
}

func (s *sharer) end() {
	ok(s, s.count(s.Context()))
	ok(s, second(s.h.Save(s.Context(), finishing)))
	s.h.Close()
	if left, err := os.ReadDir(s.spool); err != nil || len(left) > 0 {
		s.Errorf("all is saved, and %v is still kept: %v", left, err)
	}
}

func (s *sharer) check(data []byte) {
	var counted, last int
	fmt.Sscan(string(data[s.number*slotSize:][:slotSize]), &counted)
	for line := range bytes.Lines(data[sharers*slotSize:]) {
		var who, number int
		if _, err := fmt.Sscan(string(line[:min(len(line), 20)]), &who, &number); err != nil {
			s.Fatalf("a line is %.20q", line)
		}
		if who == s.number && number != last+1 {
			s.Fatalf("line %d of %d follows its line %d", number, who, last)
		}
		if who == s.number {
			last = number
		}
	}
	if last != s.lines || counted != s.lines {
		s.Errorf("%d wrote %d lines, and the file has %d and counts %d", s.number, s.lines, last, counted)
	}
}
