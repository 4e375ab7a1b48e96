package committest

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// Flip damages one bit of a block in the store: of a directory in both copies, and of the catalog in one place of four.
func (c *Cluster) Flip(ref *block.Ref) {
	c.t.Helper()
	keys := c.Register.Root().Tree.Copies(ref.Pack)
	if ref.Pack.Kind == block.Catalog {
		keys = keys[:1]
	}
	for _, key := range keys {
		FlipBit(c.t, c.Store, key, int(ref.Offset+ref.Length-1))
	}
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

// EveryCopy returns a store in which a Put or a Delete of a pack's first key acts on its spare too.
func EveryCopy(store objstore.Store) objstore.Store { return everyCopy{store} }

type everyCopy struct{ objstore.Store }

func copiesOf(key string) []string {
	tree := block.Layout(strings.Split(key, "/")[1])
	if id, ok := tree.ParsePack(key); ok {
		return tree.Copies(id)
	}
	return []string{key}
}

func (s everyCopy) Put(ctx context.Context, key string, data []byte) (err error) {
	for _, key := range copiesOf(key) {
		err = errors.Join(err, s.Store.Put(ctx, key, data))
	}
	return err
}

func (s everyCopy) Delete(ctx context.Context, keys ...string) (err error) {
	for _, key := range keys {
		err = errors.Join(err, s.Store.Delete(ctx, copiesOf(key)...))
	}
	return err
}

// LoseFirstCopy deletes a pack, but not its spare.
func (c *Cluster) LoseFirstCopy(id block.PackID) {
	c.t.Helper()
	if err := c.Store.Delete(context.Background(), c.Register.Root().Tree.Pack(id)); err != nil {
		c.t.Fatal(err)
	}
}
