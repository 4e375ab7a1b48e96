//go:build linux

package mount

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/internal/base/retry"
)

// A lock shows a file's newest bytes, while a reader that takes none is to keep those that it opened. But handles that
// were opened on one node share the kernel's pages and size, and Linux cannot part them afterwards. So when a lock changes
// bytes that such a bystander could have read, its reads fail from then on, until it takes a lock itself.
//
// The kernel would serve a page that the locker has fetched to anybody. But before read(2) it asks for the file's attributes, and
// names the handle, unless those that it has are fresh. From such a lock on, they never are. It does not ask before a splice or for a mapping.
// So if a bystander is seen to have the file mapped, or to wait in a splice from it, it is the lock that fails. The locker can open the file again, and gets another node.

// readersCache is how long the kernel may read its pages of a file that has not changed, before it asks again.
const readersCache = 100 * time.Millisecond

var errSuperseded = fmt.Errorf("it has changed since it was opened, and another's lock has brought the change in: %w", syscall.ESTALE)

var errExposed = fmt.Errorf("it has changed since it was opened, and another process has the old bytes mapped or is sending them: %w", syscall.ESTALE)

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
	for handle, opener := range t.openersOfBystanders(n) {
		if sameProcess(thread, opener) {
			t.dropBystander(n, handle)
		}
	}
}

func (t *table) openersOfBystanders(n *node) map[uint64]uint32 {
	openers := map[uint64]uint32{}
	t.locked(func() {
		for handle, b := range n.bystanders {
			openers[handle] = b.opener
		}
	})
	return openers
}

func sameProcess(thread, other uint32) bool {
	_, err := os.Stat(fmt.Sprintf("/proc/%d/task/%d", thread, other))
	return err == nil
}

// exposesBystander reports whether a bystander is seen to use n's pages in a way that the mount cannot stop.
// It passes over the locker's own process, whose mapping may be what it takes the lock for.
func (f *fileSystem) exposesBystander(n *node, locker uint32) bool {
	id := f.idOf(n)
	return retry.UnlessStuck(id.timeout, true, func(step func()) bool {
		for _, opener := range f.nodes.openersOfBystanders(n) {
			step()
			if sameProcess(locker, opener) {
				continue
			}
			mappings, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", opener)) // Only what is seen counts.
			if strings.Contains(string(mappings), id.inMaps()) || f.seesCallers && id.splicedBy(opener) {
				return true
			}
		}
		return false
	})
}

// splicedBy reports whether a thread's process waits in a splice or sendfile from the file, as it does while its output is full.
func (id fileID) splicedBy(thread uint32) bool {
	descriptors, err := os.Open(fmt.Sprintf("/proc/%d/fd", thread))
	if err != nil {
		return false
	}
	defer descriptors.Close()
	calls, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/syscall", thread)) // The pattern is valid.
	return slices.ContainsFunc(calls, func(call string) bool {
		registers, _ := os.ReadFile(call) // Only what is seen counts.
		var number, source, second uint64
		_, err := fmt.Sscanf(string(registers), "%d %v %v", &number, &source, &second)
		if err != nil || number != unix.SYS_SPLICE && number != unix.SYS_SENDFILE {
			return false
		}
		if number == unix.SYS_SENDFILE {
			source = second
		}
		file, _, _ := id.concerns(descriptors, strconv.FormatUint(source, 10))
		return file
	})
}

func (t *table) superseded(n *node, handle uint64) (superseded bool) {
	t.locked(func() { superseded = n.bystanders[handle] != nil && n.bystanders[handle].superseded })
	return superseded
}

// supersede runs, under n's mu, before a lock has n catch up with s. The readers of a file that is open for writing here follow its changes in place anyway.
// Locker is the thread that takes the lock through n, or 0 if that is taken through another node.
func (f *fileSystem) supersede(n *node, s sighting, locker uint32) error {
	at := f.nodes.stateOf(n)
	watched := false
	f.nodes.locked(func() { watched = len(n.bystanders) > 0 })
	if !watched || at.writers > 0 && at.gone == nil || at.saved.size == 0 {
		return nil
	}
	if at.gone == nil && (at.sameContent(s) || s.changed <= at.body.seen) {
		return nil
	}
	if at.gone == nil {
		intact, _ := f.leftIntact(at.body, at.saved.size, s.changed) // In doubt, they are not.
		if intact {
			return nil
		}
	}
	if locker != 0 && f.exposesBystander(n, locker) {
		return errExposed
	}
	f.nodes.locked(func() {
		for _, b := range n.bystanders {
			b.superseded = true
		}
	})
	return nil
}
