package catalog

import "github.com/coppicefs/coppice/internal/core/block"

// CopiesFromKey is the setting for the number from which every commit and pack was written with all its
// block.Layout.Copies, and every pack of nodes with a checksum. A tree may be older than that.
const CopiesFromKey = "copies-from"

// OldCopiedKey is the setting that says that the older objects have been given their second copies too.
const OldCopiedKey = "copies-of-old"

// PredatesCopies reports whether a pack may have been written once, and without a checksum.
func (b Catalog) PredatesCopies(id block.PackID) (bool, error) {
	const firstCommit = 2
	from, err := Settings.Get(b, CopiesFromKey)
	return from.Value == nil || max(id.Number, firstCommit) < from.Value.GetValue(), err
}

// MayBeSingle reports whether a pack may never have had a second copy.
func (b Catalog) MayBeSingle(id block.PackID) (bool, error) {
	old, err := b.PredatesCopies(id)
	if err != nil || !old {
		return false, err
	}
	copied, err := Settings.Has(b, OldCopiedKey)
	return !copied && err == nil, err
}
