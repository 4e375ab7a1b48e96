package access_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"runtime"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// A frame of empty requests is two bytes for each on the wire, and over 70 once it is decoded. A session whose
// client does not read holds the decoded frame for as long as it likes. It measures the heap, so it runs alone.
func TestADecodedFrameCountsForWhatItTakesInMemory(t *testing.T) {
	const limit = 96 << 20
	limited := func(_ int, cfg *server.NodeConfig) { cfg.TokenLimits = access.Limits{Memory: limit} }
	l := lab{t, &shared{cluster: servertest.Start(t, 1, servertest.WithKeys(t), limited)}}
	l.admin = l.cluster.Client()
	reader := l.credential("r:/nothing", 0)
	heap := func() int64 {
		runtime.GC()
		var m runtime.MemStats
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	frame := bytes.Repeat([]byte{1<<3 | 2, 0}, api.MaxElements)
	message := binary.BigEndian.AppendUint32([]byte("\xc0ppice bare stream 1\r\n\r\n\r\na"), uint32(len(reader.Bearer())))
	message = append(binary.BigEndian.AppendUint32(append(message, reader.Bearer()+"m"...), uint32(len(frame))), frame...)
	before := heap()

	for range 14 {
		conn := l.rawConnection("h2")
		_, _ = conn.Write(message) // The server may refuse it, and hang up.
		// If it does not, these answers show that it has decoded the frame.
		_, _ = io.CopyN(io.Discard, conn, 10_000)
	}
	if grown := heap() - before; grown > 4*limit {
		t.Errorf("a token with a limit of %d MiB makes the server hold %d MiB, and is charged for %d MiB",
			limit>>20, grown>>20, l.usage(reader.GetToken().GetName()).GetMemoryBytes()>>20)
	}
}
