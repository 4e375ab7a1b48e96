//go:build linux

package mount

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/sdk/write"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestAnExtendedAttributeIsRemovedAfterAFirstSaveInDoubt(t *testing.T) {
	for name, flags := range map[string]int{"written": 0, "appended": os.O_APPEND} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			var deaf atomic.Bool
			m, other := r.garbledMount(&deaf), r.mount(Config{})
			file := r.open(m.at("f"), os.O_CREATE|flags, "one")
			r.ok(unix.Fsetxattr(int(file.Fd()), "user.draft", []byte("1"), 0))
			deaf.Store(true)
			r.fails(file.Sync(), syscall.ETIMEDOUT)
			deaf.Store(false)
			r.ok(unix.Fremovexattr(int(file.Fd()), "user.draft"))
			r.ok(file.Close())
			r.holds("/f", "one")
			_, err := unix.Getxattr(other.at("f"), "user.draft", nil)
			r.fails(err, syscall.ENODATA)
		})
	}
}

func TestAFileIsUnlinkedAfterItsFirstSaveInDoubt(t *testing.T) {
	r := newRig(t)
	var deaf atomic.Bool
	m := r.garbledMount(&deaf)
	file := r.open(m.at("f"), os.O_CREATE, "text")
	deaf.Store(true)
	r.fails(file.Sync(), syscall.ETIMEDOUT)
	deaf.Store(false)
	r.ok(os.Remove(m.at("f")))
	r.lacks("/f")
}

func TestASaveThatIsInvalidForAnotherReasonKeepsTheExtendedAttributes(t *testing.T) {
	r := newRig(t)
	resize := func(size uint64) {
		edit := &api.Edit{Content: &api.Edit_Size{Size: size}}
		r.committed(r.other.Begin().Patch(&api.Patch{Path: "/log", Create: true, Edits: []*api.Edit{edit}}).Commit(t.Context()))
	}
	file := r.open(r.mount(Config{}).at("log"), os.O_CREATE|os.O_APPEND, "line")
	r.ok(unix.Fsetxattr(int(file.Fd()), "user.mine", []byte("1"), 0))
	resize(api.MaxFile)
	r.fails(file.Sync(), syscall.EINVAL)
	resize(0)
	r.ok(file.Close())
	r.hasXattrs(r.mount(Config{}).at("log"), "user.mine", "1")
}

// tappedStream shows each write to tap, which may change it, before it is sent.
type tappedStream struct {
	grpc.ClientStream
	tap func(*api.Write)
}

func (s tappedStream) SendMsg(m any) error {
	sent, isFrame := m.(*api.Requests)
	if !isFrame {
		return s.ClientStream.SendMsg(m)
	}
	encoded, _ := proto.Marshal(sent) // The SDK hands over its requests already encoded.
	frame := new(api.Requests)
	_ = proto.Unmarshal(encoded, frame)
	for _, request := range frame.GetRequests() {
		if write := request.GetWrite(); write != nil {
			s.tap(write)
		}
	}
	return s.ClientStream.SendMsg(frame)
}

// lose has a write change nothing. One with a ticket also gets another identity, since its repeat would otherwise
// be told of that refusal, which a write that was lost on the way does not leave.
func lose(write *api.Write) {
	write.Ops = api.RefusedOps()
	if write.Sequence == 1 {
		write.Client[0]++
	}
}

// tappedMount is a garbledMount whose writes pass through tap.
func (r *rig) tappedMount(deaf *atomic.Bool, tap func(*api.Write)) mounted {
	config := r.cluster.Config("")
	config.DialOptions = append(config.DialOptions, grpc.WithStreamInterceptor(func(
		ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, o ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		stream, err := open(ctx, desc, conn, method, o...)
		return garbledStream{tappedStream{stream, tap}, deaf}, err
	}))
	c, err := client.Dial(r.Context(), config)
	r.ok(err)
	r.Cleanup(func() { c.Close() })
	_, err = c.Internal().Conn.JoinLease(r.Context()) // So its first commit in doubt is that of a file.
	r.ok(err)
	return r.mount(Config{Client: c})
}

func TestAWriteAfterAFirstSaveInDoubtStillClearsSetuid(t *testing.T) {
	r := newRig(t)
	var deaf atomic.Bool
	m := r.garbledMount(&deaf)
	file, err := os.OpenFile(m.at("f"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, os.ModeSetuid|0o700)
	r.ok(err)
	defer file.Close()
	_, err = file.WriteString("program")
	r.ok(err)
	deaf.Store(true)
	r.fails(file.Sync(), syscall.ETIMEDOUT)
	deaf.Store(false)
	r.awaitWriter("/f", "program")
	resume := m.stall()
	m.fs.files.modified(m.onlyFile(), true) // As by a write of anyone but root.
	resume()
	r.ok(file.Close())
	r.awaitReleases(m)
	if info, err := r.other.Stat(t.Context(), "/f"); err != nil || info.GetMode()&permissions != 0o700 {
		t.Errorf("the mode is %o: %v", info.GetMode(), err)
	}
}

func TestTheTimerPutsNoEmptyFileInPlaceOfAFirstSaveThatHasLeftTheHistory(t *testing.T) {
	r := newForgetfulRig(t)
	var deaf atomic.Bool
	m := r.garbledMount(&deaf)
	file := r.open(m.at("f"), os.O_CREATE|os.O_APPEND, "first")
	deaf.Store(true)
	r.fails(file.Sync(), syscall.ETIMEDOUT)
	_, err := file.WriteString("refused") // It cannot settle the doubt, and lets the timer try again.
	r.fails(err, syscall.ETIMEDOUT)
	deaf.Store(false)
	version := r.version()
	r.committed(r.other.Move(t.Context(), "/f", "/g", client.MoveOptions{}))
	r.endLeases()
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
	if info, err := r.other.Stat(t.Context(), "/g"); err != nil || (!info.Unfinished && info.Size != uint64(len("first second"))) {
		t.Error("the moved file has become", info, err)
	}
}

func TestAWriteAtAnOffsetKeepsWhatARewriteInDoubtHadAppended(t *testing.T) {
	r := newRig(t)
	var deaf atomic.Bool
	m := r.garbledMount(&deaf)
	file := r.open(m.at("f"), os.O_CREATE|os.O_TRUNC, "head")
	appender := r.open(m.at("f"), os.O_APPEND, "line")
	deaf.Store(true)
	r.fails(file.Sync(), syscall.ETIMEDOUT)
	deaf.Store(false)
	_, err := file.WriteAt([]byte("H"), 0)
	r.ok(err)
	r.ok(appender.Close())
	r.ok(file.Close())
	r.awaitReleases(m)
	r.holds("/f", "Headline")
}

// The second save learns that the first was applied, and then fails.
func TestAWriteAtAnOffsetKeepsWhatWasAppendedInDoubtToAFileThatWasFoundEmpty(t *testing.T) {
	r := newRig(t)
	var deaf, refused atomic.Bool
	m := r.tappedMount(&deaf, func(write *api.Write) {
		if refused.Load() {
			write.Ops = api.RefusedOps()
		}
	})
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
	_, err := file.WriteAt([]byte("L"), 0)
	r.ok(err)
	r.ok(appender.Close())
	r.ok(file.Close())
	r.awaitReleases(m)
	r.holds("/f", "Line")
}

func TestNoEmptyFileStandsInForOneThatWasReplacedWhileItsFirstSaveWasInDoubt(t *testing.T) {
	r := newRig(t)
	m, file := r.syncInDoubt(os.O_CREATE|os.O_APPEND, "result")
	r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	r.committed(r.other.Move(t.Context(), "/f", "/g", client.MoveOptions{}))
	r.ok(file.Close())
	r.awaitReleases(m)
	r.lacks("/f")
	r.trashed("/f", "result")
	r.holds("/g", "another")
}

// garbledStream takes the outcomes out of the answers to writes while deaf is set.
type garbledStream struct {
	grpc.ClientStream
	deaf *atomic.Bool
}

func (s garbledStream) RecvMsg(m any) error {
	err := s.ClientStream.RecvMsg(m)
	frame, _ := m.(*api.Responses)
	for _, response := range frame.GetResponses() {
		if response.GetOutcome() != nil && s.deaf.Load() {
			response.Response = nil
		}
	}
	return err
}

// appendInDoubt leaves "one two" in /f, which is open. The save of the second word has been applied, but its mount does not know.
func (r *rig) appendInDoubt() (mounted, *os.File) {
	r.Helper()
	var deaf atomic.Bool
	m := r.garbledMount(&deaf)
	file := r.open(m.at("f"), os.O_CREATE|os.O_APPEND, "one ")
	r.ok(file.Sync())
	r.more(file, "two")
	deaf.Store(true)
	r.fails(file.Sync(), syscall.ETIMEDOUT)
	deaf.Store(false)
	r.holdsUnfinished("/f", "one two")
	return m, file
}

func TestNoEmptyFileStandsInForOneThatWasReplacedWhileALaterSaveWasInDoubt(t *testing.T) {
	r := newRig(t)
	m, file := r.appendInDoubt()
	r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	r.moves("/f", "/g")
	r.ok(file.Close())
	r.awaitReleases(m)
	r.lacks("/f")
	r.trashed("/f", "one two")
	r.holds("/g", "another")
}

func TestAFileThatIsReplacedWhileItsLastAppendIsInDoubtIsWholeInTheTrash(t *testing.T) {
	r := newRig(t)
	m, file := r.appendInDoubt()
	r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	r.ok(file.Close())
	r.awaitReleases(m)
	r.holds("/f", "another")
	r.trashedBeside("/f", "one two")
}

func TestTheLastAppendsToAReplacedFileFollowItsNewContent(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	file := r.open(m.at("f"), os.O_CREATE|os.O_APPEND, "one ")
	r.ok(file.Sync())
	r.more(file, "two")
	r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	r.moves("/f", "/g")
	r.ok(file.Close())
	r.awaitReleases(m)
	r.lacks("/f")
	r.holds("/g", "anothertwo")
	r.newestInTrash("one ")
}

func TestALogThatIsEmptiedAndThenRotatedIsWholeOnlyAtItsClose(t *testing.T) {
	r := newRig(t)
	m, other := r.mount(Config{}), r.mount(Config{})
	file := r.open(m.at("log"), os.O_CREATE|os.O_APPEND, "one ")
	r.ok(file.Sync())
	r.write(other.at("log"), "")
	r.ok(os.Rename(other.at("log"), other.at("log.1")))
	r.more(file, "two ")
	r.lookAt(m)
	m.attend()
	r.lacks("/log")
	r.write(other.at("log"), "new")
	r.ok(file.Sync())
	r.holdsUnfinished("/log.1", "two ")
	r.more(file, "three")
	r.ok(file.Close())
	r.awaitReleases(m)
	r.holds("/log", "new")
	r.holds("/log.1", "two three")
	r.newestInTrash("one ")
}

func TestAFileThatIsReplacedWhileItsLastAppendIsInDoubtLeavesTheOtherAlone(t *testing.T) {
	r := newRig(t)
	m, file := r.appendInDoubt()
	r.ok(file.Chmod(0o666))
	version, err := r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true})
	r.ok(err)
	r.ok(file.Sync())
	r.ok(file.Close())
	r.awaitReleases(m)
	if info, err := r.other.Stat(t.Context(), "/f"); err != nil || info.Changed != version {
		t.Fatal("it has become", info, err)
	}
}

// The other client's attribute shows that the file's last version is still read.
func TestAChmodAfterASaveInDoubtIsInTheTrashItemOfAReplacedFile(t *testing.T) {
	const note = xattrPrefix + "user.note"
	r := newRig(t)
	m, file := r.appendInDoubt()
	r.ok(file.Chmod(0o600))
	r.committed(r.other.Update(t.Context(), "/f", client.Metadata{Attrs: map[string][]byte{note: []byte("=theirs")}}))
	r.write(r.mount(Config{}).at("f"), "another")
	r.ok(file.Close())
	r.awaitReleases(m)
	for item, err := range r.other.Trash(t.Context()) {
		r.ok(err)
		if e := item.Entry; !e.Unfinished && (e.Mode != 0o600 || string(e.Attrs[note]) != "=theirs") {
			t.Errorf("the whole item has mode %o and the attributes %q", e.Mode, e.Attrs)
		}
	}
	r.trashedBeside("/f", "one two")
}

func TestAFileThatIsLookedAtAndReplacedWhileItsLastAppendIsInDoubtIsWholeInTheTrash(t *testing.T) {
	r := newRig(t)
	m, file := r.appendInDoubt()
	r.lookAt(m)
	r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	r.ok(file.Close())
	r.awaitReleases(m)
	r.trashedBeside("/f", "one two")
}

// The file counts the mount as alive, whatever has become of its save.
func TestAMountWhoseSaveIsInDoubtDoesNotTakeADeadWriterForItself(t *testing.T) {
	r := newRig(t)
	m, file := r.appendInDoubt()
	r.appendAndDie("/f", " half")
	r.lookAt(m)
	r.more(file, " three")
	r.committed(r.other.Remove(t.Context(), "/f", client.RemoveOptions{Force: true}))
	r.fails(file.Close(), syscall.ESTALE)
	r.awaitReleases(m)
	if whole := r.wholeInTrash(); len(whole) > 0 {
		t.Fatalf("%q pass for whole", whole)
	}
}

func (r *rig) appendAndDie(path, text string) {
	r.Helper()
	writer := r.writeElsewhere(path)
	_, err := writer.Append(r.Context(), []byte(text))
	r.ok(err)
	writer.save(write.SaveOptions{})
	writer.die()
}

func TestAMountWhoseFirstMarkWasNotAppliedDoesNotTakeADeadWriterForItself(t *testing.T) {
	r := newRig(t)
	var cut atomic.Bool
	m := r.tappedMount(&cut, func(write *api.Write) {
		if cut.Load() {
			write.Ops = api.RefusedOps()
		}
	})
	r.replace("/f", "")
	file := r.open(m.at("f"), os.O_APPEND, "one")
	cut.Store(true)
	m.attend()
	cut.Store(false)
	r.appendAndDie("/f", "half ")
	r.ok(file.Sync())
	r.committed(r.other.Remove(t.Context(), "/f", client.RemoveOptions{Force: true}))
	r.fails(file.Close(), syscall.ESTALE)
	r.awaitReleases(m)
	if whole := r.wholeInTrash(); len(whole) > 0 {
		t.Fatalf("%q pass for whole", whole)
	}
}

// The file's one live writer is the mount, which does not know yet that it has its claim back.
func TestAReplacedFileIsWholeInTheTrashThoughItsNewClaimWasInDoubt(t *testing.T) {
	r := newRig(t)
	var deaf atomic.Bool
	m := r.garbledMount(&deaf)
	file := r.openSynced(m, "f", "all of it")
	r.endLeases()
	deaf.Store(true)
	m.attend()
	r.lookAt(m)
	deaf.Store(false)
	r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	r.fails(file.Close(), syscall.ESTALE)
	r.awaitReleases(m)
	r.trashedBeside("/f", "all of it")
}

// The file's one writer is another, who has resumed it. The mount knew that it had lost its claim, and has not got that back.
func TestAMountWhoseNewClaimIsInDoubtDoesNotTakeALiveWriterForItself(t *testing.T) {
	r := newRig(t)
	var cut atomic.Bool
	m := r.tappedMount(&cut, func(write *api.Write) {
		if cut.Load() {
			write.Ops = api.RefusedOps()
		}
	})
	file := r.openSynced(m, "f", "all of it")
	r.endLeases()
	cut.Store(true)
	m.attend()
	cut.Store(false)
	edit := &api.Edit{Append: true, Content: &api.Edit_Data{Data: []byte(" half")}}
	servertest.LiveWriter(t, r.other, "/f")
	r.committed(r.other.DeclareWhole(t.Context(), "/f"))
	r.committed(r.other.Begin().Patch(&api.Patch{Path: "/f", Edits: []*api.Edit{edit}}).Commit(t.Context()))
	r.lookAt(m)
	r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	r.fails(file.Close(), syscall.ESTALE)
	r.awaitReleases(m)
	if whole := r.wholeInTrash(); len(whole) > 0 {
		t.Fatalf("%q pass for whole", whole)
	}
}

// At its look, the mount cannot tell whether the one dead writer is itself.
func TestARemovedFileIsWholeInTheTrashThoughItsFirstMarkWasInDoubtAndLost(t *testing.T) {
	r := newRig(t)
	var deaf atomic.Bool
	m := r.garbledMount(&deaf)
	r.replace("/f", "")
	file := r.open(m.at("f"), os.O_APPEND, "one ")
	deaf.Store(true)
	r.fails(file.Sync(), syscall.ETIMEDOUT)
	r.endLeases()
	r.lookAt(m)
	deaf.Store(false)
	r.committed(r.other.Remove(t.Context(), "/f", client.RemoveOptions{Force: true}))
	r.more(file, "two")
	r.fails(file.Close(), syscall.ESTALE)
	r.awaitReleases(m)
	r.trashed("/f", "one two")
}

func (r *rig) replaceWithAPart(path string) {
	r.Helper()
	r.committed(r.other.Put(r.Context(), path, []byte("half"), client.PutOptions{Replace: true, Force: true}))
	r.writeElsewhere(path).die()
}

func TestAnAppenderWhoseLeaseHasEndedUnseenFinishesNoPartThatHasReplacedItsFile(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	file := r.open(m.at("f"), os.O_CREATE|os.O_APPEND, "first")
	r.ok(file.Sync())
	r.more(file, "line")
	r.replaceWithAPart("/f")
	r.lookAt(m)
	r.endLeases()
	r.ok(file.Close())
	r.awaitReleases(m)
	r.holdsUnfinished("/f", "halfline")
}

// Once that save turns out to have been applied, nothing is left to save but the metadata.
func TestARewriteWhoseFirstSaveTimedOutDoesNotTakeOverItsSuccessor(t *testing.T) {
	r := newRig(t)
	var deaf atomic.Bool
	m, path := r.garbledMount(&deaf), "/f"
	file := r.open(m.at(path), os.O_CREATE|os.O_TRUNC, "head")
	appender := r.open(m.at(path), os.O_APPEND, "line")
	deaf.Store(true)
	r.fails(file.Sync(), syscall.ETIMEDOUT)
	deaf.Store(false)
	r.holdsUnfinished(path, "headline")
	private := client.Metadata{Mode: new(uint32(0o600))}
	r.committed(r.other.Put(t.Context(), path, []byte("secret"), client.PutOptions{Replace: true, Force: true, Metadata: private}))
	r.fails(file.Close(), syscall.ESTALE)
	r.ok(appender.Close())
	if info, err := r.other.Stat(t.Context(), path); err != nil || info.Mode != 0o600 {
		t.Fatal("it has become", info, err)
	}
}

func TestNoEmptyFileStandsInForOneThatWasMovedWhileItsFirstSaveWasInDoubt(t *testing.T) {
	r := newRig(t)
	var deaf atomic.Bool
	m := r.garbledMount(&deaf)
	for name, content := range map[string]string{"small": "result", "large": noise(api.MaxInline + 1)} {
		file := r.open(m.at(name), os.O_CREATE|os.O_APPEND, content)
		r.committed(r.other.SetQuota(t.Context(), "/", client.Quota{Bytes: 1}))
		r.fails(file.Sync(), syscall.EDQUOT) // That leaves nothing to upload.
		r.committed(r.other.SetQuota(t.Context(), "/", client.Quota{}))
		deaf.Store(true)
		r.fails(file.Sync(), syscall.ETIMEDOUT)
		deaf.Store(false)
		r.committed(r.other.Move(t.Context(), "/"+name, "/moved-"+name, client.MoveOptions{}))
		r.ok(file.Close())
		r.awaitReleases(m)
		if got, _, err := r.other.WithUnfinished().ReadFile(t.Context(), "/"+name); !client.Absent(err) {
			r.same(name, got, err, content)
		}
	}
}

func TestACloseFinishesWhatTheTimersCommitInDoubtSavedThoughThatIsMovedAwayAndBack(t *testing.T) {
	r := newRig(t)
	var deaf atomic.Bool
	m := r.garbledMount(&deaf)
	file := r.open(m.at("/f"), os.O_CREATE|os.O_APPEND, "line")
	deaf.Store(true)
	m.attend()
	deaf.Store(false)
	r.holdsUnfinished("/f", "line")
	r.moves("/f", "/g")
	r.moves("/g", "/f")
	r.endLeases()
	r.ok(file.Close())
	r.awaitReleases(m)
	r.holds("/f", "line")
}

func TestACreateInDoubtLeavesNoLiveWriter(t *testing.T) {
	r := newRig(t)
	var deaf atomic.Bool
	m := r.garbledMount(&deaf)
	r.open(m.at("other"), os.O_CREATE, "") // That gives the mount its lease.
	deaf.Store(true)
	r.refusesToOpen(m.at("f"), os.O_CREATE|os.O_WRONLY, syscall.ETIMEDOUT)
	deaf.Store(false)
	r.await("nobody is writing it", func() bool {
		info, err := r.other.Stat(t.Context(), "/f")
		return err == nil && info.GetWriter() == nil
	})
}

// garbledMount leaves each write in doubt while deaf is set. That takes no timeout, so it need not have a short one.
func (r *rig) garbledMount(deaf *atomic.Bool) mounted {
	return r.tappedMount(deaf, func(*api.Write) {})
}

func TestACloseThatFailsBesideARenameOfItsFileLosesNothing(t *testing.T) {
	r := newRig(t)
	var deaf atomic.Bool
	m := r.garbledMount(&deaf)
	target, source := r.openSynced(m, "result", "old"), r.open(m.at("result.tmp"), os.O_CREATE, "new")
	deaf.Store(true)
	closing, renaming := together(source.Close, func() error { return os.Rename(m.at("result.tmp"), m.at("result")) })
	r.fails(closing, syscall.ETIMEDOUT)
	if !errors.Is(renaming, syscall.EHOSTDOWN) { // It is never sent if its lookup meets the save in doubt.
		r.fails(renaming, syscall.ETIMEDOUT)
	}
	deaf.Store(false)
	r.ok(target.Close())
	r.await("the mount has sent the save again", func() bool {
		m.fs.files.keeper.poke()
		return slices.ContainsFunc([]string{"/result.tmp", "/result"}, func(path string) bool { // The rename is in doubt.
			got, _, _ := r.other.ReadFile(t.Context(), path)
			return string(got) == "new"
		})
	})
}

func TestAMountFinishesAFileWhoseCloseWasAppliedAndNotAnswered(t *testing.T) {
	r := newRig(t)
	var deaf atomic.Bool
	m := r.garbledMount(&deaf)
	file := r.open(m.at("f"), os.O_CREATE, "result")
	deaf.Store(true)
	r.fails(file.Close(), syscall.ETIMEDOUT)
	deaf.Store(false)
	r.await("it is whole", func() bool {
		m.fs.files.keeper.poke()
		got, _, _ := r.other.ReadFile(t.Context(), "/f")
		return string(got) == "result"
	})
}

func TestTheTimerSendsAFailedSaveAgainOnlyIfItHadNoAnswer(t *testing.T) {
	r := newRig(t)
	var cut atomic.Bool
	m := r.mount(Config{Client: r.impatientClient(&cut)})
	r.ok(os.Mkdir(m.at("run"), 0o755))
	r.refusedFile(m, "refused")
	r.committed(r.other.SetQuota(t.Context(), "/run", client.Quota{}))
	file := r.open(m.at("f"), os.O_CREATE, "text")
	cut.Store(true)
	r.fails(file.Sync(), syscall.ETIMEDOUT)
	cut.Store(false)
	read := func(path string) string {
		got, _, err := r.other.WithUnfinished().ReadFile(t.Context(), path)
		r.ok(err)
		return string(got)
	}
	r.await("it is saved", func() bool {
		m.attend()
		return read("/f") == "text"
	})
	if got := read("/run/refused"); got != "" {
		t.Errorf("a save that was refused has left %q", got)
	}
}

// mountWithOutage returns a mount whose writes are in doubt while out is set. They are applied unless they are lost.
func (r *rig) mountWithOutage(lost bool) (m mounted, out *atomic.Bool) {
	out = new(atomic.Bool)
	return r.tappedMount(out, func(write *api.Write) {
		if lost && out.Load() {
			lose(write)
		}
	}), out
}

func TestASaveThatIsSentAgainLeavesALaterChangeAlone(t *testing.T) {
	for name, flags := range map[string]int{"rewritten": os.O_TRUNC, "edited": 0} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			m, out := r.mountWithOutage(true)
			r.replace("/f", "old")
			file := r.open(m.at("f"), 0, "failed")
			out.Store(true)
			r.fails(file.Sync(), syscall.ETIMEDOUT)
			out.Store(false)
			r.ok(r.open(r.mount(Config{}).at("f"), flags, "the later").Close())
			r.stat(m.at("f"))
			m.attend()
			r.holds("/f", "the later")
			r.kept(m, "failed")
		})
	}
}

// abandoningMount spoils each write with edits while fault is set. Its function waits until a writer has been abandoned since.
func (r *rig) abandoningMount(deaf, fault *atomic.Bool) (mounted, func()) {
	var spoiled, abandoned atomic.Bool
	m := r.tappedMount(deaf, func(write *api.Write) {
		for _, op := range write.Ops {
			if patch := op.GetPatch(); len(patch.GetEdits()) > 0 && fault.Load() {
				spoiled.Store(true)
				lose(write)
			} else if patch != nil && spoiled.Load() {
				abandoned.Store(true)
			}
		}
	})
	return m, func() {
		r.await("the writer is abandoned", abandoned.Load)
		r.ok(os.Mkdir(m.at("later"), 0o755))
	}
}

func TestAnOpenWhoseTruncationIsLostLeavesItsFileWhole(t *testing.T) {
	r := newRig(t)
	var out atomic.Bool
	m, awaitAbandon := r.abandoningMount(&out, &out)
	r.replace("/f", "precious")
	out.Store(true)
	r.fails(os.WriteFile(m.at("f"), nil, 0o644), syscall.ETIMEDOUT)
	out.Store(false)
	awaitAbandon()
	r.holds("/f", "precious")
}

func TestAWriterWhoseCloseIsRefusedLeavesItsRerunsFileWhole(t *testing.T) {
	r := newRig(t)
	var refusing atomic.Bool
	m, awaitAbandon := r.abandoningMount(new(atomic.Bool), &refusing)
	file := r.openSynced(m, "f", "first")
	r.write(r.mount(Config{}).at("f"), "rerun")
	r.more(file, " job")
	refusing.Store(true)
	r.fails(file.Close(), syscall.EINVAL)
	awaitAbandon()
	r.holds("/f", "rerun")
}

// closeInVain leaves /f empty, with a live writer whose kept save this mount never gets through. It returns a copy of the spool.
func (r *rig) closeInVain() (m mounted, spool string) {
	var deaf atomic.Bool
	m = r.tappedMount(&deaf, func(write *api.Write) {
		for _, op := range write.Ops {
			if edits := op.GetPatch().GetEdits(); len(edits) == 1 && string(edits[0].GetData()) == "first" {
				lose(write)
			}
		}
	})
	file := r.open(m.at("f"), os.O_CREATE|os.O_TRUNC, "first")
	deaf.Store(true)
	r.fails(file.Sync(), syscall.ETIMEDOUT)
	spool = r.TempDir()
	r.ok(os.CopyFS(spool, os.DirFS(m.spool)))
	r.fails(file.Close(), syscall.ETIMEDOUT)
	r.awaitReleases(m)
	deaf.Store(false)
	return m, spool
}

func TestARewriteAfterAFailedCloseOnItsMountIsWhole(t *testing.T) {
	r := newRig(t)
	m, _ := r.closeInVain()
	r.write(m.at("f"), "second")
	r.holds("/f", "second")
	r.kept(m, "first")
}

func TestAKeptSaveLeavesAloneAFileThatAnotherMountHasEmptiedAgain(t *testing.T) {
	r := newRig(t)
	_, spool := r.closeInVain()
	r.ok(os.WriteFile(r.mount(Config{}).at("f"), nil, 0o644))
	_, err := r.other.Internal().Files.ResaveAll(t.Context(), spool+"/kept")
	if !errors.Is(err, api.Code_CONFLICT) {
		t.Error("the kept save gives", err)
	}
	if info, err := r.other.Stat(t.Context(), "/f"); err != nil || info.Size != 0 {
		t.Errorf("the rerun's file is %v, %v", info, err)
	}
}

func TestAKeptSaveIsMadeIfItsOwnWriterHasEmptiedTheFileLast(t *testing.T) {
	r := newRig(t)
	defer r.open(r.mount(Config{}).at("f"), os.O_CREATE|os.O_TRUNC, "").Close()
	_, spool := r.closeInVain()
	_, err := r.other.Internal().Files.ResaveAll(t.Context(), spool+"/kept")
	r.ok(err)
	if info, err := r.other.Stat(t.Context(), "/f"); err != nil || info.Size != uint64(len("first")) {
		t.Errorf("the file is %v, %v", info, err)
	}
}

func TestAKeptSaveLeavesAloneAFileThatItsMountHasEmptiedAgain(t *testing.T) {
	for name, empty := range map[string]func(string) error{
		"by open": func(path string) error { return os.WriteFile(path, nil, 0o644) },
		"by name": func(path string) error { return os.Truncate(path, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			m, spool := r.closeInVain()
			r.ok(empty(m.at("f")))
			r.settle()
			_, err := r.other.Internal().Files.ResaveAll(t.Context(), spool+"/kept")
			if !errors.Is(err, api.Code_CONFLICT) {
				t.Error("the kept save gives", err)
			}
			r.holds("/f", "")
		})
	}
}

func TestARewriteAfterAFailedCloseOnAnotherMountIsWhole(t *testing.T) {
	r := newRig(t)
	m, out := r.mountWithOutage(true)
	file := r.open(m.at("f"), os.O_CREATE|os.O_TRUNC, "first")
	out.Store(true)
	r.fails(file.Close(), syscall.ETIMEDOUT)
	r.write(r.mount(Config{}).at("f"), "second")
	out.Store(false)
	r.await("no writer is live", func() bool {
		m.fs.files.resave(t.Context())
		info, err := r.other.Stat(t.Context(), "/f")
		return err == nil && info.GetWriter() == nil
	})
	r.holds("/f", "second")
}

func TestAKeptEditLeavesALaterChmodAlone(t *testing.T) {
	r := newRig(t)
	m, out := r.mountWithOutage(true)
	r.replace("/f", "old")
	file := r.open(m.at("f"), 0, "new")
	r.ok(file.Chmod(0o664))
	out.Store(true)
	r.fails(file.Sync(), syscall.ETIMEDOUT)
	r.ok(os.Chmod(r.mount(Config{}).at("f"), 0o600))
	out.Store(false)
	m.attend()
	r.ok(file.Close())
	r.holds("/f", "new")
	r.hasMode(m.at("f"), 0o600)
}

func TestAKeptEditFollowsARenameOfItsFile(t *testing.T) {
	for _, c := range []struct {
		killed bool
		flags  int // Another mount writes the file with these, unless they are 0.
		want   string
	}{
		{false, 0, "new text"}, {true, 0, "new text"},
		{true, os.O_RDWR, "!ld text"}, {false, os.O_APPEND, "old text!"},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			r := newRig(t)
			m, out := r.mountWithOutage(true)
			r.replace("/f", "old text")
			file := r.open(m.at("f"), 0, "")
			out.Store(true)
			r.more(file, "new")
			r.fails(file.Sync(), syscall.ETIMEDOUT)
			spool := t.TempDir() // This copy is what a kill would leave.
			r.ok(os.CopyFS(spool, os.DirFS(m.spool)))
			if c.flags != 0 {
				r.ok(r.open(r.mount(Config{}).at("f"), c.flags, "!").Close())
			}
			r.committed(r.other.Move(t.Context(), "/f", "/g", client.MoveOptions{}))
			out.Store(false)
			if c.killed {
				_, _ = m.fs.files.writes.ResaveAll(t.Context(), spool+"/kept") // Some are to be refused.
			} else {
				m.attend()
			}
			data, _, err := r.other.WithUnfinished().ReadFile(t.Context(), "/g")
			r.same("/g", data, err, c.want)
		})
	}
}

func TestATruncationThatIsRefusedNeverHappens(t *testing.T) {
	for name, truncate := range map[string]func(*os.File) error{
		"ftruncate": func(file *os.File) error { return file.Truncate(0) },
		"O_TRUNC":   func(file *os.File) error { return os.WriteFile(file.Name(), nil, 0o644) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			var refusing atomic.Bool
			m := r.tappedMount(new(atomic.Bool), func(write *api.Write) {
				if refusing.Load() {
					write.Ops = api.RefusedOps()
				}
			})
			r.replace("/f", "results")
			file := r.open(m.at("f"), 0, "")
			refusing.Store(true)
			if err := truncate(file); err == nil || errors.Is(err, syscall.ETIMEDOUT) {
				t.Fatal("the truncation gave", err)
			}
			refusing.Store(false)
			r.reads(file, "results")
			n := m.node("f")
			m.fs.table.locked(func() {
				if n.has(func(h *handle) bool { return h.role.Sized && h.flags&syscall.O_TRUNC == 0 }) {
					t.Error("the descriptor counts as having emptied the file")
				}
			})
			r.more(file, "R")
			r.ok(file.Sync())
			r.holdsUnfinished("/f", "Results")

			r.more(file, "E")
			refusing.Store(true)
			r.fails(truncate(file), syscall.ETIMEDOUT)
			refusing.Store(false)
		})
	}
}

func TestAClosedFileWhoseKeptSaveIsRefusedHasNoLiveWriter(t *testing.T) {
	r := newRig(t)
	m, out := r.mountWithOutage(true)
	file := r.open(m.at("f"), os.O_CREATE, "failed")
	out.Store(true)
	r.fails(file.Close(), syscall.ETIMEDOUT)
	r.ok(appendTo(r.mount(Config{}).at("f"), []byte("later")))
	r.settle()
	out.Store(false)
	r.await("the writer is dead", func() bool {
		m.fs.files.resave(t.Context())
		info, err := r.other.Stat(t.Context(), "/f")
		return err == nil && info.GetWriter() == nil
	})
	r.kept(m, "failed")
	r.declareWhole("/f")
	r.holds("/f", "later")
}

func TestAClosedFileWhoseKeptSaveWasAppliedHasNoLiveWriter(t *testing.T) {
	r := newRig(t)
	m, out := r.mountWithOutage(false)
	r.openSynced(m, "other", "This keeps the lease alive.")
	locked := r.open(m.at("lock"), os.O_CREATE, "")
	r.ok(flock(locked, syscall.LOCK_EX)) // So the mount leaves the save to a person.
	file := r.open(m.at("f"), os.O_CREATE, "applied")
	out.Store(true)
	r.fails(file.Close(), syscall.ETIMEDOUT)
	r.awaitReleases(m)
	out.Store(false)
	r.await("the writer is dead", func() bool {
		info, err := r.other.Stat(t.Context(), "/f")
		return err == nil && info.GetWriter() == nil
	})
	r.declareWhole("/f")
	r.holds("/f", "applied")
}

func TestAKeptSaveThatIsSentToItsRestoredLogAppendsNothingTwice(t *testing.T) {
	r := newRig(t)
	var refusing atomic.Bool
	m := r.tappedMount(new(atomic.Bool), func(write *api.Write) {
		if refusing.Load() {
			write.Ops = api.RefusedOps()
		}
	})
	file := r.open(m.at("log"), os.O_CREATE|os.O_APPEND, "one ")
	r.ok(os.Remove(m.at("log")))
	r.ok(file.Sync())
	r.more(file, "two")
	refusing.Store(true)
	if file.Close() == nil {
		t.Fatal("the close was not refused")
	}
	r.awaitReleases(m)
	_, err := r.other.RestorePath(t.Context(), "/log", client.RestoreOptions{})
	r.ok(err)
	records, _ := filepath.Glob(filepath.Join(m.spool, "kept", "*"+client.RecordSuffix))
	r.await("it is resaved", func() bool {
		_, err := r.other.Resave(t.Context(), records[0], "/log")
		return err == nil
	})
	r.holds("/log", "one two")
}

// A server takes a new write for the end of the one before, and drops its work on that.
func TestTheRepeatsOfASaveInDoubtAreOneWrite(t *testing.T) {
	r := newRig(t)
	var deaf atomic.Bool
	var identities sync.Map
	m := r.tappedMount(&deaf, func(w *api.Write) {
		if len(w.GetOps()) > 0 && len(w.GetOps()[0].GetPatch().GetEdits()) > 0 {
			identities.Store(fmt.Sprint(w.GetClient(), w.GetSequence()), true)
		}
	})
	file := r.open(m.at("f"), os.O_CREATE, "result")
	deaf.Store(true)
	for range 3 {
		r.fails(file.Sync(), syscall.ETIMEDOUT)
	}
	deaf.Store(false)
	r.ok(file.Close())
	r.holds("/f", "result")
	if all := maps.Collect(identities.Range); len(all) != 2 {
		t.Errorf("the save and its repeats were the writes %v", all)
	}
}

func TestTheOldAnswerToASaveInDoubtDoesNotUndoWhatALockHasShown(t *testing.T) {
	r := newRig(t)
	m, out := r.mountWithOutage(false)
	r.replace("/f", "old")
	r.openSynced(m, "other", "This takes the lease.")
	file, err := os.OpenFile(m.at("f"), os.O_WRONLY, 0)
	r.ok(err)
	defer file.Close()
	locker := r.open(m.at("f"), 0, "")
	out.Store(true)
	m.attend()
	m.attend()
	out.Store(false)
	r.ok(appendTo(r.mount(Config{}).at("f"), []byte(" new")))
	r.ok(flock(locker, syscall.LOCK_EX))
	r.more(locker, "O")
	r.reads(locker, "Old new")
}
