//go:build linux

package mount

import (
	"math"
	"sync/atomic"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/internal/lab/known"
)

// The signal must end the call, and not the client's timeout. It does if no other file is open for writing.
func TestASignalEndsAWaitThatBeganInAnOutageBesideAnOpenFile(t *testing.T) {
	known.Bug(t)
	r := newRig(t)
	var cut atomic.Bool
	m := r.mount(Config{Client: r.impatientClient(&cut)})
	r.replace("/lock", "")
	r.replace("/unrelated", "")
	r.openToRead(m.at("lock"))
	r.open(m.at("unrelated"), 0, "")
	n := m.fs.nodes.child(m.fs.nodes.get(fuse.FUSE_ROOT_ID), "lock")
	in := &fuse.LkIn{InHeader: fuse.InHeader{NodeId: n.id}, Owner: 1, LkFlags: fuse.LK_FLOCK, Lk: fuse.FileLock{End: math.MaxInt64, Typ: unix.F_WRLCK}}
	interrupt := make(chan struct{})
	close(interrupt)
	cut.Store(true)
	defer cut.Store(false)
	if status := m.fs.SetLkw(interrupt, in); status != fuse.EINTR {
		t.Errorf("the wait ended with %v", status)
	}
}
