//go:build linux

package mount

import (
	"errors"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
)

// The kernel keeps an inode until its memory runs short, and each is a node of over 1 KiB here. A mount through which
// a thousand files are made a second would grow by gigabytes an hour. So it asks the kernel to drop those that nobody
// has used for a while. The kernel keeps any that are in use.

const (
	// maxAging is how many nodes are left alone.
	maxAging = 1 << 15
	// A kernel before Linux 6.18 can only drop all that are unused, with their pages. That waits for this many more.
	maxUnpruned = 1 << 17
	pruneEvery  = 500 * time.Millisecond
)

// age is where a node is in the table's queue of those that may be pruned.
type age int8

const (
	unqueued age = iota
	unused       // It has not been looked up since it joined the queue.
	used         // It has, so it will go round again.
)

// countLookup counts n as given to the kernel once more.
func (t *table) countLookup(n *node) {
	n.lookups++
	if n.age != unqueued {
		n.age = used
		return
	}
	t.enqueue(n)
}

func (t *table) enqueue(n *node) {
	n.age = unused
	t.aging = append(t.aging, n.number)
}

// takeOldest shortens the queue to maxAging, and returns the nodes to prune. The pages of large files are worth keeping.
func (t *table) takeOldest() (numbers []uint64) {
	for range max(len(t.aging)-maxAging, 0) {
		n := t.nodes[t.aging[0]]
		t.aging = t.aging[1:]
		switch {
		case n == nil:
		case n.age == used || len(n.handles) > 0:
			t.enqueue(n)
		case n.paged && n.attrs.size > api.MaxInline:
			n.age = unqueued
		default:
			n.age = unqueued
			numbers = append(numbers, n.number)
		}
	}
	return numbers
}

// prune runs until the mount with that device number ends.
func (f *fileNames) prune(device uint64) {
	unpruned := 0
	for retry.Sleep(f.ctx, pruneEvery) {
		var numbers []uint64
		f.table.locked(func() { numbers = f.table.takeOldest() })
		if len(numbers) == 0 || f.at != nil { // The kernel uses a pinned mount's nodes without telling.
			continue
		}
		if errors.Is(f.kernel().Prune(numbers), syscall.EINVAL) {
			unpruned += len(numbers)
		}
		if unpruned > maxUnpruned {
			unpruned = 0
			_ = f.kernel().PruneAll(device) // Without the right to do that, it is left to the kernel.
		}
	}
}
