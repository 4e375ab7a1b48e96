package clustertest

import (
	"bytes"
	"slices"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// The range is held inline and is too long for one save. Each step must still copy from the same version.
func TestALongRangeIsCopiedFromOneVersion(t *testing.T) {
	c, ctx := start(t), t.Context()
	const size, shift = 6 << 20, 1 << 20
	data := random(size)
	w := openWriter(t, c, "/f")
	for piece := range slices.Chunk(data, 64<<10) {
		ok(t, second(w.Append(piece)))
		ok(t, second(w.Sync()))
	}
	ok(t, w.CopyRange(shift, c.View, "/f", 0, size))
	got, _, err := c.ReadFile(ctx, "/f")
	ok(t, err)
	if !bytes.Equal(got[shift:], data) {
		t.Fatal("the copy succeeded, and its bytes are not those that the source had in any one version")
	}
}

func TestARangeBeyondItsSourceIsRefusedWhole(t *testing.T) {
	c, ctx := start(t), t.Context()
	before := bytes.Repeat([]byte("-"), 1<<20)
	must(t)(c.Put(ctx, "/source", random(1<<20), client.PutOptions{}))
	must(t)(c.Put(ctx, "/f", before, client.PutOptions{}))
	wantCode(t, openWriter(t, c, "/f").CopyRange(0, c.View, "/source", 0, 1<<20+1), client.ErrInvalid)
	wantFile(t, c, "/f", before)
}

func TestARangeOfAnUnfinishedFileIsCopiedOnlyOnRequest(t *testing.T) {
	c := start(t)
	put(t, c, "/source")
	servertest.LiveWriter(t, c, "/source")
	w := openWriter(t, c, "/f")
	wantCode(t, w.CopyRange(0, c.View, "/source", 1, 3), client.ErrUnfinished)
	ok(t, w.CopyRange(0, c.WithUnfinished(), "/source", 1, 3))
	wantFile(t, c, "/f", []byte("sou"))
}
