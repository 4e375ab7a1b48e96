//go:build linux

package mount

import (
	"context"
	"log/slog"
	"os"
	"sync"
	"syscall"
	"testing"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/frontend/fusedev"
	"github.com/coppicefs/coppice/internal/lab/onefile"
	"github.com/coppicefs/coppice/internal/sdk/lease"
)

// This file is all that package onefile knows of the mount's insides. It stands in for Start and serve.

// unmounted is a mount's handlers, with no kernel.
type unmounted struct {
	*fileSystem
	tending sync.WaitGroup
}

func newStage(t *testing.T) *onefile.Stage {
	device := endedDevice(t)
	return onefile.NewStage(t, func(ctx context.Context, c *client.Client, spool string, drain func()) (onefile.Handlers, error) {
		f, err := newFileSystem(ctx, Config{Client: c, Spool: spool, Logger: slog.New(slog.DiscardHandler)})
		if err != nil {
			return nil, err
		}
		f.ctx, f.cancel = context.WithCancel(ctx)
		f.device = device
		close(f.mounted)
		f.names.leases = lease.Start(f.conn, lease.Options{Asked: func(ctx context.Context, q *api.Question) {
			drain()
			f.asked(ctx, q)
			f.files.awaitAllCloses(ctx) // The handler does not wait for them if the device's own drain has failed.
		}})
		u := &unmounted{fileSystem: f}
		u.tending.Go(f.tend)
		u.tending.Go(f.files.tendKept)
		return u, nil
	})
}

func (u *unmounted) Released(node, handle uint64) { u.files.released(node, handle) }

func (u *unmounted) Stop() {
	u.close()
	u.files.awaitAllCloses(context.Background())
	u.tending.Wait()
	u.files.keeper.notebook.Close()
}

// endedDevice returns a device that refuses every notification. It ends at its first read.
func endedDevice(t *testing.T) *fusedev.Device {
	fd, err := syscall.Open(os.DevNull, syscall.O_WRONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	from := fusedev.Paused{Init: make([]byte, unsafe.Sizeof(fuse.InitIn{}))}
	options := &fuse.MountOptions{Logger: slog.NewLogLogger(slog.DiscardHandler, slog.LevelWarn)}
	device := fusedev.Adopt("", fd, from, fuse.NewDefaultRawFileSystem(), options, nil)
	device.Wait()
	return device
}
