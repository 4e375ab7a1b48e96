package clustertest

import (
	"fmt"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// A directory that is not empty goes only by a delete that names the version it saw, or is forced.
func TestAReplacingSaveDoesNotSwallowADirectory(t *testing.T) {
	known.Bug(t)
	c, ctx := start(t), t.Context()
	for _, size := range []int{100, 100_000} {
		path := fmt.Sprint("/", size)
		must(t)(c.Put(ctx, path, random(size), client.PutOptions{}))
		w := openWriter(t, c, path)
		ok(t, second(w.WriteAt([]byte("header"), 0)))
		must(t)(c.Remove(ctx, path, client.RemoveOptions{}))
		put(t, c, path+"/results")

		_, saveErr := w.SaveTo(c.Begin(), path, client.SaveOptions{Replace: true})
		if _, err := c.Stat(ctx, path+"/results"); err != nil {
			t.Errorf("the save of a file of %d bytes returned %v, and took the place of a directory: %v", size, saveErr, err)
		}
	}
}
