package clustertest

import (
	"os"
	"syscall"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/sdk/write"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// It runs by itself, since the limit is that of the whole process.
func TestTheKeptSavesOfOpenFilesLeaveDescriptorsForConnections(t *testing.T) {
	const most = 256
	c, ctx, spool := servertest.Start(t, 1).Client(), t.Context(), t.TempDir()
	must(t)(c.Put(ctx, "/f", nil, client.PutOptions{}))
	var usual syscall.Rlimit
	ok(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	ok(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: most, Max: usual.Max}))
	defer func() { ok(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)) }()

	var h *write.Handle
	for refusal := error(nil); refusal == nil; _, refusal = h.Keep(spool, write.SaveOptions{}) {
		h = servertest.OpenFile(t, c, "/f")
		ok(t, second(h.Append(ctx, []byte("a line"))))
	}
	for range most / 8 {
		file, err := os.Open(os.DevNull)
		ok(t, err)
		defer file.Close()
	}
	ok(t, second(h.Keep(spool, finishing))) // A file that has been closed does not keep its descriptor.
}
