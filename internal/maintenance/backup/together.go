package backup

import (
	"context"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const (
	// cachedNodes bounds the decoded nodes in a nodeCache, at about 20 KB each.
	cachedNodes   = 4096
	parallelReads = 64
	// Nodes that start within one such part of a pack are read by one request.
	togetherBytes = 1 << 20
)

// nodeCache is a block.Source that reads neighbouring nodes together.
type nodeCache struct {
	ctx   context.Context
	nodes *otter.Cache[block.Ref, any]
	// home returns where to try a pack first. If that fails, the node is left to careful.
	home    func(block.PackID) (store objstore.Store, key string)
	careful func(*block.Ref, block.Decoder) (any, error)
}

func newNodeCache(ctx context.Context) *nodeCache {
	return &nodeCache{ctx: ctx, nodes: otter.Must(&otter.Options[block.Ref, any]{MaximumSize: cachedNodes})}
}

func (c *nodeCache) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	load := func(context.Context, block.Ref) (any, error) { return c.careful(ref, decode) }
	return c.nodes.Get(c.ctx, *ref, otter.LoaderFunc[block.Ref, any](load))
}

func (c *nodeCache) Prefetch(refs []*block.Ref, decode block.Decoder) {
	groups := map[block.Ref][]*block.Ref{}
	for _, ref := range refs {
		if _, cached := c.nodes.GetIfPresent(*ref); !cached {
			part := block.Ref{Pack: ref.Pack, Offset: ref.Offset / togetherBytes}
			groups[part] = append(groups[part], ref)
		}
	}
	var g errgroup.Group
	g.SetLimit(parallelReads)
	for _, group := range groups {
		g.Go(func() error { return c.readTogether(group, decode) })
	}
	_ = g.Wait() // Whoever needs a node that failed will come to it.
}

func (c *nodeCache) readTogether(refs []*block.Ref, decode block.Decoder) error {
	start, end := refs[0].Offset, uint32(0)
	for _, ref := range refs {
		start, end = min(start, ref.Offset), max(end, ref.Offset+ref.Length)
	}
	store, key := c.home(refs[0].Pack)
	part := objstore.Range{Offset: int64(start), Length: int64(end - start)}
	stored, err := objstore.Limit(store, DefaultSettle).Get(c.ctx, key, part)
	if err != nil {
		return err
	}
	for _, ref := range refs {
		data, err := ref.Open(stored, start)
		if err != nil {
			return err
		}
		node, err := ref.Parse(data, decode)
		if err != nil {
			return err
		}
		c.nodes.Set(*ref, node)
	}
	return nil
}
