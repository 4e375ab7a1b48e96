package commit

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/claims"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// The committer ends a claim lease whose holder has been silent for too long. No two clocks are compared.
// Whatever could keep a live holder from being heard does not count against it:
//   - A write renews the lease when it arrives, so a store that holds up commits ends no lease.
//   - Silence is counted in ticks of this process, so a pause of it counts as one tick.
//   - Each epoch goes on from the silence that the last has noted. A silence that spans a failover may last takeoverGrace longer,
//     so that holders can find the new committer. It gets that once, however many failovers it spans.
//   - A holder whose writes do not get through knocks, which renews the lease too. Since a knock shows no token, it
//     counts only for knocksFor after the last write, or whoever had overheard one could keep a dead client's locks.
//
// A mistake here costs a holder its locks, but never lets two hold one: the fence sees to that.
const (
	silenceTick   = 500 * time.Millisecond
	takeoverGrace = 4 * time.Second
	knocksFor     = time.Minute
	// tracesFor is how long a mount can resume the locks that it has lost.
	tracesFor = 10 * time.Minute
	// Silence is noted once it has lasted so many eighths of the lease, and again after each further one.
	// A live holder renews within two. One that a new epoch has yet to hear is noted from the first, since the epoch may be short.
	missedEighths = 4
	leasesPerEnd  = 64 // in one write
	// maxRepeatedEnds bounds the ends of one tick beyond the first of each lease.
	maxRepeatedEnds = 256
)

// silence is how long each claim lease has left.
type silence struct {
	mu     sync.Mutex
	leases map[block.WriteLease]*countdown
}

type countdown struct {
	who       string
	client    string // It is empty unless the holder polls.
	term      time.Duration
	silent    time.Duration // Its holder has gone unheard for so long.
	unproven  time.Duration // So long has passed since the last write.
	inherited bool          // Its holder has not been heard in this epoch, and may have been silent in the last.
}

func newCountdown(lease *catalog.ClaimLease, inherited bool) *countdown {
	c := &countdown{who: lease.GetWho(), client: string(lease.GetClient()), term: time.Duration(lease.GetSeconds()) * time.Second}
	c.renew()
	if inherited {
		c.silent, c.inherited = time.Duration(lease.GetSilentMs())*time.Millisecond, true
	}
	return c
}

func (c *countdown) renew() {
	c.silent = -silenceTick // The next tick may come at once.
	c.inherited = false
}

// left returns how much more silence ends the lease.
func (c *countdown) left() time.Duration {
	if c.inherited {
		return c.term + takeoverGrace + silenceTick - c.silent
	}
	return c.term - c.silent
}

// toNote returns the silence that the lease's row should have, if it has noted now.
func (c *countdown) toNote(noted time.Duration) time.Duration {
	eighth := c.term / 8
	switch {
	case !c.inherited && c.silent < missedEighths*eighth:
		return 0
	case c.silent >= noted+eighth:
		return c.silent
	}
	return noted
}

// hear renews the lease of a request's fence, and tells the table of read leases if a mount has sent it.
func (c *Committer) hear(req *Request) {
	mount := c.silence.hear(req)
	if ops := req.GetWrite().GetOps(); len(ops) == 1 && ops[0].GetTakeClaimLease().GetPolls() {
		mount = string(req.GetWrite().GetClient())
	}
	if table := c.leaseTable.Load(); table != nil && mount != "" {
		table.Hear(mount)
	}
}

// hear returns the client of the lease that it has renewed, if that polls.
func (s *silence) hear(req *Request) string {
	fence := req.GetWrite().GetFence()
	if fence == nil {
		return ""
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.leases[namespace.WriteLeaseOf(fence.GetLease())]
	if c == nil || c.who != req.GetWho() {
		return ""
	}
	c.renew()
	c.unproven = 0
	return c.client
}

func (s *silence) knock(lease *api.Lease) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.leases[namespace.WriteLeaseOf(lease)]; c != nil && c.unproven < knocksFor {
		c.renew()
	}
}

func (s *silence) reset() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.leases = nil
}

// tick counts one tick against the leases that there are. It returns the ends that are due, and the notes of silence.
// One end frees only some claims, so a lease that has many is ended several times.
func (s *silence) tick(rows []leaseRow, epochStart uint64) (ends, notes []*api.Op) {
	leases := make(map[block.WriteLease]*countdown, len(rows))
	s.mu.Lock() // Every write of a mount waits for this.
	defer s.mu.Unlock()
	var repeated []*api.Op
	for _, row := range rows {
		id := row.id
		c := s.leases[id]
		if c == nil {
			c = newCountdown(row.Value, id.Number < epochStart)
		}
		c.silent += silenceTick
		c.unproven += silenceTick
		leases[id] = c

		lease := &api.Lease{Version: id.Number, Nonce: id.Nonce}
		onlyTraces := row.Value.GetEnded() && row.Value.GetClaims() == 0 && row.Value.GetTraces() > 0
		noted := time.Duration(row.Value.GetSilentMs()) * time.Millisecond
		switch {
		case onlyTraces && c.left() > -tracesFor:
		case c.left() <= 0 || row.Value.GetEnded():
			end := &api.EndClaimLease{Lease: lease, LeaveTraces: c.client != "" && !onlyTraces}
			op := &api.Op{Op: &api.Op_EndClaimLease{EndClaimLease: end}}
			ends = append(ends, op)
			for range min((int(row.Value.GetClaims())-1)/claims.PerEnd, maxRepeatedEnds-len(repeated)) {
				repeated = append(repeated, proto.CloneOf(op))
			}
		case c.toNote(noted) != noted:
			note := &api.NoteSilence{Lease: lease, Ms: uint32(c.toNote(noted).Milliseconds())}
			notes = append(notes, &api.Op{Op: &api.Op_NoteSilence{NoteSilence: note}})
		}
	}
	s.leases = leases
	return append(ends, repeated...), notes
}

// expireClaimLeases runs for one epoch.
func (seq *sequencer) expireClaimLeases(ctx context.Context) {
	defer seq.silence.reset()
	ender, noter := newOwnWriter(seq), newOwnWriter(seq)
	var scanned uint64
	var rows []leaseRow
	for retry.Sleep(ctx, silenceTick) {
		mayNote := noter.idle() // No tick waits for a note, or a slow store would lengthen every lease.
		head := seq.head.Load()
		if head.Number != scanned {
			var err error
			rows, err = claimLeases(seq.cfg.Log.Catalog(ctx, head))
			if err != nil {
				continue // The requests that need these rows fail too, and say why.
			}
			scanned = head.Number
		}
		ends, notes := seq.silence.tick(rows, seq.root.Head.Number+1)
		for _, op := range ends {
			key := claims.LeaseKey(op.GetEndClaimLease().GetLease())
			if row, err := catalog.ClaimLeases.Get(seq.cfg.Log.Catalog(ctx, head), key); err == nil && !row.Value.GetEnded() {
				seq.leases.StopAsking(row.Value.GetClient())
			}
		}
		if mayNote {
			noter.send(notes, head.Number)
		}
		ender.send(ends, head.Number)
		ender.await(ctx)
	}
}

// ownWriter sends rounds of the committer's own writes. What fails is left to the next round.
type ownWriter struct {
	seq      *sequencer
	client   []byte
	sequence uint64
	answers  []chan struct{} // These are of the last round. Each holds a token once its write is answered.
}

func newOwnWriter(seq *sequencer) *ownWriter {
	return &ownWriter{seq: seq, client: codec.AppendFixed(codec.AppendFixed(nil, commitlog.Nonce()), commitlog.Nonce())}
}

// send starts a round. The last must have been answered.
func (w *ownWriter) send(ops []*api.Op, since uint64) {
	first := w.sequence + 1
	w.answers = nil
	for some := range slices.Chunk(ops, leasesPerEnd) {
		w.sequence++
		answered := make(chan struct{}, 1)
		w.answers = append(w.answers, answered)
		write := &api.Write{Client: w.client, Sequence: w.sequence, Awaited: first, Since: since, Ops: some}
		w.seq.Submit(&Request{Write: write}, func(*api.Outcome) { answered <- struct{}{} })
	}
}

func (w *ownWriter) idle() bool {
	return !slices.ContainsFunc(w.answers, func(answered chan struct{}) bool { return len(answered) == 0 })
}

func (w *ownWriter) await(ctx context.Context) {
	for _, answered := range w.answers {
		select {
		case <-answered:
		case <-ctx.Done():
		}
	}
}

// leaseRow is the row of a claim lease, with its key parsed.
type leaseRow struct {
	catalog.Item[*catalog.ClaimLease]
	id block.WriteLease
}

func claimLeases(b catalog.Catalog) (rows []leaseRow, err error) {
	for row, err := range catalog.ClaimLeases.Scan(b, "") {
		if err != nil {
			return nil, err
		}
		id, _ := block.ParseWriteLease(row.Key)
		rows = append(rows, leaseRow{row, id})
	}
	return rows, nil
}
