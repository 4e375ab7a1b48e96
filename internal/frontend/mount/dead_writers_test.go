//go:build linux

package mount

import (
	"errors"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// editBesideAWriter begins to edit a file that another client has marked.
func (r *rig) editBesideAWriter(m mounted) (*os.File, *client.Mark) {
	r.Helper()
	r.replace("/f", "half a li")
	mark, _, err := r.other.Mark(r.Context(), "/f", client.MarkOptions{})
	r.ok(err)
	return r.open(m.at("f"), 0, "H"), mark
}

func (r *rig) winsOverAReplacement(m mounted, file *os.File) {
	r.Helper()
	r.committed(r.other.Put(r.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	r.ok(file.Close())
	r.awaitReleases(m)
}

func (m mounted) keepTrack() { m.fs.keepTrack(m.fs.nodes.beingWritten()[0]) }

func TestAnEditThatWinsIsNotWholeIfAWriterWasSeenToDieAfterItsOpen(t *testing.T) {
	r := newQuietRig(t)
	m := r.mount(Config{})
	file, mark := r.editBesideAWriter(m)
	r.ok(file.Sync())
	mark.Abandon(t.Context())
	m.keepTrack()
	r.more(file, "A")
	r.winsOverAReplacement(m, file)
	r.holdsUnfinished("/f", "HAlf a li")
}

func TestAnEditThatWinsIsNotWholeIfAWriterDiesUnseen(t *testing.T) {
	known.Bug(t)
	r := newQuietRig(t)
	m := r.mount(Config{})
	file, mark := r.editBesideAWriter(m)
	mark.Abandon(t.Context())
	r.winsOverAReplacement(m, file)
	r.holdsUnfinished("/f", "Half a li")
}

func TestAnEditThatWinsIsWholeIfTheDeadWritersFileHasBeenFinished(t *testing.T) {
	r := newQuietRig(t)
	m := r.mount(Config{})
	r.leaveUnfinished("/f", "all of it")
	file := r.open(m.at("f"), 0, "A")
	r.committed(r.other.DeclareWhole(t.Context(), "/f"))
	m.keepTrack()
	r.winsOverAReplacement(m, file)
	r.holds("/f", "All of it")
}

// The file is too deep for a claim, so it counts the mount as it would a dead writer.
func TestAMountDoesNotTakeItselfForADeadWriter(t *testing.T) {
	r := newQuietRig(t)
	dir := strings.Repeat("/d", api.MaxClaimDepth)
	r.replace(dir+"/f", "all ")
	m := r.mount(Config{Root: dir})
	file := r.open(m.at("f"), os.O_APPEND, "of it")
	r.ok(file.Sync())
	m.keepTrack()
	r.committed(r.other.Remove(t.Context(), dir+"/f", client.RemoveOptions{}))
	r.fails(file.Close(), syscall.ESTALE)
	r.trashed(dir+"/f", "all of it")
}

// The file is too deep for claims, so the other writer counts as dead until it has finished.
func TestAFileIsWholeInTheTrashIfAWriterWithNoClaimHasFinished(t *testing.T) {
	r := newQuietRig(t)
	dir := strings.Repeat("/d", api.MaxClaimDepth)
	r.replace(dir+"/f", "all ")
	m := r.mount(Config{Root: dir})
	file := r.open(m.at("f"), os.O_APPEND, "of it")
	r.ok(file.Sync())
	mark := r.other.NewMark()
	r.committed(r.other.Begin().Mark(mark, dir+"/f", false).Commit(t.Context()))
	m.keepTrack()
	r.committed(r.other.Begin().Finish(mark, dir+"/f", false).Commit(t.Context()))
	m.keepTrack()
	r.committed(r.other.Remove(t.Context(), dir+"/f", client.RemoveOptions{}))
	r.fails(file.Close(), syscall.ESTALE)
	r.trashed(dir+"/f", "all of it")
}

func TestADeadWriterIsNotForgottenBesideAMountThatHasNoClaim(t *testing.T) {
	r := newQuietRig(t)
	dir := strings.Repeat("/d", api.MaxClaimDepth)
	r.replace(dir+"/f", "half a li")
	r.committed(r.other.Begin().Mark(r.other.NewMark(), dir+"/f", false).Commit(t.Context()))
	m := r.mount(Config{Root: dir})
	file := r.open(m.at("f"), 0, "H")
	m.keepTrack()
	r.ok(file.Sync())
	m.keepTrack()
	r.more(file, "A")
	r.committed(r.other.Put(t.Context(), dir+"/f", []byte("another"), client.PutOptions{Replace: true}))
	r.ok(file.Close())
	r.awaitReleases(m)
	r.holdsUnfinished(dir+"/f", "HAlf a li")
}

func TestAnSDKEditThatReplacesIsNotWholeIfALiveWriterHidADeadOne(t *testing.T) {
	r := newRig(t)
	r.leaveUnfinished("/f", "half a li")
	_, _, err := r.other.Mark(t.Context(), "/f", client.MarkOptions{})
	r.ok(err)
	w, err := r.other.OpenWriter(t.Context(), "/f", client.WriterOptions{})
	r.ok(err)
	defer w.Close()
	_, err = w.WriteAt([]byte("H"), 0)
	r.ok(err)
	_, err = w.SaveTo(r.other.Begin(), "/copy", client.SaveOptions{Replace: true})
	r.ok(err)
	r.holdsUnfinished("/copy", "Half a li")
}

func TestACopyOfAFileThatHasLeftTheTreeIsWholeOnlyIfItWasFinishedAsItIsShown(t *testing.T) {
	for name, c := range map[string]struct {
		before func(r *rig)
		whole  bool
	}{
		"unfinished": {before: func(*rig) {}},
		"finished":   {before: func(r *rig) { r.committed(r.other.DeclareWhole(r.Context(), "/f")) }, whole: true},
		"finished with more": {before: func(r *rig) {
			more := &api.Edit{Append: true, Content: &api.Edit_Data{Data: []byte("more")}}
			r.committed(r.other.Begin().Patch(&api.Patch{Path: "/f", Edits: []*api.Edit{more}}).Commit(r.Context()))
			r.committed(r.other.DeclareWhole(r.Context(), "/f"))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newQuietRig(t)
			m := r.mount(Config{})
			r.leaveUnfinished("/f", "some")
			source, target := r.openToRead(m.at("f")), r.open(m.at("copy"), os.O_CREATE, "")
			c.before(r)
			r.moves("/f", "/moved")
			r.replace("/moved", "same")
			_, err := io.Copy(target, source)
			r.ok(errors.Join(err, target.Close()))
			if c.whole {
				r.holds("/copy", "some")
			} else {
				r.holdsUnfinished("/copy", "some")
			}
		})
	}
}
