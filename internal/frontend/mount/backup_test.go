//go:build linux

package mount

import (
	"context"
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

func TestABackupWaitsForTheFinishOfAFileThatHasBeenClosed(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	file := r.open(m.at("f"), os.O_CREATE, "all of it")
	mapping, err := syscall.Mmap(int(file.Fd()), 0, 1, syscall.PROT_READ, syscall.MAP_SHARED)
	r.ok(errors.Join(err, file.Close()))
	begin := func(limit time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		take := &api.HoldCollectionRequest{Nonce: 1, Step: api.HoldCollectionRequest_TAKE}
		_, err := conn.Unary(ctx, r.other.Internal().Conn, api.NewAdminClient, api.AdminClient.HoldCollection, take)
		return err
	}
	resume := m.stall()
	r.ok(syscall.Munmap(mapping))
	if begin(time.Second) == nil {
		t.Error("the backup had its version before the mount had answered")
	}
	resume()
	r.ok(begin(time.Minute))
}
