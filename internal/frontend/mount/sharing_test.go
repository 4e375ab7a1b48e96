//go:build linux

package mount

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestAppendsFromManyMountsAllArrive(t *testing.T) {
	const mounts, lines = 4, 20
	r := newRig(t)
	var want []string
	var all sync.WaitGroup
	for i := range mounts {
		m := r.mount(Config{NoLeases: i%2 == 0})
		var own []string
		for j := range lines {
			own = append(own, fmt.Sprintln(i, j, strings.Repeat("x", 300*j)))
		}
		want = append(want, own...)
		all.Go(func() {
			for _, line := range own {
				if err := appendTo(m.at("log"), []byte(line)); err != nil {
					t.Error(err)
				}
				if data, err := os.ReadFile(m.at("log")); err != nil || !bytes.Contains(data, []byte(line)) || bytes.IndexByte(data, 0) >= 0 {
					t.Errorf("after %.8q, %d bytes were read: %v", line, len(data), err)
				}
			}
		})
	}
	all.Wait()
	r.settle()
	data, _, err := r.other.ReadFile(t.Context(), "/log")
	r.ok(err)
	slices.Sort(want)
	if got := slices.Sorted(strings.Lines(string(data))); !slices.Equal(got, want) {
		t.Fatalf("%d lines, want %d", len(got), len(want))
	}
	if trash := r.trash(); len(trash) > 0 {
		t.Fatal("the trash has", trash)
	}
}

func TestTwoMountsWriteTwoHalves(t *testing.T) {
	r := newRig(t)
	a, b, text := r.mount(Config{}), r.mount(Config{}), noise(1<<20)
	first := r.open(a.at("f"), os.O_CREATE, text[:len(text)/2])
	second := r.open(b.at("f"), os.O_CREATE, "")
	_, err := second.WriteAt([]byte(text[len(text)/2:]), int64(len(text)/2))
	r.ok(errors.Join(err, second.Sync(), first.Sync()))
	r.holdsUnfinished("/f", text)
	r.shows(a.at("f"), text) // Both still have it open.
	r.shows(b.at("f"), text)
	if trash := r.trash(); len(trash) > 0 {
		t.Fatal("the trash has", trash)
	}
}

func TestOfTwoWritesToOneRangeTheLoserIsInTheTrash(t *testing.T) {
	r := newRig(t)
	a, b := r.mount(Config{}), r.mount(Config{})
	winner := r.open(a.at("f"), os.O_CREATE, "1234")
	r.ok(winner.Sync())
	r.ok(r.open(b.at("f"), 0, "loser").Close())
	_, err := winner.WriteAt([]byte("won"), 0)
	r.ok(err)
	r.shows(a.at("f"), "woner")
	r.ok(winner.Close())
	r.holds("/f", "woner")
	if got := r.trash()["/f"]; !slices.Contains(got, uint64(len("loser"))) {
		t.Fatal("the trash has", got)
	}
}

func TestAFileIsReplacedUnderItsWriters(t *testing.T) {
	r := newRig(t)
	m, text := r.mount(Config{}), noise(200_000)
	for _, name := range []string{"patched", "log"} {
		r.write(m.at(name), text)
	}
	patched := r.open(m.at("patched"), 0, "header")
	log := r.open(m.at("log"), os.O_APPEND, "line")
	for _, path := range []string{"/patched", "/log"} {
		r.committed(r.other.Put(t.Context(), path, []byte("new"), client.PutOptions{Replace: true}))
	}
	r.ok(log.Close())
	r.closesDisplaced(m, patched, "/patched")
	r.holds("/patched", "header"+text[6:])
	r.holds("/log", "newline")
	if got := r.trash()["/patched"]; !slices.Contains(got, uint64(len("new"))) {
		t.Fatal("the trash has", got)
	}
}

func TestOutputThatIsUnlinkedIsNotSwallowed(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	file, err := os.Create(m.at("scratch"))
	r.ok(errors.Join(err, os.Remove(m.at("scratch")), file.Close()))
	file, err = os.OpenFile(m.at("out"), os.O_WRONLY|os.O_CREATE, 0o644)
	r.ok(err)
	_, err = file.WriteString("before")
	r.ok(errors.Join(err, os.Remove(m.at("out"))))
	_, err = file.WriteString("after")
	r.ok(err)
	r.ok(file.Close())
	r.trashed("/out", "beforeafter")
}

func TestCreatingAFileNeedsNoRightToDelete(t *testing.T) {
	r := newRig(t, servertest.WithKeys(t))
	m, text := r.mountAs("writer", &admin.Grant{Path: "/", Read: true, Write: true}), noise(200_000)
	for i, flags := range []int{0, os.O_EXCL, os.O_TRUNC, os.O_APPEND} {
		name := fmt.Sprint("/", i)
		file := r.open(m.at(name), os.O_CREATE|flags, "")
		r.ok(file.Sync())
		_, err := file.WriteString(text)
		r.ok(errors.Join(err, file.Close()))
		r.holds(name, text)
	}
}

func TestHolesAndCopiesUploadNothing(t *testing.T) {
	r := newRig(t)
	m, text := r.mount(Config{}), noise(2*leastShared)
	r.write(m.at("source"), text)
	stored := func() int64 {
		usage, err := r.cluster.Store.Usage(t.Context(), r.cluster.Store.Config.Prefix+"data/")
		r.ok(err)
		return usage.Bytes
	}
	before := stored()
	source, target := r.open(m.at("source"), 0, ""), r.open(m.at("target"), os.O_CREATE, "head")
	n, err := unix.CopyFileRange(int(source.Fd()), new(int64(5)), int(target.Fd()), nil, 1<<30, 0)
	if err != nil || n != len(text)-5 {
		t.Fatal(n, err)
	}
	r.ok(target.Close())
	r.holds("/target", "head"+text[5:])
	r.ok(os.Truncate(m.at("target"), 1<<40))
	if after := stored(); before == 0 || after != before {
		t.Fatalf("%d bytes were stored, and now %d are", before, after)
	}
}

// This is the method of fsx. Each mount keeps a handle open throughout, so that its node has to catch up.
func TestRandomChangesFromTwoMountsInTurnMatchALocalFile(t *testing.T) {
	for _, stayOpen := range []bool{false, true} {
		t.Run(fmt.Sprint("stayOpen=", stayOpen), func(t *testing.T) {
			r := newRig(t)
			mounts := []mounted{r.mount(Config{}), r.mount(Config{})}
			localPath := t.TempDir() + "/f"
			r.write(localPath, "")
			r.write(mounts[0].at("f"), "")
			if stayOpen {
				r.open(mounts[0].at("f"), 0, "")
				r.open(mounts[1].at("f"), 0, "")
			}
			rng, data := rand.New(rand.NewPCG(5, 6)), []byte(noise(1<<18))
			for turn := range *turns {
				flags := []int{0, 0, 0, 0, os.O_APPEND, os.O_TRUNC}[rng.IntN(6)]
				if stayOpen && flags == os.O_TRUNC {
					flags = 0
				}
				files := [2]*os.File{r.open(localPath, flags, ""), r.open(mounts[rng.IntN(2)].at("f"), flags, "")}
				for step := range 10 {
					change := randomChange(rng, data)
					var seen [2][]byte
					for i, file := range files {
						r.ok(change(file))
						info, err := file.Stat()
						r.ok(err)
						seen[i], err = io.ReadAll(io.NewSectionReader(file, 0, info.Size()+1))
						r.ok(err)
					}
					r.same(fmt.Sprint("turn ", turn, ", step ", step), seen[1], nil, string(seen[0]))
				}
				r.ok(errors.Join(files[0].Close(), files[1].Close()))
				want, err := os.ReadFile(localPath)
				r.ok(err)
				if stayOpen {
					got, _, err := r.other.WithUnfinished().ReadFile(t.Context(), "/f")
					r.same("/f", got, err, string(want))
				} else {
					r.holds("/f", string(want))
				}
			}
		})
	}
}

func randomChange(rng *rand.Rand, data []byte) func(*os.File) error {
	some := func() int { return rng.IntN(1 << (3 * (1 + rng.IntN(6)))) }
	offset := int64(some())
	part := data[len(data)-some():]
	switch rng.IntN(8) {
	case 0:
		return (*os.File).Sync
	case 1, 2:
		return func(file *os.File) error { return file.Truncate(offset) }
	}
	return func(file *os.File) error {
		_, err := unix.Pwrite(int(file.Fd()), part, offset) // With O_APPEND, Linux ignores the offset.
		return err
	}
}

var turns = flag.Int("turns", 20, "how often the randomized test opens its file")

// The source has been edited, so only its extents tell that it refers to an object.
func TestACopyOfAnImportedFileHasBytesOfItsOwn(t *testing.T) {
	const size = 2 * leastShared
	r := newRig(t)
	m := r.mount(Config{})
	object := &api.Reference{Bucket: fakestore.ArchiveBucket, Key: fakestore.DefaultArchive().Key(0), Size: size}
	r.committed(r.other.PutReference(t.Context(), "/source", object, client.PutOptions{}))
	r.ok(r.open(m.at("source"), 0, "head").Close())
	want, err := os.ReadFile(m.at("source"))
	r.ok(err)

	target := r.open(m.at("by-mount"), os.O_CREATE, "")
	_, err = target.ReadFrom(r.openToRead(m.at("source")))
	r.ok(errors.Join(err, target.Close()))
	r.holds("/by-mount", string(want))

	w, err := r.other.OpenWriter(t.Context(), "/by-writer", client.WriterOptions{Create: true})
	r.ok(err)
	r.ok(w.CopyRange(0, r.other.View, "/source", 0, size))
	w.Close()
	r.holds("/by-writer", string(want))

	usage, err := r.cluster.Store.Usage(t.Context(), r.cluster.Store.Config.Prefix+"data/")
	if err != nil || usage.Bytes < 2*size {
		t.Fatalf("two copies have stored %d bytes: %v", usage.Bytes, err)
	}
}
