package race

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/history"
)

const (
	// maxRemains bounds the tree. Beyond it, a round's remains are audited at once, and deleted.
	maxRemains     = 128
	parallelAudits = 32
	parallelReads  = 16
	// sampledReads is how many files are read in such an early audit. The last one reads all.
	sampledReads = 8
)

// remains is what a round left, as its history was found to explain it.
type remains struct {
	root    string
	hold    hold
	entries []history.Entry
}

// keep adds to the remains and, if there are too many, disposes of some at random, so that a few get very old.
func (r *round) keep(ctx context.Context, left *remains) {
	r.mu.Lock()
	if len(r.remains) < maxRemains {
		r.remains, left = append(r.remains, left), nil
	} else {
		i := r.steward.IntN(maxRemains)
		r.remains[i], left = left, r.remains[i]
	}
	r.mu.Unlock()
	if left == nil {
		return
	}
	c := r.steward.SDK
	r.audit(ctx, c, left, sampledReads)
	// Whatever comes of these, nobody looks there again.
	if left.hold.release != nil {
		_, _ = c.Apply(ctx, left.hold.release)
	} else {
		_, _ = c.RemoveAll(ctx, left.root, client.Guarded{Force: true})
	}
}

// Audit reads all that the rounds left, through c, whose server should have nothing cached.
func (l *Load) Audit(ctx context.Context, c *client.Client) {
	var group errgroup.Group
	group.SetLimit(parallelAudits)
	for _, left := range l.remains {
		group.Go(func() error {
			l.audit(ctx, c, left, len(left.entries))
			return nil
		})
	}
	_ = group.Wait() // they report for themselves
}

func (l *Load) audit(ctx context.Context, c *client.Client, left *remains, reads int) {
	h := l.Begin(left.root)
	listing := insist(ctx, func() *history.Record {
		return h.Client(c).List(ctx, left.hold.at, left.root, client.ListOptions{Recursive: true})
	})
	if listing.Code != api.Code_OK || !slices.Equal(listing.Entries, left.entries) {
		l.report(h, []history.Violation{{Rule: history.AuditRule, Record: listing, Detail: fmt.Sprintf("it is not the %d entries that were left", len(left.entries))}})
		return
	}
	files := slices.DeleteFunc(slices.Clone(left.entries), func(e history.Entry) bool { return e.Kind != api.Kind_FILE })
	if read := readAll(ctx, h, c, left, files[:min(reads, len(files))]); read != nil {
		l.report(h, []history.Violation{{Rule: history.AuditRule, Record: read, Detail: "the file cannot be read as it was written"}})
	}
	l.Audited.Add(uint64(len(left.entries)))
}

// readAll returns a read that went wrong, or nil.
func readAll(ctx context.Context, h *history.History, c *client.Client, left *remains, files []history.Entry) *history.Record {
	var group errgroup.Group
	group.SetLimit(parallelReads)
	wrong := make(chan *history.Record, len(files)+1)
	for _, file := range files {
		group.Go(func() error {
			read := insist(ctx, func() *history.Record { return h.Client(c).Read(ctx, left.hold.at, api.Join(left.root, file.Name)) })
			if read.Code != api.Code_OK || read.Flaw != "" || read.Entries[0].Tag != file.Tag {
				wrong <- read
			}
			return nil
		})
	}
	_ = group.Wait() // they never fail
	close(wrong)
	return <-wrong
}
