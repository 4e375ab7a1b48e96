package clustertest

import (
	"bytes"
	"testing"

	"github.com/coppicefs/coppice/client"
)

// A log that grows slowly is saved a few lines at a time, so all of its bytes are held inline.
func TestARemovedLogOfSomeMegabytesIsSavedToTheTrash(t *testing.T) {
	c, ctx := start(t), t.Context()
	must(t)(c.Mkdir(ctx, "/run", client.MkdirOptions{}))
	w := openWriter(t, c, "/run/log")
	want := random(13 << 20)
	for offset := 0; offset < len(want); offset += 64 << 10 {
		ok(t, second(w.Append(want[offset:][:64<<10])))
		ok(t, second(w.Sync()))
	}
	must(t)(c.RemoveAll(ctx, "/run", client.Guarded{Force: true}))
	ok(t, second(w.Append([]byte("the last line"))))
	want = append(want, "the last line"...)

	if err := resaveToTrash(t, c, w); err != nil {
		t.Fatal("the file cannot be saved to the trash:", err)
	}
	item, err := c.FindTrash(ctx, "/run/log")
	ok(t, err)
	must(t)(c.RestoreTrash(ctx, item.GetId(), "/rescued"))
	got, _, err := c.WithUnfinished().ReadFile(ctx, "/rescued")
	if err != nil || !bytes.Equal(got, want) {
		t.Fatalf("the trash has %d bytes of %d: %v", len(got), len(want), err)
	}
}
