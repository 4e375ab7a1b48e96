//go:build linux

package mount

import (
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// loseMark ends the lease of n's mark, and waits until its mount knows.
func (r *rig) loseMark(n *node) {
	r.Helper()
	r.endLeases()
	r.await("the mount knows that its mark is lost", n.findable.Load().Lost)
}

// endLeases ends every lease of locks and marks.
func (r *rig) endLeases() {
	r.Helper()
	leases, err := r.other.Leases(r.Context(), &client.LeaseFilter{})
	r.ok(err)
	for _, lease := range leases {
		if lease.GetKind() == api.HeldLease_LOCKS {
			r.committed(r.other.DropLeases(r.Context(), &client.LeaseFilter{Id: lease.GetId()}))
		}
	}
}

func TestTheTimerPutsNoEmptyFileInPlaceOfAFirstSaveThatHasLeftTheHistory(t *testing.T) {
	r := newForgetfulRig(t)
	var deaf atomic.Bool
	m := r.garbledMount(&deaf)
	r.replace("/other", "")
	_, _, err := m.fs.Client.Mark(t.Context(), "/other", client.MarkOptions{}) // That gives the mount its lease.
	r.ok(err)
	file := r.open(m.at("f"), os.O_CREATE|os.O_APPEND, "first")
	n := m.fs.nodes.beingWritten()[0]
	deaf.Store(true)
	r.fails(file.Sync(), syscall.ETIMEDOUT)
	_, err = file.WriteString("refused") // It cannot settle the doubt, and lets the timer try again.
	r.fails(err, syscall.ETIMEDOUT)
	deaf.Store(false)
	version := r.version()
	r.committed(r.other.Move(t.Context(), "/f", "/g", client.MoveOptions{}))
	r.loseMark(n)
	r.await("the save has left the history", func() bool {
		r.replace("/other", "")
		_, err := r.other.At(version).Stat(t.Context(), "/f")
		return errors.Is(err, client.ErrExpired)
	})
	m.attend()
	_, _ = file.WriteString(" second") // These may fail, since nothing tells where the file has gone.
	_ = file.Close()
	r.awaitReleases(m)
	if got, _, err := r.other.ReadFile(t.Context(), "/f"); err == nil && string(got) != "first second" {
		t.Errorf("%q passes for whole", got)
	}
	if info, err := r.other.Stat(t.Context(), "/g"); err != nil || !info.Unfinished || info.Size != uint64(len("first")) {
		t.Error("the moved file has become", info, err)
	}
}

func TestAWriteAtAnOffsetKeepsWhatARewriteInDoubtHadAppended(t *testing.T) {
	r := newQuietRig(t)
	var deaf atomic.Bool
	m := r.garbledMount(&deaf)
	r.replace("/other", "")
	_, _, err := m.fs.Client.Mark(t.Context(), "/other", client.MarkOptions{}) // That gives the mount its lease.
	r.ok(err)
	file := r.open(m.at("f"), os.O_CREATE|os.O_TRUNC, "head")
	appender := r.open(m.at("f"), os.O_APPEND, "line")
	deaf.Store(true)
	r.fails(file.Sync(), syscall.ETIMEDOUT)
	deaf.Store(false)
	n := m.fs.nodes.beingWritten()[0]
	n.mu.Lock()
	err = m.fs.adoptLateEntry(n) // As by a save that then fails.
	n.mu.Unlock()
	r.ok(err)
	_, err = file.WriteAt([]byte("H"), 0)
	r.ok(err)
	r.ok(appender.Close())
	r.ok(file.Close())
	r.awaitReleases(m)
	r.holds("/f", "Headline")
}

// The second save learns that the first was applied, and then fails.
func TestAWriteAtAnOffsetKeepsWhatWasAppendedInDoubtToAFileThatWasFoundEmpty(t *testing.T) {
	r := newQuietRig(t)
	var deaf, refused atomic.Bool
	m := r.tappedMount(&deaf, func(write *api.Write) {
		if refused.Load() {
			write.Ops = api.RefusedOps()
		}
	})
	r.replace("/other", "")
	_, _, err := m.fs.Client.Mark(t.Context(), "/other", client.MarkOptions{}) // That gives the mount its lease.
	r.ok(err)
	r.replace("/f", "")
	file := r.open(m.at("f"), os.O_TRUNC, "")
	appender := r.open(m.at("f"), os.O_APPEND, "line")
	deaf.Store(true)
	r.fails(file.Sync(), syscall.ETIMEDOUT)
	deaf.Store(false)
	refused.Store(true)
	if file.Sync() == nil {
		t.Fatal("the second save was not refused")
	}
	refused.Store(false)
	_, err = file.WriteAt([]byte("L"), 0)
	r.ok(err)
	r.ok(appender.Close())
	r.ok(file.Close())
	r.awaitReleases(m)
	r.holds("/f", "Line")
}

func TestNoEmptyFileStandsInForOneThatWasReplacedWhileItsFirstSaveWasInDoubt(t *testing.T) {
	r := newQuietRig(t)
	m, file := r.syncInDoubt(os.O_CREATE|os.O_APPEND, "result")
	r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	r.committed(r.other.Move(t.Context(), "/f", "/g", client.MoveOptions{}))
	r.ok(file.Close())
	r.awaitReleases(m)
	r.lacks("/f")
	r.trashed("/f", "result")
	r.holds("/g", "another")
}
