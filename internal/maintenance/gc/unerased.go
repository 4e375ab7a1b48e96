package gc

// An audit that a person asks for is the last step of an erasure, so it says what may still keep discarded bytes in the
// bucket. Nothing records which bytes those are. So whatever could have them counts: all that is kept from before the
// last discard, unless it is a named version or a clone, whose files are meant to stay.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/counts"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// maxKeptBy is how many keepers of discarded bytes a report names.
const maxKeptBy = 100

// firstWithoutDiscarded returns the oldest known checkpoint since which nothing was discarded up to the horizon.
// It is 0 if nothing ever was. The rows that tell are about to go, so each collection hands the answer to the next.
func (c *collection) firstWithoutDiscarded(k *kept, last *catalog.Schedule) (version uint64, err error) {
	discards := k.horizon.Trash.Discarded.Items
	if discards == last.GetDiscards() {
		return last.GetDiscardedBy(), nil
	}
	from := min(last.GetHorizon(), k.horizon.Number)
	steps := sort.Search(int(k.horizon.Number-from), func(i int) bool {
		checkpoint, failure := commitlog.CheckpointAt(c.catalog, from+uint64(i))
		err = cmp.Or(err, failure)
		return checkpoint != nil && checkpoint.Trash.Discarded.Items == discards
	})
	return from + uint64(steps), err
}

// noteKeptBy adds to an audit's report something that may keep discarded bytes.
func (c *collection) noteKeptBy(format string, args ...any) {
	if !c.Audit || c.DryRun {
		return
	}
	switch n := len(c.report.GetKeptBy()); {
	case n < maxKeptBy:
		c.report.KeptBy = append(c.report.KeptBy, fmt.Sprintf(format, args...))
	case n == maxKeptBy:
		c.report.KeptBy = append(c.report.KeptBy, "and more")
	}
}

// reportUnerased ends an audit.
func (c *collection) reportUnerased(ctx context.Context, k *kept) error {
	if !c.Audit || c.DryRun {
		return nil
	}
	if later := c.state.Trash.Discarded.Minus(k.horizon.Trash.Discarded).Items; later > 0 {
		c.noteKeptBy("the history of %v: it reaches back to %s, and %d items have been discarded since",
			c.history(), time.UnixMilli(k.horizon.TimeMs).UTC().Format(time.RFC3339), later)
	}
	if c.discardedBy == 0 {
		return nil
	}
	switch {
	case c.scratch || c.unfinished || c.behind && c.cfg.Full():
		c.noteKeptBy("packs that the bucket is too full to rewrite: make room")
	case c.behind:
		c.noteKeptBy("more packs than one collection rewrites: run it again")
	}
	if from := c.table.Row.GetChunksKnownFrom(); from > 0 {
		c.noteKeptBy("held version %d, whose commits cannot be read: run 'coppice fsck'", from-1)
	}
	if err := c.reportOlderCatalog(ctx, k); err != nil {
		return err
	}
	if err := c.reportWriteLeases(k); err != nil {
		return err
	}
	for _, t := range k.tails {
		if t.checkpoint.Number < c.discardedBy {
			if err := c.reportHolds(t.checkpoint.Number, t.last, k); err != nil {
				return err
			}
		}
	}
	return c.reportNamedTrees(ctx, k)
}

// reportOlderCatalog names the catalog's packs that may have bytes of a file, and asks checkpoints to move the catalog out of them.
func (c *collection) reportOlderCatalog(ctx context.Context, k *kept) error {
	const keeper = "the catalog's older packs, which may have a few bytes of a restored file: %s"
	switch {
	case k.horizon.CatalogSince >= c.bytesUntil:
		return nil
	case c.state.Checkpoint.Renewal.Since >= c.bytesUntil:
		c.noteKeptBy(keeper, "let the history pass again")
		return nil
	case c.cfg.Full():
		c.noteKeptBy(keeper, "make room, so that they can be rewritten")
		return nil
	}
	c.noteKeptBy(keeper, "each audit has more of them rewritten, so run it again")
	return c.amend(ctx, changing(catalog.Settings.Set(catalog.RenewBeforeKey, &catalog.Setting{Value: c.bytesUntil})))
}

// bytesUntilNow returns the version before which the catalog's packs may have bytes of a file. An earlier release does not
// say whether it has deleted such a row, and nor does a collection that was cut short: see forgetBytesUntil.
func (c *collection) bytesUntilNow() (uint64, error) {
	row, err := catalog.Schedules.Get(c.catalog, "")
	if row.Value == nil {
		return 1, err
	}
	return cmp.Or(row.Value.GetBytesUntil(), c.state.Number), err
}

// forgetBytesUntil returns the edit that comes before the deletion of a row with bytes of a file.
func (c *collection) forgetBytesUntil() (edit, error) {
	last, err := c.lastSchedule()
	last.BytesUntil = 0
	return changing(catalog.Schedules.Set("", last)), err
}

// holdsBytes reports whether the entry of a row may have bytes of its file. Earlier releases left such rows for restores.
func holdsBytes(e *namespace.Entry) bool {
	if e == nil {
		return false
	}
	var refs counts.References
	refs.AddEntry(e)
	ownsBytes := e.Size > 0 && (e.Form == namespace.Small || e.Form == namespace.Large)
	return ownsBytes && len(refs) == 0 || e.HasBytesBesideAChunk()
}

// reportWriteLeases names the uploads under which nothing can be freed yet.
func (c *collection) reportWriteLeases(k *kept) error {
	atHorizon := catalog.Open(c.catalog.Reader.Source, catalog.TreeAt(k.horizon.Catalog))
	for lease, err := range catalog.Leases.Scan(atHorizon, "") {
		if err != nil {
			return err
		}
		id, _ := block.ParseWriteLease(lease.Key)
		if !k.live[id] || id.Number > c.discardedBy || lease.Value.GetWho() == commitlog.Collector {
			continue
		}
		live, err := catalog.Leases.Has(c.catalog, lease.Key)
		if err != nil {
			return err
		}
		if live {
			c.noteKeptBy("the upload with lease %s, of token %q: let it end or drop it, and then let the history pass", lease.Key, lease.Value.GetWho())
		} else {
			c.noteKeptBy("the upload with lease %s, which has ended within the history: let that pass", lease.Key)
		}
	}
	return nil
}

// reportHolds names the pins and names that need a checkpoint from before the last discard.
func (c *collection) reportHolds(first, last uint64, k *kept) error {
	for hold, err := range catalog.Holds.Scan(c.catalog, catalog.Ascending(first)) {
		version := catalog.Number(hold.Key)
		if err != nil || version > last {
			return err
		}
		if k.needsNamedTree(version) {
			continue
		}
		if lease, isPin := pinOf(hold); isPin {
			c.notePin(lease, version)
		} else {
			c.noteKeptBy("a name of version %d, which has yet to be written out: see 'coppice status'", version)
		}
	}
	return nil
}

// reportNamedTrees names what keeps more of a written-out version than its names ask for.
func (c *collection) reportNamedTrees(ctx context.Context, k *kept) error {
	for _, v := range k.named {
		if v.Number >= c.discardedBy {
			break
		}
		pins, named := map[string]catalog.Scope{}, []catalog.Scope{}
		for hold, err := range catalog.Holds.Scan(c.catalog, catalog.Ascending(v.Number)) {
			if err != nil {
				return err
			}
			if catalog.Number(hold.Key) != v.Number {
				break
			}
			if lease, isPin := pinOf(hold); isPin {
				pins[lease] = hold.Value.GetPaths()
			} else {
				named = append(named, hold.Value.GetPaths())
			}
		}
		for _, lease := range slices.Sorted(maps.Keys(pins)) {
			if !slices.ContainsFunc(named, func(s catalog.Scope) bool { return len(s) == 0 || slices.Equal(s, pins[lease]) }) {
				c.notePin(lease, v.Number)
			}
		}
	}
	due, err := c.dueForTrimming(ctx)
	for _, u := range due {
		if u.version < c.discardedBy {
			c.noteKeptBy("version %d, which has yet to be cut down to its named directories: run it again", u.version)
		}
	}
	return err
}

func pinOf(hold catalog.Item[*catalog.Hold]) (lease string, isPin bool) {
	return strings.CutPrefix(hold.Key, catalog.HoldKey(catalog.Number(hold.Key), catalog.Leases.Key("")))
}

func (c *collection) notePin(lease string, version uint64) {
	c.noteKeptBy("the pin of version %d with lease %s, as for an open file or a task: let it end, or drop it", version, lease)
}
