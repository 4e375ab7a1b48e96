//go:build linux

package mount

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// garbledStream takes the outcomes out of the answers to writes while deaf is set.
type garbledStream struct {
	grpc.ClientStream
	deaf *atomic.Bool
}

func (s garbledStream) RecvMsg(m any) error {
	err := s.ClientStream.RecvMsg(m)
	frame, _ := m.(*api.Responses)
	for _, response := range frame.GetResponses() {
		if response.GetOutcome() != nil && s.deaf.Load() {
			response.Response = nil
		}
	}
	return err
}

// garbledMount leaves each write in doubt while deaf is set. That takes no timeout, so it need not have a short one.
func (r *rig) garbledMount(deaf *atomic.Bool) mounted {
	config := r.cluster.Config("")
	config.DialOptions = append(config.DialOptions, grpc.WithStreamInterceptor(func(
		ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, o ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		stream, err := open(ctx, desc, conn, method, o...)
		return garbledStream{stream, deaf}, err
	}))
	c, err := client.Dial(r.Context(), config)
	r.ok(err)
	r.Cleanup(func() { c.Close() })
	return r.mount(Config{Client: c})
}

func TestResaveKnowsTheEmptyFileThatAMountMadeWhileASaveWasInDoubt(t *testing.T) {
	r := newRig(t)
	var deaf atomic.Bool
	m := r.garbledMount(&deaf)
	r.committed(r.other.Mkdir(t.Context(), "/run", client.MkdirOptions{}))
	r.replace("/other", "")
	_, _, err := m.fs.Client.Mark(t.Context(), "/other", client.MarkOptions{}) // That gives the mount its lease.
	r.ok(err)
	file := r.open(m.at("run/log"), os.O_CREATE|os.O_APPEND, "result")
	r.committed(r.other.SetQuota(t.Context(), "/run", client.Quota{Bytes: 1})) // It refuses every save, but not an empty file.

	deaf.Store(true)
	r.fails(file.Sync(), syscall.ETIMEDOUT)
	_, err = file.WriteString("refused") // It cannot settle the doubt, and lets the timer try again.
	r.fails(err, syscall.ETIMEDOUT)
	deaf.Store(false)
	r.await("the timer has made the file", func() bool {
		m.attend()
		_, err := r.other.Stat(t.Context(), "/run/log")
		return err == nil
	})
	r.fails(file.Close(), syscall.EDQUOT)
	r.awaitReleases(m)

	r.committed(r.other.SetQuota(t.Context(), "/run", client.Quota{}))
	records, _ := filepath.Glob(filepath.Join(m.fs.keptDir(), "*"+client.RecordSuffix))
	if len(records) != 1 {
		t.Fatalf("kept %q", records)
	}
	r.await("the mount has let go of what it kept", func() bool {
		_, err = r.other.Resave(t.Context(), records[0], "")
		return !errors.Is(err, syscall.EWOULDBLOCK)
	})
	r.ok(err)
	r.holds("/run/log", "result")
}
