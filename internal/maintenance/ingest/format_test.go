package ingest

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const archiveFiles = 200_000

// stored is part of the fake store's archive, imported and checkpointed.
type stored struct {
	block.Memory
	root   namespace.Entry
	reader namespace.Reader
}

func storeArchive(tb testing.TB, archive fakestore.Archive, fanout int) *stored {
	objects := make([]objstore.Object, archiveFiles)
	for i := range objects {
		objects[i] = archive.Object(int64(i))
	}
	s, j := new(stored), &job{req: &api.ImportRequest{Bucket: fakestore.ArchiveBucket}, seen: 1_000_000}
	s.reader.Format, s.reader.Source = namespace.NewFormat(fanout), &s.Memory
	nodes, w := btree.NewEditor(s.reader.Reader), block.NewWriter(block.PackID{Number: j.seen, Nonce: 1 << 63, Kind: block.Nodes}, s.Store)
	var err error
	if s.root, err = namespace.NewCheckpointer(s.reader, w, w).Checkpoint(j.build(&nodes, namespace.NewRoot(), moment{version: j.seen}, "", objects)); err != nil {
		tb.Fatal(err)
	}
	w.Flush()
	return s
}

func TestAnEntryTakesUnder100BytesAtRest(t *testing.T) {
	for _, flat := range []bool{false, true} {
		s := storeArchive(t, fakestore.Archive{Seed: 1, Flat: flat}, namespace.Format.Fanout)
		if _, bytes := s.Counts(); bytes > 100*archiveFiles {
			t.Errorf("flat %v: %d bytes an entry", flat, bytes/archiveFiles)
		}
	}
}

// blocks returns the canonical form of every node from t down.
func (s *stored) blocks(t btree.Tree[*namespace.Entry]) (all [][]byte) {
	if t.Empty() {
		return nil
	}
	data, _ := block.Bytes(s, t.Ref())
	n, _ := s.reader.Root(t)
	for _, child := range n.Children {
		all = append(all, s.blocks(child)...)
	}
	for _, e := range n.Values {
		all = append(all, s.blocks(e.Children)...)
	}
	return append(all, []byte(data))
}

// BenchmarkFormats gives the figures of journal/import.md.
func BenchmarkFormats(b *testing.B) {
	enc, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false))
	dec, _ := zstd.NewReader(nil)
	defer dec.Close()
	codecs := []struct {
		name   string
		pack   func([]byte) []byte
		expand func([]byte) ([]byte, error)
	}{
		{"s2", func(b []byte) []byte { return s2.Encode(nil, b) }, func(b []byte) ([]byte, error) { return s2.Decode(nil, b) }},
		{"zstd", func(b []byte) []byte { return enc.EncodeAll(b, nil) }, func(b []byte) ([]byte, error) { return dec.DecodeAll(b, nil) }},
	}
	for _, fanout := range []int{32, 64, 128} {
		archive := fakestore.DefaultArchive()
		s := storeArchive(b, archive, fanout)
		const lookups = 1000
		for range lookups {
			_, _ = s.reader.Lookup(&s.root, "/"+archive.Key(rand.Int64N(archiveFiles)))
		}
		loads, _ := s.Counts()
		blocks := s.blocks(s.root.Children)
		for _, codec := range codecs {
			b.Run(fmt.Sprint(codec.name, "/", fanout), func(b *testing.B) {
				var size int
				var packing, expanding time.Duration
				for b.Loop() {
					for _, data := range blocks {
						start := time.Now()
						packed := codec.pack(data)
						middle := time.Now()
						_, _ = codec.expand(packed)
						size, packing, expanding = size+len(packed), packing+middle.Sub(start), expanding+time.Since(middle)
					}
				}
				entries := float64(b.N * archiveFiles)
				b.ReportMetric(float64(size)/entries, "B/entry")
				b.ReportMetric(float64(size)/float64(b.N*len(blocks)), "B/node")
				b.ReportMetric(float64(packing)/entries, "pack-ns/entry")
				b.ReportMetric(float64(expanding)/entries, "expand-ns/entry")
				b.ReportMetric(float64(loads)/lookups, "nodes/lookup")
			})
		}
	}
}
