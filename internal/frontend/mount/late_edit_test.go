//go:build linux

package mount

import (
	"os"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/coppicefs/coppice/client"
)

func TestAWriteAfterAFirstSaveInDoubtStillClearsSetuid(t *testing.T) {
	r := newQuietRig(t)
	var deaf atomic.Bool
	m := r.garbledMount(&deaf)
	r.replace("/other", "")
	_, _, err := m.fs.Client.Mark(t.Context(), "/other", client.MarkOptions{}) // That gives the mount its lease.
	r.ok(err)
	file, err := os.OpenFile(m.at("f"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, os.ModeSetuid|0o700)
	r.ok(err)
	defer file.Close()
	_, err = file.WriteString("program")
	r.ok(err)
	deaf.Store(true)
	r.fails(file.Sync(), syscall.ETIMEDOUT)
	deaf.Store(false)
	r.awaitMarked("/f", "program")
	n := m.fs.nodes.beingWritten()[0]
	n.mu.Lock()
	m.fs.nodes.edit(n, func(e *edits) { e.unprivileged = true }) // As by a write of anyone but root.
	n.mu.Unlock()
	r.ok(file.Close())
	r.awaitReleases(m)
	if info, err := r.other.Stat(t.Context(), "/f"); err != nil || info.GetMode()&permissions != 0o700 {
		t.Errorf("the mode is %o: %v", info.GetMode(), err)
	}
}
