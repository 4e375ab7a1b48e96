package blockstore

import (
	"context"
	"sync"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// Packs reach the disk in two ways. One that lookups go to the store for, twice, is copied at once. And a patrol of the
// catalog copies the directories' packs that have outlived the history. Fresh packs are not copied as they are fed,
// since most are never read again, and writing them would compete with the register's syncs.
const (
	copiers = 4
	// maxWanted bounds the packs that wait to be copied, and those whose first miss is remembered.
	maxWanted = 4096
	// copyTimeout is how long a copy waits for the store. It is not tried again until the pack is wanted again.
	copyTimeout = 30 * time.Second
	// A step of the patrol looks at so many of the catalog's packs, and at as many of the disk's.
	patrolStep  = 1024
	patrolPause = 10 * time.Second
	// patrolRate is the bytes that the patrol copies in a second.
	patrolRate = 16 << 20
)

// readNearby returns a block, checked, if it was read along with another, or if the disk has it.
func (d *Store) readNearby(p placed) (data string, ok bool) {
	if data, ok := d.windows.open(p); ok {
		return data, true
	}
	w := window{start: windowStart(p)}
	w.bytes = d.Disk.Read(p.pack, int64(w.start), int64(p.end()-w.start))
	if w.bytes == nil {
		return "", false
	}
	data, ok = w.open(p)
	if !ok {
		d.Disk.Drop(p.pack)
	} else if w.start < p.offset {
		d.windows.add(p.pack, w)
	}
	return data, ok
}

// noteStoreRead has a pack copied to the disk, if this is not the first lookup that the store has had to answer from it.
func (d *Store) noteStoreRead(id block.PackID) {
	if d.Disk == nil || d.Disk.Has(id) {
		return
	}
	reads, _ := d.storeReads.get(id)
	if reads > 1 { // It waits for a copier, which resets the count. A later write here would undo that.
		return
	}
	d.storeReads.put(id, reads+1, 1)
	if reads == 1 {
		select {
		case d.wanted <- id:
		default:
			d.storeReads.put(id, reads, 1)
		}
	}
}

// FillDisk copies packs to the disk, and removes those that have been collected, until ctx ends.
func (d *Store) FillDisk(ctx context.Context) {
	if d.Disk == nil {
		return
	}
	d.Disk.Load()
	var copying sync.WaitGroup
	defer copying.Wait()
	for range copiers {
		copying.Go(func() { d.copyWanted(ctx) })
	}
	for next := ""; retry.Sleep(ctx, patrolPause); {
		g := d.newest()
		rows := catalog.Open(d.Scan(ctx, copyTimeout), g.catalog)
		d.dropCollected(rows, g.version)
		d.Disk.Trim()
		next = d.copyOld(ctx, rows, next)
	}
}

func (d *Store) copyWanted(ctx context.Context) {
	for {
		select {
		case id := <-d.wanted:
			if !d.Disk.Has(id) && d.Disk.MakeRoom() {
				d.copyToDisk(ctx, id)
			}
			d.storeReads.put(id, 0, 1)
		case <-ctx.Done():
			return
		}
	}
}

// copyToDisk does not check what it copies. A reader will, and then drops a bad copy.
func (d *Store) copyToDisk(ctx context.Context, id block.PackID) {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	if pack, err := d.Bulk.Get(ctx, d.Layout.Pack(id), objstore.Range{}); err == nil {
		d.Disk.Put(id, pack)
	}
}

// dropCollected removes some of the packs that the catalog of this version has no row for.
func (d *Store) dropCollected(rows catalog.Catalog, version uint64) {
	for _, id := range d.Disk.Sample(patrolStep) {
		listed, err := catalog.Packs.Has(rows, id.String())
		if err != nil {
			return
		}
		if !listed && id.Number <= version {
			d.Disk.Drop(id)
		}
	}
}

// copyOld is one step of the patrol, from a key of the catalog's packs. It returns the key to go on from.
func (d *Store) copyOld(ctx context.Context, rows catalog.Catalog, from string) (next string) {
	horizon, err := rows.Horizon()
	if err != nil {
		return from
	}
	left, began := patrolStep, time.Now()
	for row, err := range catalog.Packs.Scan(rows, from) {
		id, ok := block.ParsePackID(row.Key)
		if err != nil || !ok || id.Number >= horizon {
			break
		}
		if left == 0 || time.Since(began) > patrolPause || ctx.Err() != nil {
			return row.Key
		}
		left--
		if id.Kind == block.Nodes && !d.Disk.Has(id) && d.Disk.Roomy() {
			d.copyToDisk(ctx, id)
			retry.Sleep(ctx, time.Duration(row.Value.GetSize())*time.Second/patrolRate)
		}
	}
	return ""
}
