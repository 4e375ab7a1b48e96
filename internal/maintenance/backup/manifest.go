package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/maintenance/fsck"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const (
	manifestPrefix = "backups/"
	listPrefix     = "backup-lists/"
	// sumPrefix, followed by the key of a pack, is the key of that pack's hash.
	sumPrefix = "backup-sums/"
)

// Manifest describes one finished backup.
type Manifest struct {
	// Format is the stored format of the binary that took the backup. Those before 6 left it out.
	Format  int          `json:"format"`
	ID      string       `json:"id"` // IDs sort by the time of the version.
	Tree    block.Layout `json:"tree"`
	Version uint64       `json:"version"`
	TimeMs  int64        `json:"time_ms"`
	Root    []byte       `json:"root"`
	Lists   int          `json:"lists"`
	Objects uint64       `json:"objects"`
	Bytes   uint64       `json:"bytes"`
	// Damaged counts the places at which the tree was damaged. What needed those is not in the backup.
	Damaged uint64 `json:"damaged,omitempty"`
	// Imported counts what files only refer to. Those objects are not in the backup.
	Imported fsck.Imported `json:"imported,omitzero"`
	// Indexed says that its only list is an indexHead. The lists of an older backup have all its objects.
	Indexed bool `json:"indexed,omitempty"`
	// Added counts the objects that it did not take over from the backup before.
	Added uint64 `json:"added,omitempty"`
	// Followed says that a Follower took it, and may delete it.
	Followed bool `json:"followed,omitempty"`
	// RestoredFrom is the tree's catalog.RestoredFromKey. A restored tree keeps its ID, so this tells it from the original.
	RestoredFrom uint64 `json:"restored_from,omitempty"`
	// RestoreID is the tree's catalog.RestoreID, which tells two restores of one backup apart. Formats before 7 left it out.
	RestoreID uint64 `json:"restore_id,omitempty"`

	orphan bool // It was read from the spare, since the place lacks the manifest itself.
}

// UnmarshalJSON looks at the format first, since the other fields of a later one may mean anything.
func (m *Manifest) UnmarshalJSON(data []byte) error {
	var head struct {
		Format int `json:"format"`
	}
	if err := json.Unmarshal(data, &head); err != nil {
		return err
	}
	if head.Format > commitlog.Format {
		return commitlog.TooNew("a backup", head.Format)
	}
	type fields Manifest
	return json.Unmarshal(data, (*fields)(m))
}

// sameTree reports whether two backups are of one tree, and not of two that a restore has parted.
func (m *Manifest) sameTree(other *Manifest) bool {
	if m.Tree != other.Tree || m.RestoredFrom != other.RestoredFrom {
		return false
	}
	if m.RestoreID == 0 || other.RestoreID == 0 { // A backup that has none is not of a tree that has drawn one.
		return !catalog.WasDrawn(m.RestoreID | other.RestoreID)
	}
	return m.RestoreID == other.RestoreID
}

// treeName names the tree of a backup in an error.
func (m *Manifest) treeName() string {
	if m.RestoredFrom == 0 {
		return string(m.Tree)
	}
	return fmt.Sprintf("%s (restored from the backup whose ID ends in %08x)", catalog.Identity(m.Tree, m.RestoreID), uint32(m.RestoredFrom))
}

// putJSON stores a value, followed by the hash of its encoding.
func putJSON(ctx context.Context, store objstore.Store, key string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	hash := block.Sum(data)
	return put(ctx, store, key, append(data, hash[:]...))
}

func getJSON(ctx context.Context, store objstore.Store, key string, value any) error {
	const hashSize = len(block.Hash{})
	data, err := read(ctx, store, key, func(data []byte) bool {
		end := max(0, len(data)-hashSize)
		hash := block.Sum(data[:end])
		return bytes.Equal(hash[:], data[end:])
	})
	if err != nil {
		return err
	}
	return json.Unmarshal(data[:len(data)-hashSize], value)
}

// spareManifestKey is among a backup's lists, so that a prune deletes it with those.
func spareManifestKey(id string) string { return listPrefix + id + "/manifest" }

func (m *Manifest) write(ctx context.Context, store objstore.Store) error {
	if err := putJSON(ctx, store, spareManifestKey(m.ID), m); err != nil {
		return err
	}
	return putJSON(ctx, store, manifestPrefix+m.ID, m)
}

// readManifest takes the spare for a manifest that has rotted. For a missing one, see Orphans.
func readManifest(ctx context.Context, store objstore.Store, id string) (*Manifest, error) {
	m := new(Manifest)
	damage := getJSON(ctx, store, manifestPrefix+id, m)
	if !errors.Is(damage, api.Code_CORRUPT) {
		return m, damage
	}
	for _, key := range []string{manifestPrefix + id, spareManifestKey(id)} {
		if _, shown, err := head(ctx, store, key); !shown {
			return m, cmp.Or(err, damage)
		}
	}
	return m, getJSON(ctx, store, spareManifestKey(id), m)
}

func (m *Manifest) listKey(index int) string {
	return fmt.Sprintf("%s%s/%08x", listPrefix, m.ID, index)
}

// keyOf returns the key of an object in the place of the backups.
func (m *Manifest) keyOf(it item) string {
	if it.Aside {
		return listPrefix + m.ID + "/" + it.Key
	}
	return it.Key
}

// eachItem calls use with every object of the backup whose key has a prefix. It has few in memory at a time.
func (m *Manifest) eachItem(ctx context.Context, store objstore.Store, prefix string, use func(item)) error {
	if m.Indexed {
		x, err := newIndexSource(ctx, store).open(m)
		if err != nil {
			return err
		}
		return asDamage(x.each(prefix, use))
	}
	for i := range m.Lists {
		var items []item
		if err := getJSON(ctx, store, m.listKey(i), &items); err != nil {
			return err
		}
		for _, it := range items {
			if strings.HasPrefix(it.Key, prefix) {
				use(it)
			}
		}
	}
	return nil
}

// load returns the state that the backup holds, less any changes that need a block which it has lost.
func (m *Manifest) load(ctx context.Context, store objstore.Store) (commitlog.Log, *commitlog.State, error) {
	log := openLog(ctx, store, m.Tree)
	root, err := commitlog.DecodeRoot(m.Root)
	if err != nil {
		return log, nil, err
	}
	state, err := (&commitlog.Loader{Log: log, PastDamage: true}).StateAt(ctx, nil, root.Head)
	if err != nil {
		return log, nil, err
	}
	log.BlockStore.Guide(state.Number, state.Catalog, state.CatalogSince)
	return log, state, nil
}

// List returns the backups that the store's listing shows, the oldest first.
// If a manifest is damaged, it returns both the other backups and an error that is CORRUPT.
func List(ctx context.Context, store objstore.Store) ([]*Manifest, error) {
	ids, err := finishedIDs(ctx, store)
	if err != nil {
		return nil, err
	}
	var all []*Manifest
	var damage error
	for _, id := range ids {
		m, err := readManifest(ctx, store, id)
		switch {
		case errors.Is(err, api.Code_CORRUPT):
			// The read has waited for the store to settle. If the manifest is no longer listed, a prune has deleted it.
			now, listErr := finishedIDs(ctx, store)
			if listErr != nil {
				return nil, listErr
			}
			if !slices.Contains(now, id) {
				return List(ctx, store)
			}
			damage = err
		case err != nil:
			return nil, err
		default:
			all = append(all, m)
		}
	}
	return all, damage
}

// Open returns the backup with this ID or, if that is empty, the newest that is listed.
func Open(ctx context.Context, store objstore.Store, id string) (*Manifest, error) {
	if id == "" {
		ids, err := finishedIDs(ctx, store)
		if err != nil {
			return nil, err
		}
		if len(ids) == 0 {
			return nil, api.Errorf(api.Code_NOT_FOUND, "", "no finished backup is listed there")
		}
		id = ids[len(ids)-1]
	}
	_, givenUp, err := head(ctx, store, givenUpPrefix+id)
	if err != nil {
		return nil, err
	}
	if givenUp {
		return nil, api.Errorf(api.Code_NOT_FOUND, "", "backup %s was not finished in time, and a prune has given it up", id)
	}
	return readManifest(ctx, store, id)
}
