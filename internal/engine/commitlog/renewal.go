package commitlog

// The catalog says where compaction has moved blocks, so its own packs cannot be compacted. They are freed by age instead: a pass goes
// through the catalog in key order, and each checkpoint writes the next stretch again. When a pass ends, no pack from before its start is needed.
//
// A checkpoint renews about as much as it had to write anyway. So its work follows the changes and not the catalog's size, and the
// packs that the newest checkpoint keeps come to a few times that size.
//
// A quiet catalog would so take very long. An audit that waits for old packs to go therefore asks for one pass in larger steps.

import (
	"context"
	"time"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/catalog"
)

// minRenewal is the fewest leaves that a checkpoint renews.
var minRenewal = 16

const (
	// hurriedRenewal is how many more leaves a checkpoint renews while an audit waits for the pass.
	hurriedRenewal = 4096
	// leafBytes is about what a leaf of the catalog takes in a pack.
	leafBytes = 2 << 10
	// renewalTimeout is how long a checkpoint waits, in all, for blocks to renew. The next goes on from there.
	renewalTimeout = 2 * time.Second
)

// CatalogRenewal is how far the renewal of the catalog has come.
type CatalogRenewal struct {
	Since uint64        // This is the start of the last pass that ended. No node of the catalog is in an older pack.
	Pass  btree.Renewal // Its Start is 0 if no pass is under way.
}

// checkpointCatalog writes the catalog of s and the reply cache, and fills in those fields of cp.
func (p *Packer) checkpointCatalog(ctx context.Context, s *State, replies *ReplySnapshot, cp *Checkpoint) error {
	w := p.newWriter(block.Catalog)
	var replyBytes int
	cp.ReplyCache, replyBytes = replies.write(w)

	cp.Renewal = s.Checkpoint.Renewal
	if s.Base != s.Checkpoint.Number {
		cp.Renewal = CatalogRenewal{Since: s.CatalogSince} // The nodes of s are not those that the last checkpoint renewed.
	}
	if cp.Renewal.Pass.Start == 0 {
		cp.Renewal.Pass.Start = cp.Number
	}
	ctx, cancel := context.WithTimeout(ctx, renewalTimeout)
	defer cancel()
	tree := s.Catalog
	current := catalog.Open(p.blockStore.Scan(ctx, renewalTimeout), tree)
	budget := max(minRenewal, tree.DirtyNodes()+replyBytes/leafBytes)
	asked, _ := catalog.Settings.Get(current, catalog.RenewBeforeKey) // If the row is late, this step is an ordinary one.
	if before := asked.Value.GetValue(); cp.Renewal.Since < before && before <= cp.Number {
		budget += hurriedRenewal
		if cp.Renewal.Pass.Start < before { // The end of that pass would not be enough.
			cp.Renewal.Pass = btree.Renewal{Start: cp.Number}
		}
	}
	editor := btree.NewEditor(current.Reader)
	done := editor.Renew(&tree, &cp.Renewal.Pass, budget)
	if done {
		cp.Renewal = CatalogRenewal{Since: cp.Renewal.Pass.Start}
	}

	rows := btree.Checkpointer[catalog.Row]{
		Reader: editor.Reader, // It reads only to merge a small node with its neighbour, and does without one that is late.
		Writer: w,
		Append: func(b []byte, row catalog.Row) ([]byte, error) { return row.Append(b, p.Append) },
	}
	tree, err := rows.Checkpoint(tree)
	if err != nil {
		return err
	}
	cp.Catalog = tree.Ref()
	cp.CatalogSince = cp.Renewal.Since
	for _, segment := range replies.index.segments {
		cp.CatalogSince = min(cp.CatalogSince, segment.ref.Pack.Number)
	}
	return nil
}
