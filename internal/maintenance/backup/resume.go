package backup

import (
	"context"
	"time"

	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
	"github.com/coppicefs/coppice/internal/storage/stored"
)

// resume stores the backup's own commit under a number that the tree cannot have used since, and returns its root.
func (c *Copier) resume(ctx context.Context, backedUp commitlog.Root) (commitlog.Root, error) {
	var closing *commitlog.Commit
	_, err := stored.Reader{Store: patient(c.from)}.Read(ctx, stored.Object{
		Keys: backedUp.Tree.Copies(backedUp.Head.Pack()),
		Check: func(pack []byte) (err error) {
			closing, err = commitlog.OpenCommit(backedUp.Head, pack)
			return err
		},
	})
	if err != nil {
		return commitlog.Root{}, err
	}
	number := commitlog.NumberAfterGap(closing.Number, time.Now())
	first := commitlog.Resume(closing.Parent, number, backedUp.Epoch.Era()+1, nonceAt(backedUp, number))
	first.TimeMs, first.Checkpoint = closing.TimeMs, closing.Checkpoint
	for _, row := range closing.Rows {
		if row.Key != commitlog.EpochRow(closing).Key {
			first.Rows = append(first.Rows, row)
		}
	}
	first.Rows = append(first.Rows, access.SuspendAll(number), catalog.RestoreIDRow(commitlog.Nonce()|1))
	first.Rows = append(first.Rows, catalog.UndoneUntilRow(number, time.Now().UnixMilli()))
	canonical := first.Seal(0)
	err = blockstore.PutCopies(ctx, patient(c.to), backedUp.Tree, first.Pack(),
		commitlog.PackCommit(first.Hash, canonical))
	return commitlog.Root{Tree: backedUp.Tree, Epoch: first.Epoch, Head: first.ID}, err
}

// nonceAt returns the nonce of the epoch in which a restore goes on.
// It differs for each try, and shows which backup that was of.
func nonceAt(backedUp commitlog.Root, number uint64) uint64 {
	return backedUp.Head.Epoch.Nonce ^ number
}

// RestoresTo reports whether a root is one that a restore of this backup makes.
func (m *Manifest) RestoresTo(root commitlog.Root) bool {
	backedUp, err := commitlog.DecodeRoot(m.Root)
	return err == nil && backedUp.Tree == root.Tree && root.Head.Epoch.Nonce == nonceAt(backedUp, root.Head.Number)
}
