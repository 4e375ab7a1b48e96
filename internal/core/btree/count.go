package btree

// Count returns the sum of Format.Count beneath a child of a checkpointed node, as that node records it.
func (t Tree[V]) Count() uint64 { return t.count }

// MayCount reports whether a child of a node can hold a value whose Format.Count is not 0. Edits keep no sums,
// so that is true of every dirty child. Looking into one needs no block.
func (t Tree[V]) MayCount() bool { return t.Dirty() || t.count != 0 }
