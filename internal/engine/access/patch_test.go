package access_test

import (
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

func TestAPatchNamesOnlyWhatItsTokenUploadedOrMayRead(t *testing.T) {
	l := newLab(t)
	l.prepare("mkdir /a; mkdir /b; put /a/f mine; put /b/secret theirs")
	ctx, owner, other := l.Context(), l.holder("rw:/a"), l.holder("rw:/b")
	patch := func(h holder, path string, edit *api.Edit) error {
		return failure(h.Begin().Patch(&api.Patch{Path: path, Edits: []*api.Edit{edit}}).Commit(ctx))
	}
	writeLease, err := owner.NewWriteLease(ctx, time.Hour)
	l.ok(err)
	chunk, err := writeLease.UploadChunk(ctx, []byte("chunk"))
	l.ok(err)
	uploaded := &api.Edit{Content: &api.Edit_Chunk{Chunk: writeLease.Range(chunk)}}
	copied := func(path string) *api.Edit {
		return &api.Edit{Append: true, Content: &api.Edit_File{File: &api.FileRange{Path: path, Length: 4}}}
	}

	l.denied("another's chunk", patch(other, "/b/secret", uploaded))
	l.denied("another's file", patch(owner, "/b/secret", uploaded))
	l.denied("a range of another's file", patch(owner, "/a/f", copied("/b/secret")))
	l.ok(patch(owner, "/a/f", uploaded))
	l.ok(patch(owner, "/a/f", uploaded))
	l.ok(writeLease.Drop(ctx))
	l.is("a lease that has ended", patch(owner, "/a/f", uploaded), client.ErrExpired)
	l.ok(patch(owner, "/a/f", copied("/a/f")))
	if got, _, err := owner.ReadFile(ctx, "/a/f"); string(got) != "chunkchun" {
		l.Errorf("the file holds %q: %v", got, err)
	}
}
