package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// A backup and a restored tree have the keys of the tree itself, and a collector deletes whatever it
// finds under those and does not need. So each kind of place has a marker, which is written before anything else.

const (
	backupsMarker = "backup-place"
	// restoredPrefix starts the key of the marker that a restore leaves.
	restoredPrefix = "restored/"
)

// RestoredPrefix starts the key of the marker of each restore of a tree.
func RestoredPrefix(tree block.Layout) string { return restoredPrefix + string(tree) + "/" }

// RestoredMarker is the key that a restore leaves. The nonce is the restored tree's catalog.RestoredFromKey.
func RestoredMarker(tree block.Layout, nonce uint64) string {
	return fmt.Sprintf("%s%016x", RestoredPrefix(tree), nonce)
}

// WantNoBackups refuses a place of backups as the place of a tree.
func WantNoBackups(ctx context.Context, store objstore.Store) error {
	refusal := api.Errorf(api.Code_EXISTS, "", "--store holds backups, which collection would ruin: a tree needs another place, and 'coppice backup restore' fills one")
	_, marked, err := head(ctx, store, backupsMarker)
	if err != nil {
		return err
	}
	if marked {
		return refusal
	}
	for _, prefix := range []string{backupsMarker, listPrefix} {
		for _, err := range patient(store).List(ctx, prefix, "") {
			if err != nil {
				return err
			}
			return refusal
		}
	}
	return nil
}

// claimForBackups marks the destination as a place of backups, unless it has those of another tree.
func (c *Copier) claimForBackups(ctx context.Context, tree block.Layout) error {
	key, err := c.stranger(ctx, block.AllLogs, func(key string) bool { return strings.HasPrefix(key, tree.LogPrefix()) })
	if err != nil {
		return err
	}
	if key != "" {
		return api.Errorf(api.Code_EXISTS, "", "that place belongs to tree %s, and this is tree %s: choose another place", treeOf(key), tree)
	}
	return put(ctx, c.to, backupsMarker, []byte("Backups of a Coppice tree are stored here.\n"))
}

// wantOwnBackups refuses a place whose backups are of the tree that this one was restored from, or of a restored copy of it.
// A prune would count the backups of both, and a restore would take whichever is newest.
func (c *Copier) wantOwnBackups(ctx context.Context, m *Manifest) error {
	all, err := List(ctx, c.to)
	if err != nil && !errors.Is(err, api.Code_CORRUPT) {
		return err
	}
	for _, other := range all {
		if !m.sameTree(other) {
			return api.Errorf(api.Code_EXISTS, "", "that place belongs to tree %s, and this is tree %s: choose another place", other.treeName(), m.treeName())
		}
	}
	return nil
}

// claimForRestore marks the destination as that of one backup, if it is empty but for an earlier try at the same restore.
// Any other commits would be collected by the new cluster, or be taken for its own by a recovery.
// A restore that may move on also takes over from one of another backup of the same tree, which was cut short.
func (c *Copier) claimForRestore(ctx context.Context, m *Manifest, root commitlog.Root) error {
	if err := WantNoBackups(ctx, c.to); err != nil {
		return err
	}
	marker := RestoredMarker(m.Tree, root.Head.Epoch.Nonce)
	ours := c.claimed
	for key := range ours {
		ours[key] = false
	}
	ours[marker] = true
	ours[m.Tree.EpochRecord(root.Epoch.Number)] = true
	for _, key := range stopMarkers(root) {
		ours[key] = true
	}
	err := c.eachNeeded(ctx, m, block.AllLogs, func(it item) { ours[it.Key] = true })
	if err != nil {
		return err
	}
	if err := c.settle(ctx); err != nil {
		return err
	}
	text := c.restoredText(m, root)
	takesOver, err := c.canTakeOver(ctx, m.Tree, text)
	if err != nil {
		return err
	}
	for _, prefix := range []string{restoredPrefix, block.AllLogs} {
		key, err := c.stranger(ctx, prefix, func(key string) bool {
			if !c.hasClaimed(key) && (resumes(root, key) || takesOver && isLeftByRestore(root, key)) {
				ours[key] = !takesOver || resumesFrom(root, key) // Servers may have been given that.
			}
			return c.hasClaimed(key)
		})
		if err != nil {
			return err
		}
		if key != "" {
			return api.Errorf(api.Code_EXISTS, "", "--store is not empty: %s is of a tree, or of the restore of another backup: choose another place", key)
		}
	}
	if _, marked, err := head(ctx, c.to, marker); err != nil || marked && text != restoredPlainly {
		return err // An earlier try may have copied flawed packs, and its marker must go on saying so.
	}
	return put(ctx, c.to, marker, []byte(text))
}

// restoredPlainly is the marker of a restore that no other may take over. Earlier releases wrote only this one.
const restoredPlainly = "A backup of a Coppice tree was restored here.\n"

// restoredText returns what a restore's marker says. It is the same for all that may take over from each other.
// One that may copy a flawed pack is not among those, since that would pass for the next backup's sound one.
func (c *Copier) restoredText(m *Manifest, root commitlog.Root) string {
	if m.Damaged > 0 || c.AcceptLoss {
		return restoredPlainly
	}
	return fmt.Sprintf("%sIt is of era %d, from %016x, %016x.\n", restoredPlainly, root.Epoch.Era(), m.RestoredFrom, m.RestoreID)
}

// canTakeOver reports whether the destination has markers of restores, and all of them say the same as this one's.
func (c *Copier) canTakeOver(ctx context.Context, tree block.Layout, text string) (marked bool, _ error) {
	if !c.movesOn && !c.Begun || text == restoredPlainly {
		return false, nil
	}
	for object, err := range patient(c.to).List(ctx, RestoredPrefix(tree), "") {
		if err != nil {
			return false, err
		}
		said, err := whole(ctx, c.to, object.Key)
		if err != nil || said != nil && string(said) != text {
			return false, err
		}
		marked = marked || said != nil
	}
	return marked, nil
}

// resumes reports whether a key is that of a commit with which a restore from the era of root ends.
func resumes(root commitlog.Root, key string) bool {
	id, isPack := root.Tree.ParsePack(key)
	epoch := commitlog.IDOf(id).Epoch
	return isPack && epoch.StartsEra() && epoch.Era() == root.Epoch.Era()+1
}

// resumesFrom is resumes, for a restore of the very backup that has root.
func resumesFrom(root commitlog.Root, key string) bool {
	pack, _ := root.Tree.ParsePack(key)
	id := commitlog.IDOf(pack)
	return resumes(root, key) && id.Epoch.Nonce == nonceAt(root, id.Number)
}

// isLeftByRestore reports whether a restore from the era of root may have written a marker, or a key of the log.
// Servers that had used the place would have written in a later era.
func isLeftByRestore(root commitlog.Root, key string) bool {
	if id, isPack := root.Tree.ParsePack(key); isPack {
		return commitlog.IDOf(id).Epoch.Era() <= root.Epoch.Era() || resumes(root, key)
	}
	if number, isRecord := root.Tree.ParseEpochRecord(key); isRecord {
		return commitlog.Epoch{Number: number}.Era() <= root.Epoch.Era()
	}
	return strings.HasPrefix(key, RestoredPrefix(root.Tree))
}

func (c *Copier) hasClaimed(key string) bool {
	_, claimed := c.claimed[key]
	return claimed
}

// wantNotTakenOver fails if the restore of another backup has begun since this one did. That will delete this one's commits.
func (c *Copier) wantNotTakenOver(ctx context.Context) error {
	key, err := c.stranger(ctx, restoredPrefix, c.hasClaimed)
	if key != "" {
		return api.Errorf(api.Code_EXISTS, "", "the restore of another backup has taken --store over: let that end, or run it again")
	}
	return err
}

// wantEarlierRunsDead fails if one that this restore has taken over from was only slow, and has ended without seeing its marker.
func (c *Copier) wantEarlierRunsDead(ctx context.Context, root commitlog.Root) error {
	if !retry.Sleep(ctx, c.Settle) {
		return ctx.Err()
	}
	key, err := c.stranger(ctx, block.AllLogs, func(key string) bool {
		return c.hasClaimed(key) || isLeftByRestore(root, key) && !resumes(root, key) // It may have copied more, and then failed.
	})
	if key == "" {
		return err
	}
	refusal := api.Errorf(api.Code_EXISTS, "", "another restore has written %s meanwhile: see whether 'coppice status' shows the tree", key)
	return c.withdraw(ctx, root, refusal)
}

// handOver starts the servers, and then deletes the markers and commits that only the restore of an earlier backup has
// needed. Its packs and chunks are left to the collector. No look at the store can tell that such a run is dead, since it
// may be paused after its own last one. But the servers take only one root, so it is harmless once they have this one's.
func (c *Copier) handOver(ctx context.Context, backedUp commitlog.Root) (commitlog.Root, error) {
	var earlier []string
	for key, needed := range c.claimed {
		if !needed {
			earlier = append(earlier, key)
		}
	}
	if len(earlier) > 0 {
		if err := c.wantEarlierRunsDead(ctx, backedUp); err != nil {
			return commitlog.Root{}, err
		}
	}
	if err := c.wantNotTakenOver(ctx); err != nil {
		return commitlog.Root{}, err
	}
	root, err := c.resume(ctx, backedUp)
	if err != nil {
		return commitlog.Root{}, err
	}
	err = c.Start(ctx, root)
	if errors.Is(err, api.Code_EXISTS) && len(earlier) > 0 {
		return commitlog.Root{}, c.withdraw(ctx, backedUp, err)
	}
	if err != nil {
		return commitlog.Root{}, err
	}
	for batch := range slices.Chunk(earlier, deleteBatch) {
		if err := patient(c.to).Delete(ctx, batch...); err != nil {
			return commitlog.Root{}, fmt.Errorf("the servers have the tree, but what an earlier run has left stays in --store: %w", err)
		}
	}
	return root, nil
}

// withdraw removes the marker of a restore that has lost to another, since it would keep that one's tree from being relocated.
func (c *Copier) withdraw(ctx context.Context, root commitlog.Root, refusal error) error {
	return errors.Join(refusal, patient(c.to).Delete(ctx, RestoredMarker(root.Tree, root.Head.Epoch.Nonce)))
}

// stranger returns a key of the destination that has a prefix and is not ours, or "". One that only lingers does not count.
func (c *Copier) stranger(ctx context.Context, prefix string, ours func(key string) bool) (string, error) {
	for object, err := range patient(c.to).List(ctx, prefix, "") {
		if err != nil {
			return "", err
		}
		if ours(object.Key) {
			continue
		}
		there, err := c.has(ctx, item{Key: object.Key, Size: uint64(object.Size)})
		if err != nil {
			return "", err
		}
		if there {
			return object.Key, nil
		}
	}
	return "", nil
}
