package backup

// A backup writes the spare of its manifest once all else is there, and then the manifest. So a spare without a manifest,
// an orphan, is of a whole backup whose manifest was lost or never written, unless a prune has taken its objects:
//   - A prune that finds an orphan records it as given up before it deletes anything.
//   - A prune deletes the manifests of its own victims first. Those are never the newest, and its marker shows meanwhile.
//
// Readers take an orphan. A prune does not keep one, since to delete a manifest is how an operator gives a backup up.

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// Orphans returns the IDs of the backups that lack only their manifest, the oldest first.
func Orphans(ctx context.Context, store objstore.Store) ([]string, error) {
	orphans, _, err := readableOrphans(ctx, store)
	return orphans, err
}

// readableOrphans leaves out what a prune may be deleting. It also returns the newest backup that has a manifest, or "".
func readableOrphans(ctx context.Context, store objstore.Store) (orphans []string, newest string, _ error) {
	finished, err := finishedIDs(ctx, store)
	if err != nil {
		return nil, "", err
	}
	if len(finished) > 0 {
		newest = finished[len(finished)-1]
	}
	orphans, err = sparesExcept(ctx, store, func(id string) bool { return slices.Contains(finished, id) })
	if err != nil || len(orphans) == 0 {
		return nil, newest, err
	}
	prunes, err := keysUnder(ctx, store, pruningPrefix)
	if len(prunes) > 0 {
		orphans = slices.DeleteFunc(orphans, func(id string) bool { return id < newest })
	}
	return orphans, newest, err
}

// sparesExcept returns the backups that have a spare manifest, and are neither finished nor given up.
func sparesExcept(ctx context.Context, store objstore.Store, finished func(id string) bool) (ids []string, _ error) {
	lists, err := keysUnder(ctx, store, listPrefix)
	if err != nil {
		return nil, err
	}
	for _, key := range lists {
		id, _, _ := strings.Cut(strings.TrimPrefix(key, listPrefix), "/")
		if key != spareManifestKey(id) || finished(id) {
			continue
		}
		_, givenUp, err := head(ctx, store, givenUpPrefix+id)
		if err != nil {
			return nil, err
		}
		if !givenUp {
			ids = append(ids, id)
		}
	}
	return ids, nil
}

// openAny is Open, but takes an orphan too.
func openAny(ctx context.Context, store objstore.Store, id string) (*Manifest, error) {
	orphans, newest, err := readableOrphans(ctx, store)
	if err != nil {
		return nil, err
	}
	if id == "" && len(orphans) > 0 && orphans[len(orphans)-1] > newest {
		id = orphans[len(orphans)-1]
	}
	m, err := Open(ctx, store, id) // The manifest may be on its way.
	if !errors.Is(err, api.Code_CORRUPT) || !slices.Contains(orphans, id) {
		return m, err
	}
	m = &Manifest{orphan: true}
	return m, getJSON(ctx, store, spareManifestKey(id), m)
}
