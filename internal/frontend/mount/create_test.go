//go:build linux

package mount

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/server"
)

func (r *rig) sharedMounts() [2]mounted {
	if os.Geteuid() != 0 {
		r.Skip("it takes root")
	}
	return [2]mounted{r.mount(Config{AllowOther: true}), r.mount(Config{AllowOther: true})}
}

func TestThreadsThatCreateInOneDirectoryShareCommitsIfTheKernelChecksPermissions(t *testing.T) {
	const threads = commit.MaxUnpublished + 2
	var storing sync.RWMutex // While it is held no commit is stored, so the creates meet however slowly they come.
	r := newRig(t, func(_ int, cfg *server.NodeConfig) {
		cfg.Commit.AtPoint = func(_ context.Context, point commit.Point) {
			if point == commit.BeforeStore {
				storing.RLock()
				defer storing.RUnlock()
			}
		}
	})
	mounts := r.sharedMounts()
	round := 0
	r.await("two creates have one version", func() bool {
		round++
		storing.Lock()
		var meeting sync.WaitGroup
		defer meeting.Wait()
		meeting.Go(func() {
			defer storing.Unlock()
			r.await("all creates are under way", func() bool { return mounts[0].promised() == threads })
		})
		var versions [threads]uint64
		r.inParallel(threads, threads, func(i int) error {
			path := fmt.Sprintf("/%d-%d", round, i)
			file, err := os.Create(mounts[0].at(path))
			if err != nil {
				return err
			}
			info, errCommitted := r.other.Stat(t.Context(), path)
			versions[i] = info.GetAttached()
			here, errHere := file.Stat()
			there, errThere := os.Stat(mounts[1].at(path))
			if err := errors.Join(errCommitted, errHere, errThere, file.Close()); err != nil {
				return err
			}
			if a, b := inodeIn(here), inodeIn(there); a != b {
				return fmt.Errorf("%s has the inode numbers %d and %d", path, a, b)
			}
			return nil
		})
		slices.Sort(versions[:])
		return len(slices.Compact(versions[:])) < threads
	})
}

// promised counts the creates that are being committed outside their directory's lock.
func (m mounted) promised() (count int) {
	m.fs.table.locked(func() {
		for _, inDirectory := range m.fs.table.promises {
			count += len(inDirectory)
		}
	})
	return count
}

func inodeIn(info os.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

func TestOfThreadsThatCreateOneNameOutsideTheDirectorysLockOneWins(t *testing.T) {
	const threads = 6
	r := newRig(t)
	mounts := r.sharedMounts()
	for round := range 10 {
		dir := fmt.Sprint("/", round)
		r.ok(os.Mkdir(mounts[0].at(dir), 0o755))
		var winners atomic.Int64
		r.inParallel(threads, threads, func(i int) error {
			file, err := os.OpenFile(mounts[i%2].at(dir+"/lock"), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
			if errors.Is(err, os.ErrExist) {
				return nil
			}
			winners.Add(1)
			return errors.Join(err, file.Close())
		})
		if winners.Load() != 1 {
			t.Fatal("O_EXCL had", winners.Load(), "winners")
		}

		// Each mount's openers share one file, so each sees at once what the others there have written.
		var files [threads]*os.File
		r.inParallel(threads, threads, func(i int) (err error) {
			files[i], err = os.OpenFile(mounts[i%2].at(dir+"/log"), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o644)
			return err
		})
		for _, file := range files {
			r.more(file, "x")
		}
		for _, file := range files {
			r.reads(file, strings.Repeat("x", threads/2))
		}
		for _, file := range files {
			r.ok(file.Close())
		}
		r.holds(dir+"/lock", "")
		r.holds(dir+"/log", strings.Repeat("x", threads))
	}
}
