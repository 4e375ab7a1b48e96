//go:build linux

package mount

import (
	"context"
	"flag"
	"os"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

var withoutDirectMaps = flag.Bool("without-direct-maps", false, "have every mount work as it does before Linux 6.6")

// mapsDirectly reports whether a descriptor that bypasses the page cache can be mapped shared.
func (r *rig) mapsDirectly() bool { return r.mounts[0].fs.kernel().Has(fuse.CAP_DIRECT_IO_ALLOW_MMAP) }

// oldMount works as any mount does before Linux 6.6.
func (r *rig) oldMount(config Config) mounted {
	config.lacking = fuse.CAP_DIRECT_IO_ALLOW_MMAP
	return r.mount(config)
}

// mapToRead makes no stat, at which the kernel might drop its pages.
func (r *rig) mapToRead(file *os.File, length int) []byte {
	r.Helper()
	bytes, err := unix.Mmap(int(file.Fd()), 0, length, unix.PROT_READ, unix.MAP_SHARED)
	r.ok(err)
	r.Cleanup(func() { r.ok(unix.Munmap(bytes)) })
	return bytes
}

func (r *rig) sees(mapping []byte, want string) {
	r.Helper()
	got, err := r.seen(mapping)
	r.same("the mapping", got, err, want)
}

func (r *rig) startAppending(file *os.File) {
	r.Helper()
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_APPEND)
	r.ok(err)
}

func TestAnOlderKernelMapsFilesThatAreBeingWritten(t *testing.T) {
	bothKinds(t, func(r *rig, config Config) {
		m := r.oldMount(config)
		file := r.open(m.at("f"), os.O_CREATE, pages("ab"))
		p := r.mapShared(file)
		p.fill(1, "c")
		r.sees(r.mapToRead(r.openToRead(m.at("f")), len(pages("ac"))), pages("ac"))
		r.ok(p.sync())
		r.holdsUnfinished("/f", pages("ac"))
		r.sees(r.mapToRead(r.openToRead(r.oldMount(config).at("f")), len(pages("ac"))), pages("ac"))
	})
}

func TestAWriteThroughAPageThatItHasLockedIsAnswered(t *testing.T) {
	r := newRig(t)
	m := r.oldMount(Config{})
	r.replace("/f", "old bytes")
	file := r.open(m.at("f"), 0, "")
	r.reads(file, "old bytes")
	m.fs.kernel().InodeNotify(m.node("f").number, 0, 0)
	r.more(file, "new")
	r.reads(file, "new bytes")
}

func TestAPageThatIsReadAgainDuringAWriteDoesNotOutlastIt(t *testing.T) {
	r := newRig(t)
	m := r.oldMount(Config{})
	r.replace("/f", "old bytes")
	file := r.open(m.at("f"), 0, "")
	view := r.mapToRead(file, len("old bytes"))
	r.sees(view, "old bytes")
	resume, written := m.stall(), make(chan error)
	go func() {
		_, err := file.WriteString("new")
		written <- err
	}()
	r.await("the kernel has copied the write", func() bool {
		got, _ := r.seen(view)
		return string(got) == "new bytes"
	})
	m.fs.kernel().InodeNotify(m.node("f").number, 0, 0)
	got, err := r.seen(view)
	resume()
	r.ok(<-written)
	r.same("the page that was read again", got, err, "old bytes")
	r.sees(view, "new bytes")
}

func TestNoSaveComesBetweenThePartsOfAnAppend(t *testing.T) {
	r := newRig(t)
	m := r.oldMount(Config{timing: timing{restOfAppend: time.Hour}})
	r.replace("/log", "0")
	file := r.open(m.at("log"), 0, "")
	r.startAppending(file)
	r.more(file, pages("a")[1:]) // The first request of a longer append is the same.
	briefly, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	err := m.fs.files.happen(briefly, m.onlyFile(), onPublish)
	r.ok(appendTo(r.mount(Config{}).at("log"), []byte("1")))
	r.more(file, "a")
	r.fails(err, context.DeadlineExceeded)
	r.ok(file.Close())
	r.holds("/log", "01"+pages("a"))
}

func TestAnAppendLeavesNoPageInTheWrongPlace(t *testing.T) {
	r := newRig(t)
	m := r.oldMount(Config{})
	r.replace("/log", pages("0"))
	file := r.open(m.at("log"), 0, "")
	r.startAppending(file)
	open := m.onlyFile()
	open.mu.Lock()
	_, err := open.bytes.Append(t.Context(), []byte(pages("1"))) // The kernel's size falls behind, as after a merge.
	m.fs.files.modified(open, false)
	open.mu.Unlock()
	r.ok(err)
	r.more(file, pages("2"))
	r.sees(r.mapToRead(file, len(pages("01"))), pages("01"))
	r.ok(file.Close())
	r.holds("/log", pages("012"))
}
