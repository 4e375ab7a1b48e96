package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

const parallelDiscards = 1024

// TrashOptions select items of the trash. The zero value selects all, the oldest first.
type TrashOptions struct {
	Path        string    // If it is set, only what was at or beneath it is listed.
	Since       time.Time // If it is set, only what was removed at or after it is listed.
	After       string    // The listing starts after the item with this id, which need not exist any more.
	NewestFirst bool
	// Holders adds each directory above Path that took it to the trash. Of one that the token may not read,
	// only Id and HiddenPath are set.
	Holders bool
	// Displaced adds the output of writers that another displaced from Path. Its path has ".~VERSION~" after that.
	Displaced bool
}

// Trash yields all that has been removed and can still be restored, the oldest first.
func (c *Client) Trash(ctx context.Context) iter.Seq2[*TrashItem, error] {
	return c.ListTrash(ctx, TrashOptions{})
}

// ListTrash yields some of the trash. If a server fails it goes on at another, so it is not of one instant:
// it has each item that was there throughout, once, and may or may not have one that came or went meanwhile.
func (c *Client) ListTrash(ctx context.Context, o TrashOptions) iter.Seq2[*TrashItem, error] {
	return c.listTrash(ctx, o.request())
}

func (o TrashOptions) request() *api.ListTrashRequest {
	request := &api.ListTrashRequest{Path: o.Path, After: o.After, NewestFirst: o.NewestFirst, Holders: o.Holders}
	request.Displaced = o.Displaced
	if !o.Since.IsZero() {
		request.SinceMs = o.Since.UnixMilli()
	}
	return request
}

func (c *Client) listTrash(ctx context.Context, request *api.ListTrashRequest) iter.Seq2[*TrashItem, error] {
	return func(yield func(*TrashItem, error) bool) {
		for item, err := range c.scanTrash(ctx, request) {
			if err == nil && item.Path == "" && (item.HiddenPath == "" || !request.Holders) {
				continue
			}
			if !yield(item, err) {
				return
			}
		}
	}
}

// scanTrash is listTrash, but it also yields the messages that have no path.
func (c *Client) scanTrash(ctx context.Context, start *api.ListTrashRequest) iter.Seq2[*TrashItem, error] {
	return func(yield func(*TrashItem, error) bool) {
		request := proto.CloneOf(start)
		open := func(ctx context.Context, tree api.TreeClient) (grpc.ServerStreamingClient[TrashItem], error) {
			return tree.ListTrash(ctx, request)
		}
		for item, err := range conn.Resume(ctx, c.conn, open) {
			if err != nil {
				yield(nil, err)
				return
			}
			request.After = item.Id
			c.conn.Saw(item.Version)
			if !yield(item, nil) {
				return
			}
		}
	}
}

// FindTrash returns the item that was last removed from a path.
func (c *Client) FindTrash(ctx context.Context, path string) (*TrashItem, error) {
	for item, err := range c.ListTrash(ctx, TrashOptions{Path: path, NewestFirst: true}) {
		if err != nil || item.Path == path {
			return item, err
		}
	}
	return nil, notInTrash(path)
}

func notInTrash(path string) error {
	return api.Errorf(ErrNotFound, path, "nothing from there is in the trash")
}

// EmptyAllTrash discards for good what is in the trash now, and returns how many items that was.
// It makes many writes, so after an error too it returns how many are known to be gone.
func (c *Client) EmptyAllTrash(ctx context.Context) (int, error) {
	// A listing that breaks goes on in a later state. What has been removed meanwhile is not the caller's to discard.
	var last *TrashItem
	for item, err := range c.ListTrash(ctx, TrashOptions{NewestFirst: true}) {
		if err != nil {
			return 0, err
		}
		last = item
		break
	}
	var discarded atomic.Int64
	writes := newManyWrites(parallelDiscards)
	for item, err := range c.Trash(ctx) {
		if err != nil {
			writes.fail(err)
			break
		}
		if item.Id > last.GetId() {
			break
		}
		// One transaction each: an item may expire or be restored meanwhile.
		started := writes.start(func() error {
			_, err := c.EmptyTrash(ctx, item.Id)
			if err == nil {
				discarded.Add(1)
			} else if !errors.Is(err, ErrNotFound) {
				return err
			}
			return nil
		})
		if !started {
			break
		}
	}
	err := writes.wait()
	return int(discarded.Load()), err
}

// TrashUsage returns the totals of what the trash holds from at and beneath a path, as far as the token may read it.
// A server has to read the whole trash for that.
func (c *Client) TrashUsage(ctx context.Context, path string) (total Usage, err error) {
	for item, err := range c.ListTrash(ctx, TrashOptions{Path: path, Holders: true}) {
		if err != nil {
			return Usage{}, err
		}
		info := Info{Entry: cmp.Or(item.Held, item.Entry)}
		if info.Entry == nil {
			continue
		}
		u := info.Usage()
		total.Bytes += u.Bytes
		total.Files += u.Files
		total.Directories += u.Directories
		if info.IsDir() {
			total.Directories++
		}
	}
	total.Version, err = c.Version(ctx)
	return total, err
}
