package backup

// A backup skips what is in the place, and a prune deletes what no finished backup lists. The store has no lock that
// could order the two. So each writes a marker, waits until the store must show it, and then looks for the other's.
// At least one of them finds the other:
//   - A prune that has deleted nothing yet removes the backup's marker. A backup without its marker writes no manifest.
//   - A prune that is deleting looks again before each batch, and stops. The backup waits for the last batch to have gone.
//
// A manifest that is on its way cannot be stopped, and its backup may be dead by the time that it lands. So before a prune
// deletes anything, it records each backup that it gives up. Such a manifest is then never listed or opened.
//
// A backup could refuse a place that has a prune's marker. But then one killed prune would stop every later backup.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const (
	// begunPrefix starts the key of a backup's marker, and pruningPrefix that of a prune's.
	begunPrefix   = "backups-begun/"
	pruningPrefix = "prunes-begun/"
	markerContent = "Work on the backups of a Coppice tree was begun here.\n"
	// givenUpPrefix, followed by an ID, is the key that says that a prune has not kept the objects of that unfinished backup.
	givenUpPrefix = "backups-given-up/"
	// deleteWithin is how long a prune may try to delete a batch, from when it began to look for backups.
	deleteWithin = time.Minute
)

var (
	errPruned      = api.Errorf(api.Code_CONFLICT, "", "the place was pruned or emptied while the backup was being taken: take it again")
	errBackupBegan = api.Errorf(api.Code_CONFLICT, "", "a backup has begun, so the prune has stopped: run it again when that has ended")
)

func keysUnder(ctx context.Context, store objstore.Store, prefix string) (keys []string, err error) {
	for object, err := range patient(store).List(ctx, prefix, "") {
		if err != nil {
			return nil, err
		}
		keys = append(keys, object.Key)
	}
	return keys, nil
}

// finishedIDs returns the backups that have a manifest and were not given up, the oldest first.
func finishedIDs(ctx context.Context, store objstore.Store) (ids []string, err error) {
	manifests, err := keysUnder(ctx, store, manifestPrefix)
	if err != nil {
		return nil, err
	}
	givenUp, err := keysUnder(ctx, store, givenUpPrefix)
	if err != nil {
		return nil, err
	}
	for _, key := range manifests {
		id := strings.TrimPrefix(key, manifestPrefix)
		ofInnerPlace := id == backupsMarker || strings.Contains(id, "/") // Somebody has backed up to PLACE/backups.
		if !ofInnerPlace && !slices.Contains(givenUp, givenUpPrefix+id) {
			ids = append(ids, id)
		}
	}
	return ids, nil
}

// wantMarker returns the error gone if a marker has been removed.
func wantMarker(ctx context.Context, store objstore.Store, key string, gone error) error {
	_, err := read(ctx, store, key, func([]byte) bool { return true })
	if errors.Is(err, api.Code_CORRUPT) {
		return gone
	}
	return err
}

// begin returns once no prune can delete an object without first removing the backup's marker.
func (c *Copier) begin(ctx context.Context, m *Manifest) error {
	if err := put(ctx, c.to, begunPrefix+m.ID, []byte(markerContent)); err != nil {
		return err
	}
	// A prune needs a finished backup. If that is too new to be listed, the prune has yet to wait, and will find the marker.
	finished, err := keysUnder(ctx, c.to, manifestPrefix)
	if err != nil || len(finished) == 0 {
		return err
	}
	if !retry.Sleep(ctx, c.Settle) {
		return ctx.Err()
	}
	prunes, err := keysUnder(ctx, c.to, pruningPrefix)
	if err != nil || len(prunes) == 0 {
		return err
	}
	if !retry.Sleep(ctx, deleteWithin+c.Settle) {
		return ctx.Err()
	}
	// A prune that has stopped this backup goes on, and must keep its marker.
	if err := wantMarker(ctx, c.to, begunPrefix+m.ID, errPruned); err != nil {
		return err
	}
	return patient(c.to).Delete(ctx, prunes...)
}

// finish writes the manifest, unless a prune has removed the backup's marker.
func (c *Copier) finish(ctx context.Context, m *Manifest) error {
	if err := wantMarker(ctx, c.to, begunPrefix+m.ID, errPruned); err != nil {
		return err
	}
	if err := m.write(ctx, c.to); err != nil {
		return err
	}
	// That may have taken longer than a prune waits. The manifest stays even so, since the prune may instead have kept this backup alone.
	late := api.Errorf(api.Code_CONFLICT, "", "the place was pruned while backup %s was being finished, so it may lack objects: take another", m.ID)
	return wantMarker(ctx, c.to, begunPrefix+m.ID, late)
}

// begin removes the markers of backups, and reports whether the backups are not those that the prune has judged. If so, the prune has not begun.
func (p *pruner) begin(ctx context.Context, settle time.Duration) (stopped bool, err error) {
	if p.dryRun {
		return false, nil
	}
	if err := put(ctx, p.store, p.marker, []byte(markerContent)); err != nil {
		return false, err
	}
	if !retry.Sleep(ctx, settle) {
		return false, ctx.Err()
	}
	markers, err := keysUnder(ctx, p.store, begunPrefix)
	if err != nil {
		return false, err
	}
	if p.yields {
		if err := p.wantNoneAlive(ctx); err != nil {
			return false, cmp.Or(p.end(ctx, 0), err)
		}
	}
	if err := p.awaitOthers(ctx, settle); err != nil {
		return false, err
	}
	// One may have finished since the prune listed them, and another prune have removed its marker. Or another may have given one up.
	finished, err := finishedIDs(ctx, p.store)
	if err != nil {
		return false, err
	}
	stopped = slices.ContainsFunc(markers, p.isUnfinished) || slices.ContainsFunc(finished, p.isUnjudged) || !p.keptAreAmong(finished)
	if len(markers) == 0 {
		return stopped, nil
	}
	return stopped, patient(p.store).Delete(ctx, markers...)
}

// awaitOthers waits if there is another prune. That may just have removed the marker of a backup that yet finishes, or be giving one up.
func (p *pruner) awaitOthers(ctx context.Context, settle time.Duration) error {
	prunes, err := keysUnder(ctx, p.store, pruningPrefix)
	if err != nil {
		return err
	}
	isOther := func(key string) bool { return key != p.marker }
	if slices.ContainsFunc(prunes, isOther) && !retry.Sleep(ctx, 2*settle) {
		return ctx.Err()
	}
	return nil
}

// giveUp records the backups that have stored a list, and so may have a manifest on its way, but that the prune has not judged.
func (p *pruner) giveUp(ctx context.Context) error {
	if p.dryRun {
		return nil
	}
	lists, err := keysUnder(ctx, p.store, listPrefix)
	if err != nil {
		return err
	}
	// This comes second, so that none of those lists is of a backup that can still succeed.
	if err := p.look(ctx); err != nil {
		return err
	}
	for _, key := range lists {
		id, _, _ := strings.Cut(strings.TrimPrefix(key, listPrefix), "/")
		if key != (&Manifest{ID: id}).listKey(0) || !p.isUnjudged(id) {
			continue
		}
		if err := p.record(ctx, id); err != nil {
			return err
		}
	}
	return nil
}

// record gives up one backup. That is for good, so it does not rest on a listing alone, nor on an answer that is older than other prunes wait.
func (p *pruner) record(ctx context.Context, id string) error {
	ctx, cancel := context.WithTimeout(ctx, deleteWithin)
	defer cancel()
	_, recorded, err := head(ctx, p.store, givenUpPrefix+id)
	if err != nil || recorded {
		return err
	}
	_, finished, err := head(ctx, p.store, manifestPrefix+id)
	if err != nil {
		return err
	}
	if finished {
		return api.Errorf(api.Code_CONFLICT, "", "backup %s has a manifest that was not listed, so nothing was deleted: run the prune again, with a longer --settle", id)
	}
	return put(ctx, p.store, givenUpPrefix+id, []byte(markerContent))
}

// end waits until the store shows nothing that has been deleted, and removes the prune's marker.
func (p *pruner) end(ctx context.Context, settle time.Duration) error {
	if p.dryRun {
		return nil
	}
	if !retry.Sleep(ctx, settle) {
		return ctx.Err()
	}
	return patient(p.store).Delete(ctx, p.marker)
}

// isUnfinished reports whether a marker is of a backup that the prune has not judged.
func (p *pruner) isUnfinished(marker string) bool {
	return p.isUnjudged(strings.TrimSuffix(strings.TrimPrefix(marker, begunPrefix), aliveSuffix))
}

func (p *pruner) isUnjudged(id string) bool {
	return !slices.ContainsFunc(p.all, func(m *Manifest) bool { return m.ID == id })
}

// delete deletes a batch, unless a backup has begun. If the store is slow, it looks again before it tries again.
func (p *pruner) delete(ctx context.Context, keys []string) error {
	if p.dryRun || len(keys) == 0 {
		return nil
	}
	for start := time.Now(); ; {
		limited, cancel := context.WithTimeout(ctx, deleteWithin)
		err := p.lookAndDelete(limited, keys)
		late := limited.Err() != nil && ctx.Err() == nil
		cancel()
		if err == nil || !late || time.Since(start) > objstore.Patience {
			return err
		}
	}
}

func (p *pruner) lookAndDelete(ctx context.Context, keys []string) error {
	if err := p.look(ctx); err != nil {
		return err
	}
	g, ctx := errgroup.WithContext(ctx)
	for batch := range slices.Chunk(keys, deleteBatch) {
		g.Go(func() error { return p.store.Delete(ctx, batch...) })
	}
	return g.Wait()
}

// look fails if a backup has begun since the prune did.
func (p *pruner) look(ctx context.Context) error {
	markers, err := keysUnder(ctx, p.store, begunPrefix)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(markers, p.isUnfinished) {
		return errBackupBegan
	}
	// While this prune was paused, a backup may have come and gone, and another prune have removed its marker.
	return wantMarker(ctx, p.store, p.marker, errBackupBegan)
}
