// Package packs reads blocks a pack at a time, for those who count references: the collector and backups.
package packs

import (
	"context"
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/counts"
	"github.com/coppicefs/coppice/internal/storage/objstore"
	"github.com/coppicefs/coppice/internal/storage/stored"
)

// Source yields the blocks of one pack, from bytes of the object that holds it.
type Source struct {
	Data    []byte
	Forward *catalog.Forward // It is nil if the object is the pack itself.
	start   uint32           // Data begins at this offset of the object.
}

// Read is stored.Reader.Read, with whatever the caller adds.
type Read func(context.Context, stored.Object) ([]byte, error)

// Fetch reads what is left of a pack, wherever that is. Each further try, after damage, is of another copy.
func Fetch(
	ctx context.Context, read Read, tree block.Layout, b catalog.Catalog, id block.PackID, try int,
) (*Source, error) {
	home, f, err := b.Home(id)
	if err != nil {
		return nil, err
	}
	src, part := &Source{Forward: f}, objstore.Range{}
	if f != nil {
		last := len(f.GetTo()) - 1
		src.start = f.GetTo()[0]
		part = objstore.Range{Offset: int64(src.start), Length: int64(f.GetTo()[last] + f.GetLength()[last] - src.start)}
	}
	keys := tree.Copies(home)
	if try%2 == 1 {
		slices.Reverse(keys)
	}
	src.Data, err = read(ctx, stored.Object{Keys: keys, Range: part})
	if stored.VerdictOf(err) == stored.Damaged { // The object is truncated, but what it lacks may be dead by now.
		src.start = 0
		src.Data, err = read(ctx, stored.Object{Keys: keys})
	}
	return src, err
}

// place returns where a block is in the object. If it was not forwarded, its hash will say so.
func (s *Source) place(offset uint32) uint32 {
	f := s.Forward
	if len(f.GetFrom()) == 0 {
		return offset
	}
	i, exact := slices.BinarySearch(f.GetFrom(), offset)
	if !exact {
		i = max(0, i-1)
	}
	return offset + f.GetTo()[i] - f.GetFrom()[i]
}

// Refs hashes the blocks of a stripe, and returns refs to them if they are those that were counted.
func (s *Source) Refs(stripe *counts.Stripe) ([]block.Ref, error) {
	refs := make([]block.Ref, len(stripe.Members))
	sum, sound := stripe.Sum, true
	for i, m := range stripe.Members {
		at := uint64(s.place(m.Offset) - s.start)
		hash, err := block.HashOf(s.Data[min(at, uint64(len(s.Data))):min(at+uint64(m.Length), uint64(len(s.Data)))])
		refs[i] = block.Ref{Hash: hash, Pack: stripe.Pack, Offset: m.Offset, Length: m.Length}
		sum -= counts.Digest(hash)
		sound = sound && err == nil
	}
	if sum != 0 || !sound {
		return nil, api.Errorf(api.Code_CORRUPT, "", "a block of pack %s at or soon after %d does not match its hash", stripe.Pack, refs[0].Offset)
	}
	return refs, nil
}

// Nodes decodes the blocks of some stripes.
func (s *Source) Nodes(stripes []*counts.Stripe) ([]counts.Node, error) {
	var nodes []counts.Node
	for _, stripe := range stripes {
		refs, err := s.Refs(stripe)
		if err != nil {
			return nil, err
		}
		for _, ref := range refs {
			data, err := block.Bytes(s, &ref)
			if err != nil {
				return nil, err
			}
			node, err := counts.ParseNode(ref, data)
			if err != nil {
				return nil, err
			}
			nodes = append(nodes, node)
		}
	}
	return nodes, nil
}

func (s *Source) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	moved := *ref
	moved.Offset = s.place(ref.Offset)
	data, err := moved.Open(s.Data, s.start)
	if err != nil {
		return nil, err
	}
	return ref.Parse(data, decode)
}

func (*Source) Prefetch([]*block.Ref, block.Decoder) {}
