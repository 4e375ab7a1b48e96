package committest

import (
	"context"
	"testing"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// Flip damages one bit of a block in the store.
func (c *Cluster) Flip(ref *block.Ref) {
	c.t.Helper()
	FlipBit(c.t, c.Store, c.Register.Root().Tree.Pack(ref.Pack), int(ref.Offset+ref.Length-1))
}

// Destroy damages a block of the catalog, and all its spare copies too.
func (c *Cluster) Destroy(ref *block.Ref) {
	c.t.Helper()
	for _, key := range c.Register.Root().Tree.Copies(ref.Pack) {
		object, err := c.Store.Head(context.Background(), key)
		if err != nil {
			c.t.Fatal(err)
		}
		last := int(ref.Offset + ref.Length - 1)
		FlipBit(c.t, c.Store, key, last)
		FlipBit(c.t, c.Store, key, last+(int(object.Size)-len(block.PackHeader))/2)
	}
}

// FlipBit damages the byte at an offset of an object.
func FlipBit(t testing.TB, store objstore.Store, key string, offset int) {
	t.Helper()
	data, err := store.Get(context.Background(), key, objstore.Range{})
	if err == nil {
		data = append([]byte(nil), data...)
		data[offset] ^= 1
		err = store.Put(context.Background(), key, data)
	}
	if err != nil {
		t.Fatal(err)
	}
}

// Lose deletes every copy of a pack.
func (c *Cluster) Lose(id block.PackID) {
	c.t.Helper()
	if err := c.Store.Delete(context.Background(), c.Register.Root().Tree.Copies(id)...); err != nil {
		c.t.Fatal(err)
	}
}
