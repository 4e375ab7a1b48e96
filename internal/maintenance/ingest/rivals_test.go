package ingest_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// slowBucket holds each listing of one prefix at its second key, until it is told to go on.
type slowBucket struct {
	objstore.Store
	keys          []string
	prefix        string
	reach         func()
	reached, goOn chan struct{}
}

func (b *slowBucket) List(ctx context.Context, prefix, after string) iter.Seq2[objstore.Object, error] {
	return func(yield func(objstore.Object, error) bool) {
		listed := 0
		for _, key := range b.keys {
			if key <= after || !strings.HasPrefix(key, prefix) {
				continue
			}
			if listed++; listed == 2 && prefix == b.prefix {
				b.reach()
				select {
				case <-b.goOn:
				case <-ctx.Done():
					yield(objstore.Object{}, ctx.Err())
					return
				}
			}
			if !yield(objstore.Object{Key: key, Size: 1}, nil) {
				return
			}
		}
	}
}

// Two imports share a bucket by the first letters of its keys, and are given the same new directory.
// Either may be refused, but one that succeeds must have taken all its objects.
func TestAnImportThatSucceedsBesideAnotherHasTakenItsObjects(t *testing.T) {
	known.Bug(t)
	b := &slowBucket{prefix: "project0", reached: make(chan struct{}), goOn: make(chan struct{})}
	b.reach = sync.OnceFunc(func() { close(b.reached) })
	for i := range 200 {
		b.keys = append(b.keys, fmt.Sprintf("project%03d/reads", i))
	}
	cluster := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) {
		cfg.Bucket = func(string) objstore.Store { return b }
	})
	conn, err := cluster.Config("").Connect(cluster.Addresses[0])
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	begin := func(prefix string) chan error {
		result := make(chan error, 1)
		go func() {
			stream, err := api.NewImporterClient(conn).Import(t.Context(), &api.ImportRequest{Bucket: "archive", Prefix: prefix, Path: "/archive"})
			for err == nil {
				_, err = stream.Recv()
			}
			if errors.Is(err, io.EOF) {
				err = nil
			}
			result <- err
		}()
		return result
	}

	first := begin("project0")
	<-b.reached
	second := begin("project1")
	for start := time.Now(); len(second) == 0 && time.Since(start) < 20*time.Second; { // It may wait for the first.
		time.Sleep(10 * time.Millisecond)
	}
	close(b.goOn)
	results := map[string]error{"project0": <-first, "project1": <-second}

	var paths []string
	for e, err := range cluster.Client().Walk(t.Context(), "/archive") {
		if err != nil {
			t.Fatal(err)
		}
		paths = append(paths, e.GetName())
	}
	for prefix, err := range results {
		missing := 0
		for _, key := range b.keys {
			if strings.HasPrefix(key, prefix) && !slices.Contains(paths, key) {
				missing++
			}
		}
		if err == nil && missing > 0 {
			t.Errorf("the import of %s* succeeded, and %d of its 100 objects are not in the tree", prefix, missing)
		}
	}
}
