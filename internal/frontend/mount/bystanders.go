//go:build linux

package mount

import (
	"fmt"
	"os"
	"syscall"
	"time"
)

// A lock shows a file's newest bytes, while a reader that takes none is to keep those that it opened. But handles that
// were opened on one node share the kernel's pages and size, and Linux cannot part them afterwards. So when a lock changes
// bytes that such a bystander could have read, its reads fail from then on, until it takes a lock itself.
//
// The kernel would serve a page that the locker has fetched to anybody. But before read(2) it asks for the file's attributes, and
// names the handle, unless those that it has are fresh. From such a lock on, they never are. It does not ask before a splice or for a mapping.

// readersCache is how long the kernel may read its pages of a file that has not changed, before it asks again.
const readersCache = 100 * time.Millisecond

var errSuperseded = fmt.Errorf("it has changed since it was opened, and another's lock has brought the change in: %w", syscall.ESTALE)

// bystander is a handle that only reads, and has never been under a lock. It is under the table's lock.
type bystander struct {
	opener     uint32
	superseded bool
}

func (t *table) addBystander(n *node, handle uint64, thread uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if n.bystanders == nil {
		n.bystanders = map[uint64]*bystander{}
	}
	n.bystanders[handle] = &bystander{opener: thread}
}

func (t *table) dropBystander(n *node, handle uint64) {
	t.locked(func() { delete(n.bystanders, handle) })
}

// dropBystandersOf is for a lock that belongs to a thread's whole process, and so covers all of its handles.
func (t *table) dropBystandersOf(n *node, thread uint32) {
	openers := map[uint64]uint32{}
	t.locked(func() {
		for handle, b := range n.bystanders {
			openers[handle] = b.opener
		}
	})
	for handle, opener := range openers {
		if _, err := os.Stat(fmt.Sprintf("/proc/%d/task/%d", thread, opener)); err == nil {
			t.dropBystander(n, handle)
		}
	}
}

func (t *table) superseded(n *node, handle uint64) (superseded bool) {
	t.locked(func() { superseded = n.bystanders[handle] != nil && n.bystanders[handle].superseded })
	return superseded
}

// supersede runs, under n's mu, before a lock has n catch up with s. The readers of a file that is open for writing here follow its changes in place anyway.
func (f *fileSystem) supersede(n *node, s sighting) {
	at := f.nodes.stateOf(n)
	watched := false
	f.nodes.locked(func() { watched = len(n.bystanders) > 0 })
	if !watched || at.writers > 0 && at.gone == nil || at.saved.size == 0 {
		return
	}
	if at.gone == nil && (at.sameContent(s) || s.changed <= at.body.seen) {
		return
	}
	if at.gone == nil {
		intact, _ := f.leftIntact(at.body, at.saved.size, s.changed) // In doubt, they are not.
		if intact {
			return
		}
	}
	f.nodes.locked(func() {
		for _, b := range n.bystanders {
			b.superseded = true
		}
	})
}
