package commit

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/claims"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// The committer ends a claim lease whose holder has been silent for too long. No time is stored, and
// no two clocks are compared. Whatever could keep a live holder from being heard does not count against it:
//   - A write renews the lease when it arrives, so a store that holds up commits ends no lease.
//   - Silence is counted in ticks of this process, so a pause of it counts as one tick.
//   - Each epoch counts from nothing, and its holders get extra time to find the new committer.
//   - A holder whose writes do not get through knocks, which renews the lease too. Since a knock shows no token, it
//     counts only for knocksFor after the last write, or whoever had overheard one could keep a dead client's locks.
//
// A mistake here costs a holder its locks, but never lets two hold one: the fence sees to that.
const (
	silenceTick   = 500 * time.Millisecond
	takeoverGrace = 4 * time.Second
	knocksFor     = time.Minute
	leasesPerEnd  = 64 // in one write
	// maxRepeatedEnds bounds the ends of one tick beyond the first of each lease.
	maxRepeatedEnds = 256
)

// silence is how long each claim lease has left.
type silence struct {
	mu     sync.Mutex
	leases map[string]*countdown
}

type countdown struct {
	who        string
	term, left time.Duration
	unproven   time.Duration // So long has passed since the last write.
}

// hear renews the lease of a request's fence.
func (s *silence) hear(req *Request) {
	fence := req.GetWrite().GetFence()
	if fence == nil {
		return
	}
	key := claims.LeaseKey(fence.GetLease())
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.leases[key]; c != nil && c.who == req.GetWho() {
		c.left = max(c.left, c.term)
		c.unproven = 0
	}
}

func (s *silence) knock(lease *api.Lease) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.leases[claims.LeaseKey(lease)]; c != nil && c.unproven < knocksFor {
		c.left = max(c.left, c.term)
	}
}

func (s *silence) reset() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.leases = nil
}

// tick counts one tick against the leases that there are, and returns those that are to be ended.
// One end frees only some claims, so a lease that has many is returned several times.
func (s *silence) tick(rows []catalog.Item[*catalog.ClaimLease], epochStart uint64) (due []*api.Lease) {
	s.mu.Lock()
	defer s.mu.Unlock()
	leases := make(map[string]*countdown, len(rows))
	var repeated []*api.Lease
	for _, row := range rows {
		id, _ := block.ParseWriteLease(row.Key)
		c := s.leases[row.Key]
		if c == nil {
			term := time.Duration(row.Value.GetSeconds())*time.Second + silenceTick // The first tick may come at once.
			c = &countdown{who: row.Value.GetWho(), term: term, left: term}
			if id.Number < epochStart {
				c.left += takeoverGrace
			}
		}
		c.left -= silenceTick
		c.unproven += silenceTick
		leases[row.Key] = c
		if c.left <= 0 || row.Value.GetEnded() {
			lease := &api.Lease{Version: id.Number, Nonce: id.Nonce}
			due = append(due, lease)
			for range min((int(row.Value.GetClaims())-1)/claims.PerEnd, maxRepeatedEnds-len(repeated)) {
				repeated = append(repeated, lease)
			}
		}
	}
	s.leases = leases
	return append(due, repeated...)
}

// expireClaimLeases runs for one epoch.
func (seq *sequencer) expireClaimLeases(ctx context.Context) {
	defer seq.silence.reset()
	client := codec.AppendFixed(codec.AppendFixed(nil, commitlog.Nonce()), commitlog.Nonce())
	var sequence, scanned uint64
	var rows []catalog.Item[*catalog.ClaimLease]
	for retry.Sleep(ctx, silenceTick) {
		head := seq.head.Load()
		if head.Number != scanned {
			var err error
			rows, err = claimLeases(seq.cfg.Log.Catalog(ctx, head))
			if err != nil {
				continue // The requests that need these rows fail too, and say why.
			}
			scanned = head.Number
		}
		first := sequence + 1
		var answers []chan struct{}
		for leases := range slices.Chunk(seq.silence.tick(rows, seq.root.Head.Number+1), leasesPerEnd) {
			sequence++
			w := &api.Write{Client: client, Sequence: sequence, Awaited: first, Since: head.Number}
			for _, id := range leases {
				w.Ops = append(w.Ops, &api.Op{Op: &api.Op_EndClaimLease{EndClaimLease: &api.EndClaimLease{Lease: id}}})
				if row, err := catalog.ClaimLeases.Get(seq.cfg.Log.Catalog(ctx, head), claims.LeaseKey(id)); err == nil {
					seq.leases.StopAsking(row.Value.GetClient())
				}
			}
			answered := make(chan struct{})
			answers = append(answers, answered)
			seq.Submit(&Request{Write: w}, func(*api.Outcome) { close(answered) }) // If it fails, the next tick tries again.
		}
		for _, answered := range answers {
			select {
			case <-answered:
			case <-ctx.Done():
			}
		}
	}
}

func claimLeases(b catalog.Catalog) (rows []catalog.Item[*catalog.ClaimLease], err error) {
	for row, err := range catalog.ClaimLeases.Scan(b, "") {
		if err != nil {
			return nil, err
		}
		rows = append(rows, row)
	}
	return rows, nil
}
