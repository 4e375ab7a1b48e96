package client

import (
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
)

const parallelDiscards = 1024

// FindTrash returns the item that was last removed from a path.
func (c *Client) FindTrash(ctx context.Context, path string) (*TrashItem, error) {
	var last *TrashItem
	for item, err := range c.Trash(ctx) {
		if err != nil {
			return nil, err
		}
		if item.Path == path && item.Version >= last.GetVersion() {
			last = item
		}
	}
	if last == nil {
		return nil, api.Errorf(ErrNotFound, path, "nothing from there is in the trash")
	}
	return last, nil
}

// EmptyAllTrash discards for good what is in the trash now, and returns how many items that was.
func (c *Client) EmptyAllTrash(ctx context.Context) (int, error) {
	var discarded atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelDiscards)
	for item, err := range c.Trash(ctx) {
		// One transaction each: an item may expire or be restored meanwhile.
		group.Go(func() error {
			if err != nil {
				return err
			}
			_, err := c.EmptyTrash(ctx, item.Id)
			if err == nil {
				discarded.Add(1)
			} else if !errors.Is(err, ErrNotFound) {
				return err
			}
			return nil
		})
	}
	err := group.Wait()
	return int(discarded.Load()), err
}
