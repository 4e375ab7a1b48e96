//go:build linux

package mount

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

var mappingSeeds = flag.Uint64("mapping-seeds", 12, "how many stories of a mapped file to try")

// One program writes a file through a mapping and a descriptor, while answers are lost and locks end. Another mount
// writes the file's last page. Whatever fails, the tree has every page once the kept saves have been made.
func TestRandomWritesThroughAMappingOutlastOutagesAndLostLocks(t *testing.T) {
	for seed := range *mappingSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, random := newRig(t), rand.New(rand.NewPCG(seed, 0))
			var out, lost atomic.Bool
			m := r.tappedMount(&out, func(write *api.Write) {
				if out.Load() && lost.Load() && len(write.Ops) > 0 {
					lose(write)
				}
			})
			other, want := r.mount(Config{}), []byte("0000000")
			r.replace("/f", pages(string(want)))
			r.replace("/lock", "")
			file, lock := r.open(m.at("f"), 0, ""), r.openToRead(m.at("lock"))
			p, inLock := r.mapShared(file), false
			mayFail := func(err error) bool {
				if err != nil && !errors.Is(err, syscall.ETIMEDOUT) && !errors.Is(err, syscall.EHOSTDOWN) {
					r.fails(err, syscall.EIO)
				}
				return err == nil
			}
			for step := range 40 {
				page, letter, choice := random.IntN(len(want)-1), byte('A'+step), random.IntN(24)
				t.Log("step", step, "choice", choice, "page", page, "out", out.Load(), "lost", lost.Load())
				switch {
				case choice < 7:
					p.fill(page, string(letter))
					want[page] = letter
				case choice < 9:
					if _, err := file.WriteAt([]byte(pages(string(letter))), int64(page*os.Getpagesize())); mayFail(err) {
						want[page] = letter
					} else if !r.mapsDirectly() { // Linux has copied the write over what the mapping had stored there.
						p.fill(page, string(want[page]))
					}
				case choice < 13:
					if mayFail(p.sync()) && !out.Load() {
						got, _, err := r.other.WithUnfinished().ReadFile(t.Context(), "/f")
						r.same("after a sync", got, err, pages(string(want)))
					}
				case choice < 17:
					lost.Store(random.IntN(2) == 0)
					out.Store(!out.Load())
				case choice < 18:
					m.attend()
				case choice < 19:
					_, err := os.Stat(m.at("f"))
					mayFail(err)
				case out.Load(): // The rest would wait for the mount.
				case choice < 21:
					theirs := r.open(other.at("f"), 0, "")
					_, err := theirs.WriteAt([]byte(pages(string(letter))), int64((len(want)-1)*os.Getpagesize()))
					r.ok(errors.Join(err, theirs.Close()))
					want[len(want)-1] = letter
				case !inLock:
					inLock = mayFail(flock(lock, unix.LOCK_EX))
				default:
					if choice == 23 {
						r.endLeases()
					}
					mayFail(flock(lock, unix.LOCK_UN))
					inLock = false
				}
			}
			r.ok(p.end())
			closed := mayFail(file.Close())
			out.Store(false)
			r.ok(lock.Close())
			r.settle()
			r.await("all kept saves are made", func() bool {
				records, _ := filepath.Glob(filepath.Join(m.spool, "kept", "*"+client.RecordSuffix))
				for _, record := range records { // The mount may be sending it too.
					_, err := r.other.Internal().Files.Resave(t.Context(), record, "")
					t.Log("resave:", err)
				}
				return len(records) == 0
			})
			got, _, err := r.other.WithUnfinished().ReadFile(t.Context(), "/f")
			var letters strings.Builder
			for at := 0; at < len(got); at += os.Getpagesize() {
				letters.WriteByte(got[at])
			}
			r.same(fmt.Sprint("the pages ", letters.String(), " for ", string(want)), got, err, pages(string(want)))
			if closed {
				r.comesToHold("/f", pages(string(want)))
			}
		})
	}
}
