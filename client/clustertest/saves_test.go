package clustertest

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// The batches are large, so that most saves share one with the write that displaces their file.
func TestTheVersionOfASaveShowsThatSave(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) { cfg.Commit.Cadence = 100 * time.Millisecond })
	c, ctx := cluster.Client(), t.Context()
	rivals := []func(tx *client.Tx, dir string){
		func(tx *client.Tx, dir string) { tx.Move(dir+"/other", dir+"/f", client.MoveOptions{Replace: true}) },
		func(tx *client.Tx, dir string) { tx.Move(dir, dir+"-moved", client.MoveOptions{}) },
		func(tx *client.Tx, dir string) { tx.RemoveAll(dir, client.Guarded{Force: true}) },
		func(tx *client.Tx, dir string) { tx.Put(dir+"/f", nil, client.PutOptions{Replace: true, Force: true}) },
	}
	race := func(i int) error {
		dir := fmt.Sprint("/", i)
		made := client.PutOptions{Parents: true}
		version, err := c.Begin().Put(dir+"/f", []byte("one"), made).Put(dir+"/other", []byte("other"), made).Commit(ctx)
		if err != nil {
			return err
		}
		w := c.NewWriter(ctx, dir+"/f", version, 3, client.WriterOptions{})
		defer w.Close()
		if _, err := w.WriteAt([]byte("two"), 3); err != nil {
			return err
		}
		tx := c.Begin()
		rivals[i%len(rivals)](tx, dir)
		rival := make(chan error, 1)
		go func() {
			_, err := tx.Commit(ctx)
			rival <- err
		}()
		_, _ = w.Sync() // It fails if the rival came first.
		got := make([]byte, 6)
		_, err = w.ReadAt(got, 0)
		if err == nil && !bytes.Equal(got, []byte("onetwo")) {
			err = fmt.Errorf("the writer reads %q", got)
		}
		return errors.Join(err, <-rival)
	}
	var races sync.WaitGroup
	for i := range 80 {
		races.Go(func() {
			if err := race(i); err != nil {
				t.Error(i, err)
			}
		})
	}
	races.Wait()
}
