//go:build linux

package mount

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/coppicefs/coppice/client"
)

func TestResaveKnowsTheEmptyFileThatAMountMadeWhileASaveWasInDoubt(t *testing.T) {
	r := newRig(t)
	var deaf atomic.Bool
	m := r.impatientMount(&deaf)
	r.committed(r.other.Mkdir(t.Context(), "/run", client.MkdirOptions{}))
	r.replace("/other", "")
	_, _, err := m.fs.Client.Mark(t.Context(), "/other", client.MarkOptions{}) // That gives the mount its lease.
	r.ok(err)
	file := r.open(m.at("run/log"), os.O_CREATE|os.O_APPEND, "result")
	r.committed(r.other.SetQuota(t.Context(), "/run", client.Quota{Bytes: 1})) // It refuses every save, but not an empty file.

	deaf.Store(true)
	r.fails(file.Sync(), syscall.ETIMEDOUT)
	_, err = file.WriteString("refused") // It cannot settle the doubt, and lets the timer try again.
	r.fails(err, syscall.ETIMEDOUT)
	deaf.Store(false)
	r.await("the timer has made the file", func() bool {
		m.attend()
		_, err := r.other.Stat(t.Context(), "/run/log")
		return err == nil
	})
	r.fails(file.Close(), syscall.EDQUOT)
	r.awaitReleases(m)

	r.committed(r.other.SetQuota(t.Context(), "/run", client.Quota{}))
	records, _ := filepath.Glob(filepath.Join(m.fs.keptDir(), "*"+client.RecordSuffix))
	if len(records) != 1 {
		t.Fatalf("kept %q", records)
	}
	r.await("the mount has let go of what it kept", func() bool {
		_, err = r.other.Resave(t.Context(), records[0], "")
		return !errors.Is(err, syscall.EWOULDBLOCK)
	})
	r.ok(err)
	r.holds("/run/log", "result")
}
