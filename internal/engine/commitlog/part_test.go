package commitlog

import (
	"runtime"
	"testing"
	"unsafe"
	"weak"

	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

// replayed returns the state after a commit of 1 MiB, of which next to nothing is in /quiet or the catalog, and a pointer to its bytes.
func replayed(t *testing.T) (*State, weak.Pointer[byte]) {
	s := &State{Version: Version{Number: 1, Base: 1, Root: namespace.NewRoot()}, Checkpoint: &Checkpoint{Number: 1, Root: namespace.NewRoot()}}
	put := func(path string, e namespace.Entry) namespace.Change {
		e.Attached, e.Changed = 2, 2
		return namespace.Change{Type: namespace.Put, Path: path, Entry: &e}
	}
	c := &Commit{ID: ID{Number: 2}, Parent: ID{Number: 1}, Checkpoint: s.Checkpoint}
	c.Rows = []catalog.Change{{Key: "key", Row: catalog.Row{Value: "value"}}}
	c.Changes = []namespace.Change{
		put("/elsewhere", namespace.Entry{Form: namespace.Small, Data: string(make([]byte, 1<<20))}),
		put("/quiet", namespace.Entry{}),
		put("/quiet/f", namespace.Entry{Form: namespace.Small}),
	}
	data := codec.Freeze(c.Seal(0))
	c, err := decodeCommit(data)
	if err != nil {
		t.Fatal(err)
	}
	d := NewDraft(nil, s)
	if err := d.Replay(c); err != nil {
		t.Fatal(err)
	}
	return d.Freeze(), weak.Make(unsafe.StringData(data))
}

func TestAPartWeighsTheCommitsThatItsEntriesPointInto(t *testing.T) {
	s, _ := replayed(t)
	quiet, _ := s.Root.Children.GetDirty("quiet")
	if weight := s.Part(quiet).Weight(1 << 30); weight < 1<<20 {
		t.Errorf("a directory whose names keep a commit of 1 MiB weighs %d bytes", weight)
	}
}

func TestACatalogKeepsNoCommitAlive(t *testing.T) {
	s, commit := replayed(t)
	rows := new(s.Catalog)
	runtime.GC()
	if commit.Value() != nil {
		t.Error("a row of the catalog keeps the bytes of its commit")
	}
	runtime.KeepAlive(rows)
}
