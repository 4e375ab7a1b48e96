package clustertest

import (
	"slices"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// An upload goes on until it has api.MaxChunks, so a file of that many must be accepted.
func TestAFileMayHaveAsManyChunksAsTheLimitSays(t *testing.T) {
	known.Bug(t)
	c, ctx := start(t), t.Context()
	writeLease, err := c.NewWriteLease(ctx, time.Hour)
	ok(t, err)
	chunk, err := writeLease.UploadChunk(ctx, random(chunkSize))
	ok(t, err)
	_, err = c.PutChunks(ctx, "/f", writeLease, slices.Repeat([]*client.Chunk{chunk}, api.MaxChunks), client.PutOptions{})
	ok(t, err)
}
