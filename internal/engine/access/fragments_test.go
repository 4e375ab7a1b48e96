package access_test

import (
	"io"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// A reader counts a buffer by its bytes, and must not first collect a signed request for each of its extents, since a writer
// can make those one byte each. The reader may be a server's console, or an S3 endpoint. It measures the heap, so it runs alone.
func TestAFileOfTinyExtentsCannotTakeItsReadersMemory(t *testing.T) {
	l := lab{t, &shared{cluster: servertest.Start(t, 1, servertest.WithKeys(t))}}
	l.admin = l.cluster.Client()
	l.prepare("mkdir /p")
	writer := l.holder("w:/p")
	lease, err := writer.NewWriteLease(l.Context(), time.Hour)
	l.ok(err)
	chunk, err := lease.UploadChunk(l.Context(), []byte("x"))
	l.ok(err)
	edits := slices.Repeat([]*api.Edit{{Append: true, Content: &api.Edit_Chunk{Chunk: lease.Range(chunk)}}}, api.MaxEdits)
	var written uint64 // A later version may only announce a checkpoint, and then no checkpoint follows it.
	for range 5 {
		written, err = writer.Apply(l.Context(), &api.Op{Op: &api.Op_Patch{Patch: &api.Patch{Path: "/p/f", Create: true, Edits: edits}}})
		if err != nil {
			return // A refusal would do too.
		}
	}
	l.cluster.Await(0, func(s *api.ServerStatus) bool { return s.GetCheckpointed() >= written })

	const budget = 16 << 20
	config := l.cluster.Config(l.cluster.Admin)
	config.Budget = client.NewBudget(budget)
	reader, err := client.Dial(l.Context(), config)
	l.ok(err)
	defer reader.Close()
	heap := func() int64 {
		runtime.GC()
		var m runtime.MemStats
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	before := heap()
	file, err := reader.Open(l.Context(), "/p/f")
	l.ok(err)
	defer file.Close()
	_, err = io.ReadFull(file, make([]byte, 1))
	l.ok(err)
	if grown := heap() - before; grown > 80<<20 {
		t.Fatalf("a reader with a budget of %d MiB has taken %d MiB to read the first byte of a file of 200 KB", budget>>20, grown>>20)
	}
}
