package leases

// An epoch waits a term for a listed mount. If each started afresh, one dead mount would hold up every move for as long
// as failovers came less than a term apart. So an epoch notes in the row how long it has waited, and the next goes on.
//
// The note holds only until the lease is renewed. So it takes the place of the row's client, without which no
// committer of an earlier release renews the lease. A mount that comes back is answered at once, but is told of no term
// beyond the noted one until the row has been set again.

import (
	"context"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/catalog"
)

const (
	noteEvery = 250 * time.Millisecond
	// maxNoted bounds the rows that are noted at one time. If more mounts are absent, most are only late.
	maxNoted = 64
)

// absence is what is known of a holder from an earlier epoch.
type absence struct {
	unheard      bool      // It has not polled in this epoch.
	noted        bool      // Its row has a note, or one may be on its way.
	listedAbsent bool      // Its published row has a note.
	notedUntil   time.Time // By any note, the lease ends then.
}

// inheritAbsence shortens the wait for a holder by what earlier epochs have waited.
func (h *holder) inheritAbsence(row *catalog.ReadLease) {
	noted := len(row.GetAbsentClient()) > 0
	h.absence = absence{unheard: h.lease != unread, noted: noted, listedAbsent: noted}
	h.until = h.until.Add(-time.Duration(row.GetAbsentMs()) * time.Millisecond)
	h.notedUntil = h.until
	h.expiry.Reset(time.Until(h.until) + margin)
}

// noteAbsences returns once every inherited holder has polled or lapsed.
func (t *Table) noteAbsences(ctx context.Context) {
	for count := 1; count > 0 && retry.Sleep(ctx, noteEvery); {
		count = 0
		t.mu.Lock()
		for _, h := range t.holders {
			if h.unheard && h.state == live && count < maxNoted {
				count++
				h.noted = true
				t.unlisted.add(h)
			}
		}
		t.mu.Unlock()
	}
}

// endAbsence is for a poll that has just arrived.
func (t *Table) endAbsence(h *holder) {
	h.unheard = false
	if h.noted {
		t.unlisted.add(h)
	}
}

// endNote is for a holder whose row has been set, or refused.
func (t *Table) endNote(h *holder) {
	if h.noted && !h.unheard && !h.listedAbsent {
		h.noted = false
		t.release(h)
	}
}

// termOf returns how long a poll's client may use its lease, from the arrival of that poll.
func termOf(p *poll) time.Duration {
	if p.holder.noted {
		return max(0, min(p.term, p.holder.notedUntil.Sub(p.arrived)))
	}
	return p.term
}
