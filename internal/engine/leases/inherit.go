package leases

// A new epoch does not know the places, so its first order to each listed mount recalls "/". Until that has been
// acknowledged, no write is applied that could break a place of that mount. So what the mount knows is still true,
// and it may ask for its places again before it acknowledges. It keeps those that are granted, with their answers.
//
//	mount                                committer
//	poll ──────────────────────────────▶
//	     ◀────────────────────────────── recall "/", keep up to N
//	poll: heard, not seen; places ─────▶ grants each, unless a write waits there
//	     ◀────────────────────────────── places
//	drops the rest
//	poll: seen ────────────────────────▶ writes wait for this mount only where it has places
//
// That holds only if all that has been committed since the mount last heard has heeded its lease. A recovery does not,
// nor does an epoch that cannot read the rows. So a mount that has missed an epoch with commits keeps nothing.
//
// To tell such mounts of every recall instead would show a token paths that it may not read.
// See journal/a-failover-keeps-leases.md.

import (
	"cmp"
	"slices"
	"time"

	"github.com/coppicefs/coppice/internal/base/planted"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

const (
	// maxKept bounds the places that all mounts together ask for again, since some writes wait until they have.
	maxKept = 1 << 19
	// maxLookBack bounds the checkpoints that are read to learn how old the versions are.
	maxLookBack = 8
)

// Inherit takes over the leases that a catalog lists. If it cannot be read, the table waits as for a silent holder.
func (t *Table) Inherit(rows catalog.Catalog) {
	if planted.On(planted.ForgetLeases) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	var quietest uint64
	for row, err := range catalog.ReadLeases.Scan(rows, "") {
		lease := catalog.Number(row.Key)
		client := cmp.Or(string(row.Value.GetClient()), string(row.Value.GetAbsentClient()))
		quiet := row.Value.GetQuiet()
		quietest = max(quietest, quiet)
		if err != nil {
			lease, client, quiet = unread, "", t.applied
		}
		h := t.add(lease, client)
		h.quiet, h.wantedQuiet = quiet, quiet
		t.unknownQuiet.Store(max(quiet, t.unknownQuiet.Load()))
		if quiet > 0 {
			t.unknownSubtrees[h.orders[0]] = quiet
		}
		h.state, h.listed = live, true
		h.heededFrom = t.applied
		h.inheritAbsence(row.Value)
		t.unknown[h.orders[0]] = true
		t.reachable = t.start
	}
	if last, err := catalog.Epochs.First(rows, catalog.Descending(t.applied)); err == nil && last.Value != nil {
		t.lastEpochStart = ^catalog.Number(last.Key)
	}
	t.recallPast(rows, quietest)
}

// recallPast dates the versions of earlier epochs, so that subtrees are granted from the start. Quiet has been quiet
// for long enough, and checkpoints tell of later ones. A wrong date changes only how soon a subtree is granted.
func (t *Table) recallPast(rows catalog.Catalog, quiet uint64) {
	var steps []step
	for version := t.applied; version > quiet && len(steps) < maxLookBack; {
		checkpoint, err := commitlog.CheckpointAt(rows, version)
		if err != nil || checkpoint == nil || checkpoint.Number <= quiet {
			break
		}
		age := max(0, time.Since(time.UnixMilli(checkpoint.TimeMs)))
		if age >= t.cfg.Quiet {
			quiet = checkpoint.Number
			break
		}
		steps = append(steps, step{ended: t.start.Add(-age), version: checkpoint.Number})
		version = checkpoint.Number - 1
	}
	steps = append(steps, step{ended: t.start.Add(-t.cfg.Quiet), version: quiet})
	slices.Reverse(steps)
	t.past.steps = append(steps, t.past.steps...)
}

// know is for an order that has been acknowledged. When few holders are left, they are likely to be dead, and then only
// their own quiet holds writes up.
func (t *Table) know(o *order) {
	const few = 64
	delete(t.unknown, o)
	delete(t.unknownSubtrees, o)
	if len(t.unknownSubtrees) > few {
		return
	}
	var highest uint64
	for _, quiet := range t.unknownSubtrees {
		highest = max(highest, quiet)
	}
	t.unknownQuiet.Store(highest)
}

// mayKeep returns how many places a poll's client may ask for again, in answer to an order that it has not heard.
func (t *Table) mayKeep(p *poll, o *order) uint32 {
	sameLease := p.named == p.holder.lease
	heardOfLast := t.lastEpochStart != 0 && t.lastEpochStart <= p.published && p.published <= p.holder.heededFrom
	missedNone := heardOfLast || planted.On(planted.KeepOverGaps)
	if !t.unknown[o] || !sameLease || !missedNone {
		return 0
	}
	return uint32(maxKept / len(t.holders))
}
