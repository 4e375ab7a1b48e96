package gc

// The audit is the only work of the collector that follows the size of the tree. It reads every node once, to check
// the counts (see package counts), and then lists every chunk, for those that no earlier listing showed.
// Each routine collection gives it a share of its time, and the table's row says how far it has come.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/counts"
	"github.com/coppicefs/coppice/internal/maintenance/packs"
)

var (
	// auditRows is how many rows of the table one step of the audit takes.
	auditRows = 8192
	// auditHistories is the pause between audits, in lengths of history. By default it is a month.
	auditHistories = 30
)

const (
	// auditShare is the part of the time between collections that a routine one may give to the audit.
	auditShare = 4
	// checkTries is how often CheckCounts or a dry run starts, if collections keep changing what it reads.
	checkTries = 3
)

func auditing(row *catalog.Counts) bool {
	return row.GetAuditNext() != "" || row.GetAuditListing() != 0
}

func (c *collection) auditIsDue(row *catalog.Counts) bool {
	pause := time.Duration(auditHistories) * min(c.history(), 24*time.Hour)
	return c.nowMs()-row.GetAuditedMs() >= pause.Milliseconds()
}

// audit makes a whole audit if one was asked for. In a routine collection it takes one on, if that is due.
func (c *collection) audit(ctx context.Context, k *kept) error {
	row := c.table.Row
	routine := c.Routine && !c.cfg.Full()
	if c.scratch || !c.Audit && !routine {
		return nil
	}
	if c.Audit || !auditing(row) && c.auditIsDue(row) {
		c.table.BeginAudit()
		row.AuditListing = 1
	}
	if !auditing(row) {
		return nil
	}
	defer c.step(c.report.GetStep())
	c.step("auditing")
	timer := c.timer(c.sweepFor / auditShare)
	timeIsUp := func() bool { return !c.Audit && timer() }
	row.AuditFailure = ""
	for c.table.Auditing() {
		err := c.auditStep(ctx, c.table)
		if block.Unreadable(err) && !c.Audit { // The counts of the rest are as good as they were.
			row.AuditFailure = strings.ToValidUTF8(err.Error(), "?")
			return nil
		}
		if err != nil {
			return err
		}
		if timeIsUp() {
			return nil
		}
		if err := c.flushIfDue(ctx); err != nil {
			return err
		}
	}
	if err := c.judgeChunksBetween(ctx, k, &row.AuditListing, row.GetChunksJudged(), timeIsUp); err != nil {
		return err
	}
	if row.GetAuditListing() < row.GetChunksJudged() {
		return nil
	}
	if err := c.searchForDiscarded(ctx, k); err != nil {
		return err
	}
	row.AuditListing = 0
	row.AuditedMs = c.nowMs()
	c.Audits.Add(1)
	return nil
}

func (c *collection) auditStep(ctx context.Context, table *counts.Table) error {
	return table.Audit(auditRows, func(stripes []*counts.Stripe, visit func(counts.Node)) error {
		var mu sync.Mutex
		g, ctx := errgroup.WithContext(ctx)
		g.SetLimit(packs.ReadAhead)
		for len(stripes) > 0 {
			n := 1
			for n < len(stripes) && stripes[n].Pack == stripes[0].Pack {
				n++
			}
			ofPack := stripes[:n]
			stripes = stripes[n:]
			g.Go(func() error {
				nodes, err := c.readStripes(ctx, ofPack)
				mu.Lock()
				defer mu.Unlock()
				for _, node := range nodes {
					visit(node)
				}
				return err
			})
		}
		return g.Wait()
	})
}

func (c *collection) readStripes(ctx context.Context, stripes []*counts.Stripe) (nodes []counts.Node, err error) {
	tries := 0
	err = retry.WhileDamaged(func() error {
		src, err := c.fetchPack(ctx, stripes[0].Pack, tries)
		tries++
		if err != nil {
			return err
		}
		nodes, err = src.Nodes(stripes)
		return err
	})
	return nodes, err
}

// miscounted is the error of a collection while the counts are known to be wrong.
func miscounted(how string) error {
	return api.Errorf(api.Code_CORRUPT, "", "%s; nothing is deleted until 'coppice gc --recount', which should follow 'coppice fsck'", how)
}

// stopDeletion records that the counts are wrong, for every server to see.
func (c *collection) stopDeletion(ctx context.Context, miscount error) error {
	if c.DryRun {
		return miscounted(miscount.Error())
	}
	c.cfg.Logger.Error("deletion has stopped", "error", miscount)
	if c.cfg.Miscounted != nil {
		c.cfg.Miscounted(miscount)
	}
	row := proto.CloneOf(c.saved)
	row.Miscount = miscount.Error()
	return errors.Join(miscounted(row.GetMiscount()), c.amend(ctx, changing(catalog.ReferenceCounts.Set("", row))))
}

// CheckCounts audits the newest stored counts on this server, beside any collection, and reports whether it could.
// If they are wrong it stops deletion, and its error is CORRUPT. It does not report damage to the tree.
func (g *Collector) CheckCounts(ctx context.Context) (checked bool, err error) {
	var last *catalog.Counts
	for range checkTries {
		c := &collection{Collector: g, report: new(api.Collection)}
		if err := c.look(ctx); err != nil {
			return false, err
		}
		row, err := c.storedCounts()
		if err != nil || row == nil || proto.Equal(row, last) {
			return false, err
		}
		if row.GetMiscount() != "" {
			return true, miscounted(row.GetMiscount())
		}
		err = c.auditStored(ctx, row.LastWhole())
		if errors.Is(err, errOvertaken) {
			continue
		}
		last = row
		if errors.Is(err, counts.ErrMiscount) {
			// Only a collection may change the row, and beginning one ends any that is deleting.
			_, stopErr := g.Collect(ctx, Request{finding: &finding{row, err}})
			g.cfg.Logger.Debug("stopping deletion", "outcome", stopErr)
			return true, miscounted(err.Error())
		}
		if !block.Unreadable(err) && !errors.Is(err, counts.ErrLost) && !errors.Is(err, api.Code_UNAVAILABLE) {
			return err == nil, err
		}
	}
	return false, nil
}

// finding is an ErrMiscount or an ErrLost that was met without a write lease, and the table that it was met in.
type finding struct {
	row *catalog.Counts
	err error
}

// holdsFor reports whether f is true of a later table. A wrong count stays wrong, but a lost node may just have been
// replaced.
func (f *finding) holdsFor(row *catalog.Counts) bool {
	if f == nil || f.row.GetBegun() != row.GetBegun() {
		return false
	}
	return errors.Is(f.err, counts.ErrMiscount) || bytes.Equal(f.row.GetRoot(), row.GetRoot())
}

func (c *collection) auditStored(ctx context.Context, row *catalog.Counts) error {
	table, err := counts.Open(c.tableSource(ctx), row)
	if err != nil {
		return err
	}
	for table.BeginAudit(); table.Auditing(); {
		if err := c.auditStep(ctx, table); err != nil {
			return fmt.Errorf("checking the counts: %w", err)
		}
	}
	return nil
}
