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
	t.Run("by the timer", func(t *testing.T) { resaveOntoOwnEmptyFile(t, mounted.attend) })
	// The timer first settles the doubt, but it goes on if the servers have forgotten.
	t.Run("with the doubt unsettled", func(t *testing.T) {
		resaveOntoOwnEmptyFile(t, func(m mounted) {
			n := m.fs.nodes.beingWritten()[0]
			n.mu.Lock()
			defer n.mu.Unlock()
			_ = m.fs.markAhead(n) // It is called until the file is there.
		})
	})
}

func resaveOntoOwnEmptyFile(t *testing.T, makeFile func(mounted)) {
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
		makeFile(m)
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
