package access_test

import (
	"bufio"
	"runtime"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// gRPC keeps each frame of an unfinished message apart, and a token is charged only for the bytes in them.
// It measures the heap, so it runs alone.
func TestAMessageInFramesOfOneByteCountsForWhatItTakesInMemory(t *testing.T) {
	const limit = 16 << 20
	limited := func(_ int, cfg *server.NodeConfig) { cfg.TokenLimits = access.Limits{Memory: limit} }
	l := lab{t, &shared{cluster: servertest.Start(t, 1, servertest.WithKeys(t), limited)}}
	l.admin = l.cluster.Client()
	h := l.holder("w:/p")
	heap := func() int64 {
		runtime.GC()
		runtime.GC()
		var m runtime.MemStats
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	before := heap()

	conn := l.stallGRPC(h.Bearer(), 0)
	l.ok(conn.SetWriteDeadline(time.Now().Add(90 * time.Second)))
	out := bufio.NewWriter(conn)
	frames := http2.NewFramer(out, nil)
	var err error
	for sent := 0; sent < limit*3/4 && err == nil; sent++ {
		err = frames.WriteData(1, false, []byte{0}) // The server may hang up.
	}
	_ = out.Flush()
	if err == nil {
		l.awaitRead(conn)
	}
	if grown := heap() - before; grown > 6*limit {
		t.Errorf("a token with a limit of %d MiB makes the server hold %d MiB, and is charged for %d MiB",
			limit>>20, grown>>20, l.usage(h.name()).GetMemoryBytes()>>20)
	}
}
