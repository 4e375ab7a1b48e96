package sockettest

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// With -cpu 1, these give the processor time of the client and the fake store together.

func BenchmarkRangedGet(b *testing.B) {
	store := fakestoretest.Open(b, fakestoretest.Start(b, fakestore.Calm()).Config)
	if err := store.Put(b.Context(), "packs/0", make([]byte, 1<<20)); err != nil {
		b.Fatal(err)
	}
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			if _, err := store.Get(b.Context(), "packs/0", objstore.Range{Offset: 8192, Length: 4096}); err != nil {
				b.Error(err)
			}
		}
	})
}

func BenchmarkPut(b *testing.B) {
	store := fakestoretest.Open(b, fakestoretest.Start(b, fakestore.Calm()).Config)
	data := make([]byte, 1<<20)
	b.SetBytes(int64(len(data)))
	var next atomic.Int64
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			if err := store.Put(b.Context(), fmt.Sprint("log/", next.Add(1)), data); err != nil {
				b.Error(err)
			}
		}
	})
}
