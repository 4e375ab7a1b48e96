//go:build linux

package mount

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// inParallel calls do with each number below n, on so many threads, and returns the calls a second.
func (r *rig) inParallel(threads, n int, do func(i int) error) float64 {
	var group errgroup.Group
	group.SetLimit(threads)
	started := time.Now()
	for i := range n {
		group.Go(func() error { return do(i) })
	}
	r.ok(group.Wait())
	return float64(n) / time.Since(started).Seconds()
}

// inOrder has each call wait for the one before, as a reader that hands on a stream must.
func inOrder(n int, do func(i int) error) func(i int) error {
	done := make([]sync.WaitGroup, n)
	for i := range done {
		done[i].Add(1)
	}
	return func(i int) error {
		defer done[i].Done()
		err := do(i)
		if i > 0 {
			done[i-1].Wait()
		}
		return err
	}
}

func BenchmarkSmallFiles(b *testing.B) {
	for _, c := range []struct {
		threads, dirs, depth, files int
		noLeases                    bool
	}{
		{1, 1, 2, 100, false},
		{256, 256, 2, 20_000, false},
		{256, 1, 2, 500, false},
		{256, 256, 12, 20_000, false},
		{256, 256, 12, 20_000, true},
	} {
		b.Run(fmt.Sprintf("threads=%d,dirs=%d,depth=%d,noLeases=%v", c.threads, c.dirs, c.depth, c.noLeases), func(b *testing.B) {
			r := newRigOn(b, fakestore.Hostile())
			m, data := r.mount(Config{NoLeases: c.noLeases}), []byte(noise(1000))
			dir := func(i int) string { return m.at(fmt.Sprint(strings.Repeat("d/", c.depth-2), i%c.dirs)) }
			r.inParallel(64, c.dirs, func(i int) error { return os.MkdirAll(dir(i), 0o755) })
			b.ReportMetric(r.inParallel(c.threads, c.files, func(i int) error {
				return os.WriteFile(fmt.Sprint(dir(i), "/", i), data, 0o644)
			}), "files/s")
		})
	}
}

// The store is measured with chunks of the same size, as many at a time as
// the mount has under way, and the same hedging and retries as a server uses.
func BenchmarkLargeFile(b *testing.B) {
	const chunks, mib, reading = 256, chunkSize >> 20, 9
	r := newRigOn(b, fakestore.Hostile())
	ctx, data := b.Context(), []byte(noise(chunkSize))
	writer, reader := r.mount(Config{}), r.mount(Config{})
	hedged := objstore.Hedge(fakestoretest.Open(b, r.cluster.Store.Config), objstore.HedgeConfig{PutQuantile: 0.95})
	defer hedged.Close()
	store := objstore.Retry(hedged)

	b.ReportMetric(mib*r.inParallel(16, chunks, func(i int) error {
		return store.Put(ctx, fmt.Sprint("straight/", i), data)
	}), "store-put-MiB/s")
	data = slices.Clone(data) // a hedged PUT may still be reading it
	for name, access := range map[string]int{"write-only": os.O_WRONLY, "read-write": os.O_RDWR} {
		b.ReportMetric(mib*chunks*r.inParallel(1, 1, func(int) error {
			file, err := os.OpenFile(writer.at(name), os.O_CREATE|access, 0o644)
			for i := uint64(0); i < chunks && err == nil; i++ {
				binary.BigEndian.PutUint64(data, i) // no two chunks alike
				_, err = file.Write(data)
			}
			return errors.Join(err, file.Close())
		}), name+"-MiB/s")
	}

	// Neither reader should be timed waiting for fresh keys to show.
	time.Sleep(11 * time.Second)
	get := func(i int) error {
		_, err := store.Get(ctx, fmt.Sprint("straight/", i), objstore.Range{})
		return err
	}
	b.ReportMetric(mib*r.inParallel(reading, chunks, get), "store-get-MiB/s")
	b.ReportMetric(mib*r.inParallel(reading, chunks, inOrder(chunks, get)), "store-get-in-order-MiB/s")
	b.ReportMetric(mib*chunks*r.inParallel(1, 1, func(int) error {
		file, err := os.Open(reader.at("write-only"))
		for err == nil {
			_, err = file.Read(data[:1<<20])
		}
		if err != io.EOF {
			return err
		}
		return file.Close()
	}), "read-MiB/s")
}
