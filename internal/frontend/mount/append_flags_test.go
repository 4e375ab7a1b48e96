//go:build linux

package mount

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/internal/lab/known"
)

// fcntl gives O_APPEND to a handle that uses the kernel's cache, as fdopen does. Linux then cuts a write where its first page ends.
func TestNoSaveComesBetweenThePartsOfAnAppendThroughTheCache(t *testing.T) {
	page := os.Getpagesize()
	for _, second := range []int{1, page, maxRequest - page + 3} {
		t.Run(fmt.Sprint(second), func(t *testing.T) {
			r := newRig(t)
			m := r.mount(Config{timing: timing{mark: time.Hour, release: time.Hour, save: time.Hour, split: time.Hour}})
			r.replace("/log", "abc")
			r.open(m.at("log"), 0, "")
			n := m.fs.nodes.beingWritten()[0]
			defer n.split.end()
			r.send(m, n, fuse.WriteIn{Fh: forWriting, Flags: syscall.O_APPEND, Offset: 3}, strings.Repeat("x", page-3))
			if n.maySave() {
				t.Fatal("a save could have ended inside a write")
			}
			r.send(m, n, fuse.WriteIn{Fh: forWriting, Flags: syscall.O_APPEND, Offset: uint64(page)}, strings.Repeat("x", second))
			if !n.maySave() {
				t.Fatal("saves are still held back")
			}
		})
	}
}

// Linux also cuts such a write wherever it has to fetch a page of the buffer.
func TestNoSaveComesBetweenTheManyPartsOfAnAppendThroughTheCache(t *testing.T) {
	const parts, part = 4, 50_000
	r := newRig(t)
	m := r.mount(hasty)
	r.needsToSeeCallers(m)
	r.open(m.at("log"), os.O_CREATE, "")
	n := m.fs.nodes.beingWritten()[0]
	in := fuse.WriteIn{Fh: forWriting, Flags: syscall.O_APPEND}
	in.Pid, _ = r.stallWrite(parts * part)
	for i := 1; i <= parts; i++ {
		r.send(m, n, in, strings.Repeat("x", part))
		in.Offset += part
		if n.maySave() != (i == parts) {
			t.Fatalf("after part %d of %d, a save may come: %v", i, parts, n.maySave())
		}
	}
}

func (r *rig) writeWith(flag int, file *os.File, text string, offset int64) {
	r.Helper()
	_, err := unix.Pwritev2(int(file.Fd()), [][]byte{[]byte(text)}, offset, flag)
	if err == syscall.EOPNOTSUPP {
		r.Skip("this kernel does not know the flag")
	}
	r.ok(err)
}

// musl's pwrite gives that flag.
func TestAWriteThatAsksNotToAppendLandsAtItsOffset(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.needsToSeeCallers(m)
	file := r.open(m.at("log"), os.O_CREATE|os.O_APPEND, "abcdef")
	r.writeWith(unix.RWF_NOAPPEND, file, "**", 1)
	r.writeWith(unix.RWF_NOAPPEND, file, "!", 7)
	r.writeWith(0, file, "end", 1)
	r.ok(file.Close())
	r.holds("/log", "a**def\x00!end")
}

func TestAWriteThatAsksToAppendFollowsAnotherMountsAppend(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.needsToSeeCallers(m)
	r.appendsAfterAnotherMount(m)
}

func (r *rig) appendsAfterAnotherMount(m mounted) {
	r.replace("/log", "")
	file := r.open(m.at("log"), 0, "")
	r.writeWith(unix.RWF_APPEND, file, "def", 0)
	r.ok(r.open(r.mount(Config{}).at("log"), os.O_APPEND, "abc").Close())
	r.ok(file.Close())
	r.holds("/log", "abcdef")
}

// After the first save, the kernel's end of the file is not the mount's.
func TestWritesThatAskToAppendGoOnDoingSoAfterASave(t *testing.T) {
	for name, flags := range map[string]int{"through the cache": os.O_RDWR, "past it": os.O_WRONLY} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			m, rival := r.mount(Config{}), r.mount(Config{})
			r.needsToSeeCallers(m)
			file, err := os.OpenFile(m.at("log"), os.O_CREATE|flags, 0o644)
			r.ok(err)
			defer file.Close()
			r.more(file, "head ")
			r.ok(file.Sync())
			for _, text := range []string{"1", "2", "3"} {
				r.writeWith(unix.RWF_APPEND, file, text, 0)
				r.ok(r.open(rival.at("log"), os.O_APPEND, "ab").Close())
				r.writeWith(unix.RWF_APPEND, file, text, 0)
				r.ok(file.Sync())
			}
			r.ok(file.Close())
			r.holds("/log", "head ab11ab22ab33")
		})
	}
}

func TestAnUnseenWriteThatAsksToAppendFollowsAnotherMountsAppend(t *testing.T) {
	known.Bug(t)
	r := newRig(t)
	m := r.mount(Config{})
	m.fs.seesCallers = false
	r.appendsAfterAnotherMount(m)
}

func TestAnUnseenWriteThatAsksNotToAppendLandsAtItsOffset(t *testing.T) {
	known.Bug(t)
	r := newRig(t)
	m := r.mount(Config{})
	m.fs.seesCallers = false
	file := r.open(m.at("log"), os.O_CREATE|os.O_APPEND, "abcdef")
	r.writeWith(unix.RWF_NOAPPEND, file, "**", 1)
	r.ok(file.Close())
	r.holds("/log", "a**def")
}

// Linux has cut the write where it had to fetch a page of the buffer.
func TestNoSaveComesAfterAnUnseenPartThatEndsInsideAPage(t *testing.T) {
	known.Bug(t)
	r := newRig(t)
	m := r.mount(Config{timing: timing{mark: time.Hour, release: time.Hour, save: time.Hour, split: time.Hour}})
	r.open(m.at("log"), os.O_CREATE, "")
	n := m.fs.nodes.beingWritten()[0]
	defer n.split.end()
	r.send(m, n, fuse.WriteIn{Fh: forWriting, Flags: syscall.O_APPEND}, strings.Repeat("x", 50_000))
	if n.maySave() {
		t.Fatal("a save could have ended inside a write")
	}
}
