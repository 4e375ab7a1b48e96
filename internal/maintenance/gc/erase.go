package gc

// A small file shares its pack with others, and a pack is usually copied only once much of it is dead. But what has
// been discarded from the trash must leave the bucket. So after a discard, every older pack is copied as soon as the
// collector finds any dead block in it. That begins twice: when a checkpoint has let go of the item, which frees what
// only the trash had, and when the horizon has passed the discard, which frees what the history had too.
//
// The collector looks at the packs that have just lost a block, so the item's own go at once. A file of a few bytes
// lies within its directory's node, and so also within each earlier state of that node. Those died long ago, and
// nothing says where they are. The next audit, which reads the whole tree anyway, looks at every pack for them.

import "context"

// mustErase reports whether a pack may hold bytes that have been discarded.
func (c *collection) mustErase(o *candidate) bool {
	return o.id.Number < c.table.Row.GetEraseBefore() && o.used < o.room()
}

// discards changes whenever more that was discarded may have died.
func (k *kept) discards() uint64 { return k.horizon.Trash.Discarded.Items + k.trash.Discarded.Items }

// mayHaveToErase reports whether a pack has dead bytes, while some discards have yet to be noted.
func (c *collection) mayHaveToErase(o *candidate, k *kept) bool {
	return c.behind && k.discards() != c.table.Row.GetDiscards() && o.used < o.room()
}

// noteDiscards follows the release of the dying nodes. While some are left, a copy could still take discarded bytes along.
func (c *collection) noteDiscards(k *kept) {
	row, discards := c.table.Row, k.discards()
	if c.behind || discards == row.GetDiscards() {
		return
	}
	row.Discards = discards
	row.EraseBefore = c.firstOwnPack()
	row.SearchDue = !c.Audit
}

// firstOwnPack returns the number that the packs of this collection have, or would have.
func (c *collection) firstOwnPack() uint64 {
	if c.DryRun {
		return c.state.Number + 1
	}
	return c.writeLease.Number
}

// searchForDiscarded ends an audit. It makes a suspect of every pack that may hold discarded bytes. An audit that was
// asked for does so after any discard, however old, since a name may have kept the bytes until now.
func (c *collection) searchForDiscarded(ctx context.Context, k *kept) error {
	row := c.table.Row
	if c.Audit && k.horizon.Trash.Discarded.Items > 0 {
		row.EraseBefore = c.firstOwnPack()
	} else if !row.GetSearchDue() {
		return nil
	}
	for first, end := uint64(0), min(row.GetEraseBefore(), row.GetPacksJudged()); first < end; { // Later ones are yet to be judged.
		packs, next, err := packsBetween(c.catalog, first, end)
		if err != nil {
			return err
		}
		if err := c.suspect(packs); err != nil {
			return err
		}
		if err := c.flushIfDue(ctx); err != nil {
			return err
		}
		first = next
	}
	row.SearchDue = false
	return nil
}
