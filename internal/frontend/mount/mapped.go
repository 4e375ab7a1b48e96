//go:build linux

package mount

// What a program writes through a shared mapping stays in the kernel's pages. The mount hears of it only by a
// write-back: at msync, close and munmap, when it asks for one or has the pages dropped, or whenever the kernel likes.
//
// Invariants:
//   - The kernel keeps no copy of a page whose write-back fails. So no outage, quota or lost lock refuses one: it is
//     the save that fails, and keeps the bytes. If the spool itself has no room, the file is never finished.
//   - No close follows the last write-back of a mapping, and nobody waits for the RELEASE that saves it. So the writer
//     is live before a write-back is answered, and whoever reads the file next has this mount asked.
//   - The mount never stores a byte in the kernel's pages, since any of them may be dirty.

import (
	"context"
	"errors"
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/frontend/kernelnames"
	"github.com/coppicefs/coppice/internal/sdk/write"
)

// writeBack takes pages that a mapping has changed.
func (f *fileCalls) writeBack(ctx context.Context, h *handle, data []byte, offset int64) error {
	file, _ := f.table.lockToWrite(context.WithoutCancel(ctx), h) // It cannot fail.
	defer file.mu.Unlock()
	f.becomeLive(ctx, file)
	file.written = true
	f.noteWrite(h)
	err := f.holdPages(ctx, h, data, offset)
	if err != nil && file.state <= failed && f.files.save(ctx, file, write.SaveOptions{}) == nil {
		err = f.holdPages(ctx, h, data, offset) // The save has freed the file's room in the spool.
	}
	f.files.modified(file, false)
	if err != nil && file.state != setAside {
		f.files.withdraw(file)
		f.files.keep(file, api.Save_WRITING, errors.Join(errPagesLost, err))
	}
	return err
}

// holdPages leaves out the bytes that are older than a write: see bypass.go. It runs under the file's mu.
func (f *fileCalls) holdPages(ctx context.Context, h *handle, data []byte, offset int64) error {
	for start, end := range f.upToDate(h.node, offset, len(data)).All() {
		if err := h.file.bytes.Hold(ctx, data[int64(start)-offset:int64(end)-offset], int64(start)); err != nil {
			return err
		}
	}
	return nil
}

var errPagesLost = errors.New("the spool had no room for pages of a mapping, which are lost")

// becomeLive puts the writer's name in the entry, under a lease that lasts. If that fails, the timer's save does it,
// and no more write-backs wait until then. It runs under the file's mu.
func (f *fileCalls) becomeLive(ctx context.Context, file *openFile) {
	if file.state > dirty || file.failure != nil {
		return
	}
	// A file that has the name is unfinished in any case, so that is not worth waiting through an outage for.
	briefly, cancel := context.WithTimeout(ctx, tendEvery)
	defer cancel()
	live, err := file.bytes.StaysNamed(briefly)
	if err == nil && !live {
		err = f.files.save(ctx, file, write.SaveOptions{})
	}
	file.failure = err
}

// collectPages has the kernel write back what mappings have changed in a file. No mutex may be held.
func (f *openFiles) collectPages(file *openFile) {
	var numbers []uint64
	f.table.locked(func() {
		for n := range file.nodes {
			if n.mayHaveDirtyPages() {
				numbers = append(numbers, n.number)
			}
		}
	})
	for _, number := range numbers {
		f.kernel().InodeNotify(number, 0, 0) // It waits for the write-back of each page that it drops.
	}
}

// tendMappings has the kernel write changed pages back in time for the timer's save. Linux alone waits for 30 s.
// To drop the pages would have every large mapping read again, so a helper process syncs the mount: see shorten.go.
func (f *openFiles) tendMappings() {
	for retry.Sleep(f.ctx, f.timing.writeBack) {
		var device uint64
		f.table.locked(func() {
			for id := range f.table.files {
				if slices.ContainsFunc(f.table.open[id], (*node).mayHaveDirtyPages) {
					device = f.table.device
				}
			}
		})
		if device != 0 && deviceOf(f.dir) == device {
			_ = kernelnames.WriteBack(f.ctx, f.dir) // If that fails, it is left to the kernel.
		}
	}
}
