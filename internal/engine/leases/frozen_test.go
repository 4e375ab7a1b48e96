package leases_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// In these tests a mount's clock stands still while /a is moved. A call that begins afterwards must not write there.

// moment is less than a message takes.
const moment = 500 * time.Microsecond

// frozenCall says how much of its term a mount has left when it is frozen, and how long after its walk it writes.
type frozenCall struct{ left, pause time.Duration }

var callsAsTheTermEnds = map[string]frozenCall{
	"before the next request": {left: moment, pause: 2 * moment},
	"during the next request": {left: moment},
}

func TestAFrozenMountWritesNothingByAStaleWalk(t *testing.T) {
	call := frozenCall{left: shortestTerm / 2}
	t.Run("on a vouch", call.onAVouch)
	t.Run("on a lease", call.onALease)
}

func TestAFrozenMountWritesNothingAsItsVouchEnds(t *testing.T) {
	known.Bug(t)
	for name, call := range callsAsTheTermEnds {
		t.Run(name, call.onAVouch)
	}
}

func TestAFrozenMountWritesNothingAsItsLeaseEnds(t *testing.T) {
	known.Bug(t)
	for name, call := range callsAsTheTermEnds {
		t.Run(name, call.onALease)
	}
}

// A mount sees much the same here as in the last two tests, and must not refuse.
func TestAnOpenDirectoryFollowsAMoveJustAfterItsWalk(t *testing.T) {
	inCrowd(t, func(w *world, m *mount) {
		open := m.expectReads(1, "/a/b/c")
		w.expectAnnounced(op("mv /a /moved"))
		if err := m.chmodOf(refTo(open)); err != nil {
			t.Error(err)
		}
	})
}

func (c frozenCall) onAVouch(t *testing.T) {
	inCrowd(t, func(_ *world, m *mount) {
		end := time.Now().Add(shortestTerm)
		m.expectReads(1, "/a/b/c")
		c.play(m, end)
	})
}

func (c frozenCall) onALease(t *testing.T) {
	simulate(t, fakestore.Faults{}, func(w *world) {
		m := w.holder("/a/b/c")
		m.cut.Store(true)
		c.play(m, m.expectReads(0, "/a/b/c").Until)
	})
}

// play is for a mount that knows /a/b/c until some time.
func (c frozenCall) play(m *mount, end time.Time) {
	w := m.world
	time.Sleep(time.Until(end) - c.left)
	frozen := time.Now()
	m.stopped.Store(&frozen)
	w.expectWait(0, longest, op("mv /a /moved"))
	m.behind.Store(int64(time.Since(frozen)))
	m.stopped.Store(nil)

	dir, err := m.walk("/a/b/c")
	if err != nil || dir.Found.GetError() != nil {
		return // The call has failed, as it should.
	}
	time.Sleep(c.pause)
	if err := m.chmodOf(refTo(dir)); !errors.Is(err, api.Code_LAPSED) {
		w.Errorf("a chmod of /a/b/c, which began after /a was moved, gave %v", err)
	}
}

// chmodOf changes the mode of a directory that a walk has found, as package mount does.
func (m *mount) chmodOf(dir *api.Ref) error {
	if err := m.Confirm(m.world.Context(), dir); err != nil {
		return err
	}
	return m.Change(m.world.Context(), func(ctx context.Context) error {
		update := chmod("/", 0o700)
		update.Base = dir
		write := committest.WriteOf(update)
		write.ReadLease = conn.ReadLeaseOf(ctx)
		m.travel()
		return conn.Err(m.world.send(write).GetError())
	}, dir)
}
