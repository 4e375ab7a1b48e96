package block_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/codec"
)

func TestWriterFillsOnePackAfterAnother(t *testing.T) {
	var packs block.Memory
	w := block.NewWriter(block.PackID{Number: 7, Kind: block.Bodies}, packs.Store)
	written := map[*block.Ref][]byte{}
	for i := range 20 {
		data := make([]byte, block.PackSize/4)
		if i%2 == 0 {
			rand.Read(data)
		}
		written[w.Add(data)] = data
	}
	w.Flush()
	parts := map[uint32]bool{}
	for ref, want := range written {
		parts[ref.Pack.Part] = true
		if got, err := block.Bytes(&packs, ref); err != nil || got != string(want) {
			t.Errorf("%s did not read back: %v", ref, err)
		}
	}
	if len(parts) != 3 {
		t.Errorf("two and a half packs of random bytes took %d", len(parts))
	}
}

func TestDamageNamesItsBlock(t *testing.T) {
	for _, data := range []string{"too short to compress", strings.Repeat("ACGT", 100)} {
		var pack []byte
		w := block.NewWriter(block.PackID{Number: 7, Kind: block.Nodes}, func(_ block.PackID, p []byte) { pack = p })
		ref := w.Add([]byte(data))
		w.Flush()
		check := func(damaged []byte) {
			got, err := ref.Open(damaged, 0)
			if named := errors.Is(err, api.Code_CORRUPT) && strings.Contains(err.Error(), ref.String()); !named && got != data {
				t.Errorf("%x gave %q, %v", damaged, got, err)
			}
		}
		for i := range pack {
			check(pack[:i])
			for bit := range 8 {
				flipped := bytes.Clone(pack)
				flipped[i] ^= 1 << bit
				check(flipped)
			}
		}
	}
}

func TestWhateverIsWrittenCanBeRead(t *testing.T) {
	huge := make([]byte, block.MaxBlock+1)
	stored, _ := block.Compress(nil, huge, nil)
	if _, err := block.Expand(stored, block.Sum(huge)); err != nil {
		t.Error(err)
	}
}

func TestKeysNameTheirPacks(t *testing.T) {
	const layout = block.Layout("0123456789abcdef")
	rapid.Check(t, func(t *rapid.T) {
		id := rapid.Make[block.PackID]().Draw(t, "id")
		id.Kind = rapid.SampledFrom([]block.Kind{block.Nodes, block.Bodies, block.Catalog, block.Commit}).Draw(t, "kind")
		for _, key := range append(layout.Copies(id), layout.Pack(id)) {
			if got, ok := layout.ParsePack(key); !ok || got != id {
				t.Fatalf("%s parses as %v, %v", key, got, ok)
			}
			if _, ok := block.Layout("another").ParsePack(key); ok {
				t.Fatalf("%s is taken for another tree's", key)
			}
		}
	})
}

func FuzzOpen(f *testing.F) {
	var ref *block.Ref
	w := block.NewWriter(block.PackID{}, func(_ block.PackID, pack []byte) { f.Add(ref.Append(nil), pack, uint32(0)) })
	ref = w.Add(bytes.Repeat([]byte("ACGT"), 50))
	w.Flush()
	f.Fuzz(func(t *testing.T, encoded, pack []byte, from uint32) {
		var ref block.Ref
		ref.Decode(codec.NewReader(string(encoded)))
		if data, err := ref.Open(pack, from); err == nil && block.Sum([]byte(data)) != ref.Hash {
			t.Errorf("%s opened as %q", &ref, data)
		}
	})
}

func FuzzParsePack(f *testing.F) {
	const layout = block.Layout("t")
	f.Add(layout.Pack(block.PackID{Number: 9, Nonce: 3, Part: 1, Kind: block.Commit}))
	f.Add(layout.Pack(block.PackID{Number: 9, Nonce: 3, Part: 1, Kind: block.Nodes}))
	f.Fuzz(func(t *testing.T, key string) {
		if id, ok := layout.ParsePack(key); ok && !slices.Contains(layout.Copies(id), key) {
			t.Errorf("%q is taken for %s", key, id)
		}
	})
}
