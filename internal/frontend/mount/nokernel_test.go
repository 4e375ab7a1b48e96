//go:build linux

package mount

import (
	"context"
	"log/slog"
	"slices"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/frontend/fusedev"
	"github.com/coppicefs/coppice/internal/lab/onefile"
)

func newStage(t *testing.T) *onefile.Stage {
	return onefile.NewStage(t, func(ctx context.Context, c *client.Client, spool string, drain func()) (onefile.Handlers, error) {
		config := Config{Client: c, Spool: spool, Logger: slog.New(slog.DiscardHandler)}
		h, err := StartHandlers(ctx, config, fusedev.WithoutKernel(0, drain))
		return checkedHandlers{h, t}, err
	})
}

// checkedHandlers runs checkOwners after each request that can lead a file or a name to another content.
type checkedHandlers struct {
	*Handlers
	t *testing.T
}

func (h checkedHandlers) checked(s fuse.Status) fuse.Status {
	if s.Ok() {
		checkOwners(h.t, h.fs.table)
	}
	return s
}

func (h checkedHandlers) Lookup(signal <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	s := h.Handlers.Lookup(signal, in, name, out)
	if s.Ok() {
		checkFound(h.t, h.fs.table, out.NodeId)
	}
	return s
}

func (h checkedHandlers) Open(signal <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return h.checked(h.Handlers.Open(signal, in, out))
}

func (h checkedHandlers) Flush(signal <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	return h.checked(h.Handlers.Flush(signal, in))
}

func (h checkedHandlers) Fsync(signal <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return h.checked(h.Handlers.Fsync(signal, in))
}

func (h checkedHandlers) SetLk(signal <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return h.checked(h.Handlers.SetLk(signal, in))
}

// checkOwners demands that a mount writes each content in the tree through one openFile, which counts its handles.
func checkOwners(t testing.TB, table *table) {
	table.mu.Lock()
	defer table.mu.Unlock()
	type content struct {
		id   entryID
		born uint64
	}
	owners, writers := map[content]*openFile{}, map[*openFile]int{}
	for _, h := range table.handles {
		file, n := h.file, h.node
		if file == nil {
			continue
		}
		writers[file]++
		if n.file != file {
			t.Errorf("%s: a handle writes another file than its node shows", n.ref.Path)
		}
		if n.gone != nil || file.displaced || !slices.Contains(table.files[n.id], file) {
			continue
		}
		key := content{n.at.id(), n.at.GetBorn()}
		if owners[key] != nil && owners[key] != file {
			t.Errorf("%s has two openFiles", n.ref.Path)
		}
		owners[key] = file
	}
	for file, count := range writers {
		if file.writers != count {
			t.Errorf("%s has %d writers, and counts %d", file.first.ref.Path, count, file.writers)
		}
	}
}

// checkFound demands that a lookup gives no new node for a name under which its bytes are being written.
func checkFound(t testing.TB, table *table, number uint64) {
	table.mu.Lock()
	defer table.mu.Unlock()
	n := table.nodes[number]
	for _, other := range table.open[n.id] {
		writes := other.has(func(h *handle) bool { return h.file != nil })
		if len(n.handles) == 0 && writes && other.file == n.file && other.name == n.name && other.gone == nil {
			t.Errorf("%s is being written through another node than its lookup gives", n.ref.Path)
		}
	}
}
