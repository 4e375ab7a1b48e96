//go:build linux

package mount

// A write bypasses the kernel's pages, and the mount has those dropped before it answers. But a mapping may have changed
// such a page meanwhile. Dropping it then writes it back whole, with the old bytes where the write has put new ones:
//
//	mapping   fault, READ ── store ─────────────────── write-back
//	write                     WRITE is applied ── drop the page ────── answer
//	                          |─────── its bytes are missed ────────|
//
// So a write-back leaves out the bytes that its pages have missed. A store to those very bytes is concurrent with the
// write, and counts as the earlier. That takes one record for each write under way, and no copy of a page.
// See journal/writes-beside-mappings.md for why pages are not compared with copies.

import (
	"slices"

	"github.com/coppicefs/coppice/internal/base/byteset"
)

// bypass is a write under way that a node's pages may lack. It is under the table's mutex.
type bypass struct {
	written  byteset.Set
	missed   byteset.Set // This is what was written, less the pages that the kernel has read since.
	dropping bool
}

func rangeOf(offset int64, length int) byteset.Set {
	return byteset.Between(uint64(offset), uint64(offset)+uint64(length))
}

// mayHaveDirtyPages runs under the table's mutex.
func (n *node) mayHaveDirtyPages() bool {
	return n.paged && n.has(func(h *handle) bool { return h.file != nil && mayRead(h.flags) })
}

// noteBypass follows a write through h, and must be followed by dropPages. It runs under the file's mu.
func (f *fileCalls) noteBypass(h *handle, offset int64, length int) {
	f.table.locked(func() {
		for n := range h.file.nodes {
			if n.mayHaveDirtyPages() && (n != h.node || !h.writing.isIntact()) {
				written := rangeOf(offset, length)
				n.bypasses = append(n.bypasses, &bypass{written: written, missed: written})
			}
		}
	})
}

// notePages says that the kernel is being given pages of n, with all that has been written to them.
func (f *fileCalls) notePages(n *node, offset int64, length int) {
	f.table.locked(func() {
		n.fetched.addRange(offset, length)
		for _, b := range n.bypasses {
			b.missed = b.missed.Without(rangeOf(offset, length))
		}
	})
}

// upToDate returns the part of a write-back in which n's pages have missed no write.
func (f *fileCalls) upToDate(n *node, offset int64, length int) byteset.Set {
	part := rangeOf(offset, length)
	f.table.locked(func() {
		for _, b := range n.bypasses {
			part = part.Without(b.missed)
		}
	})
	return part
}

// dropBypassed has the kernel drop n's pages in the range of a write, and then forgets that they have missed it.
func (f *fileCalls) dropBypassed(h *handle, n *node, offset int64, length int) {
	var own *bypass
	f.table.locked(func() {
		isOwn := func(b *bypass) bool { return !b.dropping && slices.Equal(b.written, rangeOf(offset, length)) }
		if i := slices.IndexFunc(n.bypasses, isOwn); i >= 0 {
			own = n.bypasses[i]
			own.dropping = true
		}
	})
	later := f.dropForWrite(h, n, offset, length)
	switch {
	case own == nil:
	case later == nil:
		f.endBypass(n, own)
	default: // The page that the write has locked must be read before any store to it, so no such store is left out.
		go func() {
			<-later
			f.endBypass(n, own)
		}()
	}
}

// endBypass follows the drop of the pages that may have missed a write.
func (f *fileCalls) endBypass(n *node, own *bypass) {
	// A kernel that writes back from copies drops a page whose copy is still on its way.
	_ = f.kernel().AwaitWriteBacks(f.ctx, n.number) // It fails only once the mount has ended.
	f.table.locked(func() {
		n.bypasses = slices.DeleteFunc(n.bypasses, func(b *bypass) bool { return b == own })
	})
}
