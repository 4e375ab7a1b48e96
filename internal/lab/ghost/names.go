//go:build linux

package ghost

import (
	"slices"
	"strconv"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// youngNames bounds what a ghost remembers to twice as many names. Linux keeps far more, at a cost in memory that
// thousands of mounts in one process cannot bear.
const youngNames = 256

// firstThread is higher than the number of any real thread.
const firstThread = 1 << 23

// inode is a node that the mount has given out.
type inode struct {
	number  uint64
	lock    sync.RWMutex // A lookup of an unknown name in a directory shares it, and a change takes it.
	lookups uint64       // These are forgotten with its last use.
	uses    int          // Each call that has met it is one, and so is each name.
}

type name struct {
	dir  uint64
	leaf string
}

// names is the kernel's cache. A name in it saves no request, since the mount gives it no time. But it keeps its node
// from being forgotten, and is looked up twice if it has changed.
type names struct {
	root   inode
	forget func(node, lookups uint64)

	mu         sync.Mutex
	inodes     map[uint64]*inode
	young, old map[name]*inode
	threads    []uint64 // Each has the number of the call that it is in, or 0.
	calls      uint64
}

func (ns *names) start(forget func(node, lookups uint64)) {
	ns.root.number, ns.forget = fuse.FUSE_ROOT_ID, forget
	ns.inodes, ns.young = map[uint64]*inode{}, map[name]*inode{}
}

// begin returns a thread for a call.
func (ns *names) begin() uint32 {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	i := slices.Index(ns.threads, 0)
	if i < 0 {
		i = len(ns.threads)
		ns.threads = append(ns.threads, 0)
	}
	ns.calls++
	ns.threads[i] = ns.calls
	return firstThread + uint32(i)
}

// systemCall is /proc/TID/syscall.
func (ns *names) systemCall(thread uint32) string {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	return strconv.FormatUint(ns.threads[thread-firstThread], 10)
}

// end takes back a call's thread, and its uses of inodes.
func (ns *names) end(thread uint32, used []*inode) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	ns.threads[thread-firstThread] = 0
	for _, n := range used {
		ns.release(n)
	}
	if len(ns.young) < youngNames {
		return
	}
	for _, n := range ns.old {
		ns.release(n)
	}
	ns.old, ns.young = ns.young, map[name]*inode{}
}

func (ns *names) release(n *inode) {
	n.uses--
	if n.uses == 0 {
		delete(ns.inodes, n.number)
		ns.forget(n.number, n.lookups)
	}
}

// known returns the number of the node that a name had, or 0.
func (ns *names) known(at name) uint64 {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if n := ns.find(at); n != nil {
		return n.number
	}
	return 0
}

func (ns *names) find(at name) *inode {
	if n := ns.young[at]; n != nil {
		return n
	}
	return ns.old[at]
}

// given notes a node that the mount has answered with, as in use by the call.
func (ns *names) given(at name, number uint64) *inode {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	n := ns.inodes[number]
	if n == nil {
		n = &inode{number: number}
		ns.inodes[number] = n
	}
	n.lookups++
	n.uses++
	ns.link(at, n)
	return n
}

func (ns *names) link(at name, n *inode) {
	if ns.young[at] == n {
		return
	}
	n.uses++
	ns.unlink(at)
	ns.young[at] = n
}

func (ns *names) unlink(at name) {
	if n := ns.find(at); n != nil {
		delete(ns.young, at)
		delete(ns.old, at)
		ns.release(n)
	}
}

func (ns *names) drop(at name) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	ns.unlink(at)
}

func (ns *names) move(n *inode, from, to name) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	ns.unlink(from)
	ns.link(to, n)
}
