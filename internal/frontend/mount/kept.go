//go:build linux

package mount

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/base/durable"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/sdk/write"
)

// While maxUnkept files wait for room in the spool, no more are opened for writing.
const maxUnkept = 1024

// keeper looks after the saves that have failed.
type keeper struct {
	dir      string
	notebook write.Notebook
	wake     chan struct{}
	unkept   sync.Map // These files, as keys, have the only copy of their bytes: the spool has refused them. Each has its path.
	orphans  sync.Map // The keys are the live writers of closed files whose last saves have failed.
}

func (k *keeper) unkeptCount() (count int) {
	for range k.unkept.Range {
		count++
	}
	return count
}

// report describes the failed saves, whether they are kept or not.
func (k *keeper) report() (*api.FailedSaves, error) {
	var unkept []string
	for _, path := range k.unkept.Range {
		unkept = append(unkept, path.(string))
	}
	return write.Report(k.dir, unkept...)
}

func (k *keeper) poke() {
	select {
	case k.wake <- struct{}{}:
	default:
	}
}

func (f *openFiles) roomToWrite() error {
	if f.keeper.unkeptCount() >= f.maxUnkept {
		return syscall.ENOSPC
	}
	return nil
}

// keep leaves what could not be saved in a local file, and logs where. It runs under the file's mu.
//
// A mount sends it again only if the failure was for want of an answer, since what is refused must never happen.
// Nor does it if a program holds a lock, which the bytes may depend on and must not outlast.
func (f *openFiles) keep(file *openFile, stage api.Save_Stage, why error) {
	file.manual = file.manual || file.state == setAside || !unanswered(why) || f.locks.anyLock()
	o := f.withMetadata(file, write.SaveOptions{Stage: stage, Manual: file.manual && file.bytes.Dirty()})
	path := f.pathOf(file.first)
	kept, err := file.bytes.Keep(f.keeper.dir, o)
	file.unkept = nil
	if err != nil {
		file.unkept = &o
		f.keeper.unkept.Store(file, path)
		f.keeper.poke()
		f.Logger.Error("a file could not be saved, nor its bytes kept yet", "path", path, "error", why, "keeping", err)
		return
	}
	f.Logger.Error("a file could not be saved; coppice resave tries again", "path", path, "error", why, "kept", kept)
	f.keeper.poke()
}

// retire lets go of a file that has ended, and nothing else may then use its bytes. It runs under the file's mu.
func (f *openFiles) retire(file *openFile) {
	if file.unkept != nil {
		return
	}
	if orphan := file.bytes.Orphan(); orphan != nil && file.announced {
		f.keeper.orphans.Store(orphan, nil)
	}
	if !file.manual || !file.announced {
		file.bytes.Close()
		return
	}
	// Its name stays in the entry, and must not pass for that of a live writer.
	go func() {
		defer file.bytes.Close()
		for unanswered(file.bytes.Abandon(f.ctx)) && retry.Sleep(f.ctx, time.Second) {
		}
	}()
}

// keepWaiting offers each file that waits for room to the spool again.
func (f *openFiles) keepWaiting() {
	for key := range f.keeper.unkept.Range {
		file := key.(*openFile)
		if !file.mu.TryLock() {
			continue // It may be waiting through an outage, which must not hold the others up.
		}
		if f.keepAgain(file) {
			f.keeper.unkept.Delete(file)
			file.unkept = nil
			if file.state == ended {
				f.retire(file)
			}
		}
		file.mu.Unlock()
	}
}

// keepAgain reports whether a file's wait is over. It also is if the file has been written or saved since.
func (f *openFiles) keepAgain(file *openFile) bool {
	if file.unkept == nil || file.state == dirty {
		return true
	}
	kept, err := file.bytes.Keep(f.keeper.dir, *file.unkept)
	if err == nil {
		f.Logger.Error("a file that could not be saved is kept now; coppice resave tries again",
			"path", f.pathOf(file.first), "kept", kept)
	}
	return err == nil
}

// tendKept sends kept saves again, an earlier mount's too, and keeps the servers told of those that remain.
func (f *openFiles) tendKept() {
	ticker := time.NewTicker(f.timing.resave)
	defer ticker.Stop()
	told := false // The servers may have a report that is not empty.
	for {
		f.keepWaiting()
		f.resave(f.ctx)
		report, err := f.keeper.report()
		if err == nil && (told || report.Count > 0) {
			err = admin.Of(f.Client).ReportFailedSaves(f.ctx, report)
			told = err != nil || report.Count > 0
		}
		select {
		case <-f.ctx.Done():
			return
		case <-ticker.C:
		case <-f.keeper.wake:
		}
	}
}

func (f *openFiles) resave(ctx context.Context) {
	finished, errFinishing := f.writes.FinishNoted(ctx, f.keeper.notebook.Dir)
	saved, errSaving := f.writes.ResaveAll(ctx, f.keeper.dir)
	if err := errors.Join(errFinishing, errSaving); err != nil && ctx.Err() == nil {
		f.Logger.Warn("kept saves could not be made yet", "error", err)
	}
	for orphan := range f.keeper.orphans.Range {
		if f.writes.Settle(ctx, orphan.(*write.Orphan)) {
			f.keeper.orphans.Delete(orphan)
		}
	}
	if count := finished + saved; count > 0 {
		f.Logger.Info("kept saves have been made good", "files", count)
	}
}

// keepAtLast follows the unmount. It returns once the spool has every failed save, however long that takes.
func (f *openFiles) keepAtLast() {
	for {
		f.keepWaiting()
		if report, err := f.keeper.report(); err == nil && report.Count > 0 {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(f.ctx), tendEvery)
			_ = admin.Of(f.Client).ReportFailedSaves(ctx, report) // The next mount with this spool tries again.
			cancel()
		}
		waiting := f.keeper.unkeptCount()
		if waiting == 0 {
			return
		}
		f.Logger.Error("the mount ends once the spool has room for its failed saves; if it is killed, they are lost",
			"files", waiting, "dir", f.keeper.dir)
		select {
		case <-time.After(f.timing.resave):
		case <-f.keeper.wake:
		}
	}
}

// makeOwnDir returns a directory in the spool that is this user's own. Users may share a spool, but
// another's directory would either refuse the bytes, or let that user remove and forge them.
func makeOwnDir(spool, name string) (string, error) {
	var s unix.Stat_t
	if err := unix.Stat(spool, &s); err != nil {
		return "", fmt.Errorf("stat %s: %w", spool, err)
	}
	if int(s.Uid) == os.Geteuid() && s.Mode&0o022 == 0 {
		return filepath.Join(spool, name), nil // Nobody else can make it, so it is made when it is needed.
	}
	for _, name := range []string{name, fmt.Sprint(name, "-", os.Geteuid())} {
		dir := filepath.Join(spool, name)
		if _, err := os.Lstat(dir); errors.Is(err, fs.ErrNotExist) {
			_ = durable.MkdirAll(dir, 0o700) // Another user may be quicker.
		}
		if err := unix.Lstat(dir, &s); err != nil {
			return "", fmt.Errorf("cannot make %s: %w", dir, err)
		}
		if int(s.Uid) == os.Geteuid() {
			return dir, nil
		}
	}
	return "", fmt.Errorf("the directories for failed saves in %s belong to another user: choose another spool", spool)
}
