package clustertest

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// atItsEnd is an empty source that does something when it is read.
type atItsEnd func()

func (do atItsEnd) Read([]byte) (int, error) {
	do()
	return 0, io.EOF
}

func TestAPutDoesNotMakeAMovedPrivateDirectoryAgain(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), servertest.Start(t, 1).Client()
	must(t)(c.Mkdir(ctx, "/run", client.MkdirOptions{Metadata: client.Metadata{Mode: new(uint32(0o700))}}))
	move := atItsEnd(func() { must(t)(c.Move(ctx, "/run", "/done", client.MoveOptions{})) })
	source := io.MultiReader(bytes.NewReader(make([]byte, 2*api.MaxInline)), move)
	if _, err := c.PutFrom(ctx, "/run/out/calls", source, client.PutOptions{Parents: true}); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("the put gave %v", err)
	}
}
