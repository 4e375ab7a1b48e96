package packs

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/counts"
)

// ReadAhead is how many packs are read and decoded side by side. Twice as many are kept.
const ReadAhead = 16

// NodeReader reads nodes pack by pack: a request costs as much as megabytes do, and the server's cache is left alone.
// It keeps the last packs, since a node's children are mostly in its own.
type NodeReader struct {
	Fetch func(ctx context.Context, id block.PackID, try int) (*Source, error)
	packs []*heldPack // The one that was used last comes last.
}

type heldPack struct {
	id     block.PackID
	source *Source
}

// Read returns the first of some nodes, and at least one. Those of one pack should come together.
func (r *NodeReader) Read(ctx context.Context, refs []block.Ref) ([]counts.Node, error) {
	nodes := make([]counts.Node, 0, len(refs))
	var reading []block.PackID
	g, ctx := errgroup.WithContext(ctx)
	for len(refs) > 0 && len(reading) < ReadAhead && !slices.Contains(reading, refs[0].Pack) {
		pack, first := r.hold(refs[0].Pack), len(nodes)
		for len(refs) > 0 && refs[0].Pack == pack.id {
			nodes = append(nodes, counts.Node{Ref: refs[0]})
			refs = refs[1:]
		}
		reading = append(reading, pack.id)
		wanted := nodes[first:]
		g.Go(func() error { return r.parse(ctx, pack, wanted) })
	}
	return nodes, g.Wait()
}

func (r *NodeReader) hold(id block.PackID) *heldPack {
	pack := &heldPack{id: id}
	if i := slices.IndexFunc(r.packs, func(p *heldPack) bool { return p.id == id }); i >= 0 {
		pack = r.packs[i]
		r.packs = slices.Delete(r.packs, i, i+1)
	} else if len(r.packs) == 2*ReadAhead {
		r.packs = slices.Delete(r.packs, 0, 1)
	}
	r.packs = append(r.packs, pack)
	return pack
}

// parse fills in the references of some nodes of a pack. It fetches the pack again if that came damaged.
func (r *NodeReader) parse(ctx context.Context, pack *heldPack, nodes []counts.Node) error {
	for i, n := range nodes {
		var data string
		tries := 0
		err := retry.WhileDamaged(func() (err error) {
			if pack.source == nil {
				pack.source, err = r.Fetch(ctx, pack.id, tries)
				tries++
				if err != nil {
					return err
				}
			}
			data, err = block.Bytes(pack.source, &n.Ref)
			if err != nil {
				pack.source = nil
			}
			return err
		})
		if err != nil {
			return err
		}
		nodes[i], err = counts.ParseNode(n.Ref, data)
		if err != nil {
			return err
		}
	}
	return nil
}
