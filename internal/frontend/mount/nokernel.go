//go:build linux

package mount

import (
	"context"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/internal/frontend/fusedev"
)

// Handlers is a mount that no kernel serves. Tests and benchmarks make its requests.
type Handlers struct {
	fuse.RawFileSystem
	fs      *fileSystem
	tending *sync.WaitGroup
}

// StartHandlers is Start, for a device from fusedev.WithoutKernel.
func StartHandlers(ctx context.Context, config Config, device *fusedev.Device) (*Handlers, error) {
	f, err := newFileSystem(ctx, config)
	if err != nil {
		return nil, err
	}
	f.beginLife(ctx)
	f.device = device
	close(f.mounted)
	f.startLeases()
	return &Handlers{RawFileSystem: f, fs: f, tending: f.startTending()}, nil
}

// Released is RELEASE. It does not wait.
func (h *Handlers) Released(node, handle uint64) { h.fs.files.released(node, handle) }

// Settle waits until the files that have been released are finished.
func (h *Handlers) Settle(ctx context.Context) error { return h.fs.files.awaitAllCloses(ctx) }

// Stop ends all that the mount does in the background, and abandons what is not saved.
func (h *Handlers) Stop() {
	h.fs.close()
	_ = h.Settle(context.Background()) // It cannot fail.
	h.tending.Wait()
	_ = h.fs.files.keeper.notebook.Close() // Otherwise the next mount removes it.
}
