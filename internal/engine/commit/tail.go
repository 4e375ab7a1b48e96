package commit

// Every server holds the commits since its checkpoint in memory, and one that starts must fetch and replay them. So that tail has
// a bound, in bytes and in commits. While checkpoints keep up it stays under a third full. If they do not:
//
//	0 ── checkpointAt ────────── slowAt ─────────────────────── 1
//	     a checkpoint starts     commits come ever more         writes are refused
//	     before its time         slowly, and so in larger batches
//
// The commit that announces a checkpoint is never held back, since it is what empties the tail.
//
// If the tail changes a damaged block, checkpoints wait for a good copy until placeholdersAt, and then do without.
// Should that fail too, the room beyond slowAt is kept for the writes that give up what was lost, and for a backup's lease.

import (
	"slices"
	"strings"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

const (
	checkpointAt   = 0.3
	placeholdersAt = 0.5
	slowAt         = 0.75
	backupsUntil   = 0.9
	// maxPause is the time between commits when the tail is all but full.
	maxPause = 2 * time.Second
)

// tailFill returns the share of its bound that the tail of s takes.
func (o Options) tailFill(s *commitlog.State) float64 {
	return max(float64(s.TailCommits)/float64(o.MaxTailCommits), float64(s.TailWeight)/float64(o.MaxTailBytes))
}

// tailHasRoom reports whether ordinary writes may follow s.
func (o Options) tailHasRoom(s *commitlog.State) bool {
	fill := o.tailFill(s)
	return fill < slowAt || fill < 1 && s.Damage == nil
}

// LeavesRoomToDiscard reports whether a committer with the default bounds could still give up what is unknown in s.
func LeavesRoomToDiscard(s *commitlog.State) bool {
	return Options{}.withDefaults().tailFill(s) < backupsUntil
}

// tailPause returns how much longer the next commit must wait because the tail is filling. Once it is full, nothing waits: it is refused.
func (seq *sequencer) tailPause() time.Duration {
	fill := seq.cfg.tailFill(seq.head.Load())
	if fill <= slowAt || fill >= 1 {
		return 0
	}
	return time.Duration((fill-slowAt)/(1-slowAt)*float64(maxPause)) - time.Since(seq.lastCommit)
}

// admit returns the requests that may go in the next commit. If the tail is full it refuses them.
func (seq *sequencer) admit(head *commitlog.State, requests []*pending) []*pending {
	if seq.full.Load() {
		requests = seq.refuseGrowth(requests)
	}
	if seq.cfg.tailHasRoom(head) {
		return requests
	}
	fill := seq.cfg.tailFill(head)
	var admitted []*pending
	for _, p := range requests {
		if fill < 1 && (discards(p) || endsReadLeases(p)) || fill < backupsUntil && holdsForBackup(p) {
			admitted = append(admitted, p)
			continue
		}
		seq.Shed.Add(1)
		p.fail(api.Errorf(api.Code_OVERLOADED, "", "checkpoints have fallen too far behind: see 'coppice status'"))
	}
	return admitted
}

// Discarder is who the changes of a discard are made by.
const Discarder = "(discard)"

// discards reports whether p is part of a discard, or only empties the trash.
func discards(p *pending) bool {
	ops := p.GetWrite().GetOps()
	other := func(op *api.Op) bool { return op.GetEmptyTrash() == nil }
	return p.who == Discarder || len(ops) > 0 && !slices.ContainsFunc(ops, other)
}

// holdsForBackup reports whether p only takes, renews or ends the leases of backups.
func holdsForBackup(p *pending) bool {
	rows := p.GetAmendment().GetChange()
	return len(p.GetWrite().GetOps()) == 0 && len(rows) == 1 &&
		strings.HasPrefix(string(rows[0].GetKey()), catalog.Backups.Key(""))
}
