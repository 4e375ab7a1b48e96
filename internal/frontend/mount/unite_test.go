//go:build linux

package mount

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/client"
)

// Linux has one set of pages and one size for each node.
func TestALookupGivesTheNodeThatIsBeingWritten(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.replace("/f", "old")
	first := r.open(m.at("f"), 0, "")
	r.ok(appendTo(r.mount(Config{}).at("f"), []byte("....")))
	r.ok(flock(first, unix.LOCK_EX))
	var rows [2][]byte
	for i, file := range []*os.File{first, r.open(m.at("f"), 0, "")} {
		pages, err := syscall.Mmap(int(file.Fd()), 0, 7, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
		r.ok(err)
		defer func() { r.ok(syscall.Munmap(pages)) }()
		rows[i] = pages
	}
	r.storeIn(rows[0][3:5], "AA")
	r.storeIn(rows[1][5:7], "BB")
	r.ok(errors.Join(unix.Msync(rows[0], unix.MS_SYNC), unix.Msync(rows[1], unix.MS_SYNC)))
	r.holdsUnfinished("/f", "oldAABB")
}

// storeIn changes a mapping inside a system call, for the reason that seen gives.
func (r *rig) storeIn(mapping []byte, text string) {
	path := r.TempDir() + "/text"
	r.write(path, text)
	_, err := r.openToRead(path).Read(mapping)
	r.ok(err)
}

func TestACopyThroughOneNodeHasWhatWasAppendedThroughAnother(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.replace("/f", "one ")
	source := r.openToRead(m.at("f"))
	r.chmodElsewhere("/f")
	r.open(m.at("f"), os.O_APPEND, "two")
	to := r.open(r.TempDir()+"/copy", os.O_CREATE, "")
	_, err := unix.Sendfile(int(to.Fd()), int(source.Fd()), nil, 100)
	r.ok(err)
	r.shows(to.Name(), "one two")
}

func (r *rig) chmodElsewhere(path string) {
	r.committed(r.other.Update(r.Context(), path, client.Metadata{Mode: new(uint32(0o775))}))
}

func TestARunningProgramKeepsItsBytesAfterAChmodElsewhere(t *testing.T) {
	r := newLoneRig(t)
	m := r.mount(Config{})
	path, err := exec.LookPath("cat")
	r.ok(err)
	program, err := os.ReadFile(path)
	r.ok(err)
	r.ok(os.WriteFile(m.at("cat"), program, 0o755))
	r.settle()
	job := exec.Command("sh", "-c", `exec "$0"`, m.at("cat"))
	input, err := job.StdinPipe()
	r.ok(err)
	output, err := job.StdoutPipe()
	r.ok(err)
	r.ok(job.Start())
	r.more(input, "1")
	_, err = output.Read(make([]byte, 1))
	r.ok(err)
	r.chmodElsewhere("/cat")
	r.write(m.at("cat"), "another")
	r.ok(errors.Join(input.Close(), job.Wait()))
}

func TestAnOpenIsLedToTheNodeThatIsBeingWrittenUnlessLinuxHasRetriedIt(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.replace("/f", "text")
	m.fs.table.noteRetry(1<<23 + 2)
	find := func(thread uint32) *fuse.OpenIn {
		in := &fuse.OpenIn{InHeader: fuse.InHeader{NodeId: fuse.FUSE_ROOT_ID}, Flags: syscall.O_RDWR}
		in.Pid = 1<<23 + thread
		var found fuse.EntryOut
		r.answers(m.fs.Lookup(nil, &in.InHeader, "f", &found), fuse.OK)
		in.NodeId = found.NodeId
		return in
	}
	late, retried := find(1), find(2)
	r.chmodElsewhere("/f")
	first := find(3)
	r.answers(m.fs.Open(nil, first, new(fuse.OpenOut)), fuse.OK)
	r.answers(m.fs.Open(nil, late, new(fuse.OpenOut)), fuse.Status(syscall.ESTALE))
	if again := find(1); again.NodeId != first.NodeId {
		t.Error("the second walk has led to another node")
	}
	r.answers(m.fs.Open(nil, retried, new(fuse.OpenOut)), fuse.OK)
}
