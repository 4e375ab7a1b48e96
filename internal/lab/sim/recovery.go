package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/lab/history"
	"github.com/coppicefs/coppice/internal/lab/race"
	"github.com/coppicefs/coppice/internal/register"
)

// callRoll demands that every machine is back at work. The load alone would not
// show one that is stuck, since its clients go elsewhere.
func (w *world) callRoll(ctx context.Context) error {
	var group errgroup.Group
	for _, m := range w.machines {
		group.Go(func() error {
			if err := m.serves(ctx); err != nil {
				return fmt.Errorf("%s: %w", m.address, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (m *machine) serves(ctx context.Context) error {
	if err := m.votesAgain(ctx); err != nil {
		return err
	}
	c, err := m.world.connect(ctx, m.address)
	if err != nil {
		return err
	}
	defer c.Close()
	// Its outcome is unknown if the server is so far behind that it would have been forgotten.
	err = insist(ctx, func() error {
		_, err := c.Mkdir(ctx, "/"+m.address, client.MkdirOptions{Parents: true})
		return err
	})
	if err == nil {
		_, err = c.Stat(ctx, "/"+m.address)
	}
	return err
}

// votesAgain waits for a member to rejoin, which takes an operator only if one removed it.
func (m *machine) votesAgain(ctx context.Context) error {
	return insist(ctx, func() error {
		var err error
		if leader := m.world.leading(); leader != nil && m.removed.Load() {
			err = leader.member.Add(ctx, m.address)
		}
		if m.disk != nil && !m.votes(ctx) {
			return api.Errorf(api.Code_UNAVAILABLE, "", "it does not vote: %v", err)
		}
		return nil
	})
}

// insist repeats a call while it fails in a way that time may cure.
func insist(ctx context.Context, call func() error) error {
	for {
		if err := call(); !api.CodeOf(err).Transient() || ctx.Err() != nil {
			return err
		}
		retry.Sleep(ctx, 100*ms)
	}
}

// collectAll demands a full collection, whatever the interrupted ones left behind.
func (w *world) collectAll(ctx context.Context) error {
	return insist(ctx, func() error {
		err := w.witness().collect(ctx)
		if errors.Is(err, api.Code_CONFLICT) { // a routine one began at the same moment
			return api.Errorf(api.Code_UNAVAILABLE, "", "%v", err)
		}
		return err
	})
}

func (w *world) witness() *machine { return w.machines[w.seed%uint64(len(w.machines))] }

// collect is an operator who asks for a full collection, and hangs up when ctx ends.
func (m *machine) collect(ctx context.Context) error {
	m.logger.Info("is asked to collect")
	conn := m.dial()
	defer conn.Close()
	stream, err := api.NewAdminClient(conn).Collect(ctx, new(api.CollectRequest))
	for err == nil {
		_, err = stream.Recv()
	}
	m.logger.Info("has answered the request to collect", "error", ended(err))
	return ended(err)
}

// check runs fsck, fails the schedule if that finds damage, and returns the leaks.
func (m *machine) check(ctx context.Context) (leaks []string, err error) {
	began := time.Now()
	conn := m.dial()
	defer conn.Close()
	stream, err := api.NewFsckClient(conn).Check(ctx, &api.CheckRequest{Data: true})
	for err == nil {
		var report *api.CheckReport
		if report, err = stream.Recv(); report.GetDamage() != nil && !m.world.losses.since(began) {
			m.world.fail(fmt.Sprintf("fsck on %s: %v", m.address, report))
		}
		if leak := report.GetLeak(); leak != nil {
			leaks = append(leaks, leak.GetKey())
		}
	}
	return leaks, ended(err)
}

// collectGarbage demands that collections find all that the faults left lying about.
// Newer garbage does not count: two committers never stop making it.
func (w *world) collectGarbage(ctx context.Context) error {
	chunks, err := w.abandonedChunks(ctx)
	if err != nil {
		return err
	}
	w.count("abandoned chunks awaited", uint64(len(chunks)))
	left, err := w.witness().check(ctx)
	left = append(left, chunks...)
	for err == nil && len(left) > 0 {
		if err = w.collectAll(ctx); err != nil {
			return fmt.Errorf("%w; still there: %v", err, left)
		}
		left = slices.DeleteFunc(left, w.isGone)
		if len(left) > 0 && !retry.Sleep(ctx, w.history) {
			return fmt.Errorf("%w; still there: %v", ctx.Err(), left)
		}
	}
	return err
}

// isGone reports whether an object and its spare have left the store.
// A commit's key also starts those of the segments that end with it, which may hold commits that are kept.
func (w *world) isGone(key string) bool {
	return w.store.Usage(key).Objects == w.store.Usage(key+"-x").Objects
}

func (w *world) noteAbandoned(lease *api.Lease) {
	w.abandoned.Store(namespace.WriteLeaseOf(lease), true)
}

// abandonedChunks returns the keys of the chunks that clients gave up and the store still has. Fsck cannot tell which those are.
func (w *world) abandonedChunks(ctx context.Context) (keys []string, err error) {
	for object, err := range w.store.List(ctx, "data/", "") {
		if err != nil {
			return nil, err
		}
		lease, _ := block.ParseWriteLease(path.Base(path.Dir(object.Key)))
		if _, abandoned := w.abandoned.Load(lease); abandoned {
			keys = append(keys, object.Key)
		}
	}
	return keys, nil
}

func (m *machine) dial() register.Conn {
	conn, _ := m.world.network.Start("operator").Dial(m.address) // it never fails
	return conn
}

// ended returns the error of a stream, or nil if it ended well.
func ended(err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return api.AsError(err)
}

// audit restarts everything, on a store that no longer shows what was deleted.
func (w *world) audit(ctx context.Context, load *race.Load) bool {
	for _, m := range w.machines {
		m.crash()
	}
	w.store.SetFaults(fakestore.Calm())
	w.bootAll()
	return w.step(ctx, "audit", func(ctx context.Context) error {
		c, err := w.connect(ctx, w.witness().address)
		if err != nil {
			return err
		}
		defer c.Close()
		load.Audit(ctx, c)
		w.count("entries audited", load.Audited.Load())
		if w.crew != nil {
			if err := w.crew.audit(ctx, c); err != nil {
				w.fail(fmt.Sprintf("%s: %v", history.AuditRule, err))
			}
		}
		// Fsck looks at what the power cut left, and again at what a new committer has made of it.
		if _, err := w.witness().check(ctx); err != nil {
			return err
		}
		if err := w.witness().serves(ctx); err != nil {
			return err
		}
		_, err = w.witness().check(ctx)
		return err
	})
}
