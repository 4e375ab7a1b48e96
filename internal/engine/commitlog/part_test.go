package commitlog

import (
	"runtime"
	"testing"
	"unsafe"
	"weak"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

func putOf(path string, e namespace.Entry) namespace.Change {
	return namespace.Change{Type: namespace.Put, Path: path, Entry: &e}
}

// replayed returns the state after a commit of 1 MiB, of which next to nothing is in /quiet or the catalog, and a pointer to its bytes.
// Each later change has a small commit of its own.
func replayed(t *testing.T, later ...namespace.Change) (*State, weak.Pointer[byte]) {
	s := &State{Version: Version{Number: 1, Base: 1, Root: namespace.NewRoot()}, Checkpoint: &Checkpoint{Number: 1, Root: namespace.NewRoot()}}
	d, number := NewDraft(nil, s), s.Number
	replay := func(rows []catalog.Change, changes ...namespace.Change) string {
		number++
		for _, change := range changes {
			change.Entry.Attached, change.Entry.Changed = number, number
		}
		c := &Commit{ID: ID{Number: number}, Parent: ID{Number: number - 1}, Checkpoint: s.Checkpoint, Rows: rows, Changes: changes}
		data := codec.Freeze(c.Seal(0))
		c, err := decodeCommit(data)
		if err != nil {
			t.Fatal(err)
		}
		if err := d.Replay(c); err != nil {
			t.Fatal(err)
		}
		return data
	}
	data := replay([]catalog.Change{{Key: "key", Row: catalog.Row{Value: "value"}}},
		putOf("/elsewhere", namespace.Entry{Form: namespace.Small, Data: string(make([]byte, 1<<20))}),
		putOf("/quiet", namespace.Entry{}),
		putOf("/quiet/f", namespace.Entry{Form: namespace.Small}),
	)
	for _, change := range later {
		replay(nil, change)
	}
	return d.Freeze(), weak.Make(unsafe.StringData(data))
}

// wantCommitWeighed fails if the directory keeps the first commit alive, and does not weigh as much.
func wantCommitWeighed(t *testing.T, later ...namespace.Change) {
	s, commit := replayed(t, later...)
	quiet, _ := s.Root.Children.GetDirty("quiet")
	part := s.Part(quiet)
	runtime.GC()
	if weight := part.Weight(1 << 30); commit.Value() != nil && weight < 1<<20 {
		t.Errorf("a directory whose one name keeps a commit of 1 MiB weighs %d bytes", weight)
	}
}

func TestAPartWeighsTheCommitsThatItsEntriesPointInto(t *testing.T) {
	wantCommitWeighed(t)
	wantCommitWeighed(t, namespace.Change{Type: namespace.Update, Path: "/quiet/f", Entry: &namespace.Entry{Form: namespace.Small, Mode: 0o600}})
}

func TestAPartWeighsTheCommitThatAReplacedFilesNameCameFrom(t *testing.T) {
	wantCommitWeighed(t, putOf("/quiet/f", namespace.Entry{Form: namespace.Small}))
}

func TestAPartWeighsWhatWasAppendedToItsFiles(t *testing.T) {
	const appends = 16
	editor := namespace.NewEditor(namespace.NewReader(nil), namespace.NewRoot())
	for i := range uint64(appends) {
		editor.Begin(2+i, 0)
		edit := &api.Edit{Append: true, Content: &api.Edit_Data{Data: make([]byte, api.MaxInline)}}
		if _, err := editor.Do(&api.Op{Op: &api.Op_Patch{Patch: &api.Patch{Path: "/log", Create: true, Edits: []*api.Edit{edit}}}}); err != nil {
			t.Fatal(err)
		}
	}
	if weight := (Part{Entry: editor.Freeze()}).Weight(1 << 30); weight < appends*api.MaxInline {
		t.Errorf("a directory with 1 MiB of appends in memory weighs %d bytes", weight)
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
