package clustertest

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/coppicefs/coppice/api"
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

func TestACopiedRangeLeadsToNoOtherBytesOfItsSource(t *testing.T) {
	const piece, size = api.PieceSize, 8 * api.PieceSize
	c := start(t)
	data := bytes.Repeat([]byte("0123456"), size)[:size]
	must(t)(c.Put(t.Context(), "/source", data, client.PutOptions{}))
	edit := &api.Edit{Offset: piece + 100, Content: &api.Edit_Data{Data: data[piece+100:][:100]}} // It splits a piece.
	must(t)(c.Begin().Patch(&api.Patch{Path: "/source", Edits: []*api.Edit{edit}}).Commit(t.Context()))
	for _, r := range [][2]int64{{2*piece + 7, size - 7}, {piece + 150, 4 * piece}, {0, piece + 150}, {10, 20}, {3*piece - 1, 5*piece + 1}} {
		path := fmt.Sprint("/", r[0])
		w := openWriter(t, c, path)
		ok(t, w.CopyRange(0, c.View, "/source", r[0], r[1]-r[0]))
		ok(t, w.Close())
		got, _, err := c.ReadFile(t.Context(), path)
		if err != nil || !bytes.Equal(got, data[r[0]:r[1]]) {
			t.Errorf("the copy of %v has other bytes: %v", r, err)
		}
		content, err := c.Internal().Reader.Start(t.Context(), &api.Read{Path: path})
		ok(t, err)
		for _, part := range content.Parts {
			if part.Before != 0 || part.After != 0 {
				t.Errorf("a reader of %v is sent %d bytes before a part, and %d after", r, part.Before, part.After)
			}
		}
	}
}
