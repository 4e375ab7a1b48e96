package client

import (
	"bytes"
	"context"
	"hash"
	"io"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
	"github.com/coppicefs/coppice/internal/sdk/transfer"
)

// Put makes a file of any size. Up to api.MaxInline bytes, that is one request.
func (c *Client) Put(ctx context.Context, path string, data []byte, o PutOptions) (uint64, error) {
	if len(data) <= api.MaxInline {
		return c.Begin().Put(path, data, o).Commit(ctx)
	}
	return c.upload(ctx, path, bytes.NewReader(data), o)
}

// PutFrom makes a file of all that r holds, in bounded memory. The file
// appears whole or not at all.
func (c *Client) PutFrom(ctx context.Context, path string, r io.Reader, o PutOptions) (uint64, error) {
	ctx, end := c.conn.BeginWrite(ctx)
	defer end()
	head, err := io.ReadAll(io.LimitReader(r, api.MaxInline+1))
	if err != nil {
		return 0, err
	}
	if len(head) <= api.MaxInline {
		return c.Put(ctx, path, head, o)
	}
	return c.upload(ctx, path, io.MultiReader(bytes.NewReader(head), r), o)
}

func (c *Client) upload(ctx context.Context, path string, r io.Reader, o PutOptions) (uint64, error) {
	if err := api.CheckPath(path); err != nil {
		return 0, err
	}
	ctx, end := c.conn.BeginWrite(ctx)
	defer end()
	tx := c.Begin()
	if o.Parents && o.Base == nil {
		if err := tx.KeepPrivate(ctx, path); err != nil {
			return 0, err
		}
	}
	var version uint64
	err := c.Stage(ctx, r, nil, func(writeLease *WriteLease, chunks []*Chunk) (err error) {
		version, err = tx.PutChunks(path, writeLease, chunks, o).Commit(ctx)
		return err
	})
	return version, err
}

// Stage uploads all that r holds, and then calls commit, which should make a file of
// it with [Tx.PutChunks]. If that fails, the chunks are collected. A hash, if there is one, is given all the bytes.
func (c *Client) Stage(ctx context.Context, r io.Reader, h hash.Hash, commit func(*WriteLease, []*Chunk) error) error {
	lease, err := c.files.TakeLease(ctx)
	if err != nil {
		return err
	}
	writeLease := &WriteLease{Hash: h, client: c, lease: lease}
	stop := writeLease.Keep()
	chunks, err := writeLease.Upload(ctx, r)
	if err == nil {
		err = commit(writeLease, chunks)
	}
	stop()
	if err != nil {
		// Safe after ErrUnknown too: the Put either used the write lease up, or now cannot.
		writeLease.lease.Abandon()
	}
	return err
}

// WriteLease is the right to upload the chunks of one file. What was uploaded
// under a write lease that expires or is dropped is collected.
type WriteLease struct {
	// ChunkSize, if set, is the size that Upload gives to all but the last chunk.
	ChunkSize int
	// Hash, if set, is given all that Upload reads, while that is on its way to the store.
	Hash   hash.Hash
	client *Client
	lease  conn.Lease
}

// NewWriteLease takes a write lease that lasts for duration, up to api.MaxLease, unless it is renewed.
func (c *Client) NewWriteLease(ctx context.Context, duration time.Duration) (*WriteLease, error) {
	l, err := c.conn.TakeLease(ctx, &api.TakeLease{}, duration)
	if err != nil {
		return nil, err
	}
	return &WriteLease{client: c, lease: l}, nil
}

// ResumeWriteLease takes up a write lease by its ID, in any process. Renewals will be
// for duration. It costs no request, so the write lease may have expired.
func (c *Client) ResumeWriteLease(id string, duration time.Duration) (*WriteLease, error) {
	lease, err := c.conn.ParseLease(id, duration)
	if err != nil {
		return nil, err
	}
	return &WriteLease{client: c, lease: lease}, nil
}

// ID names the write lease, for ResumeWriteLease.
func (wl *WriteLease) ID() string { return wl.lease.String() }

// Renew makes the write lease last for its duration from now.
func (wl *WriteLease) Renew(ctx context.Context) error { return wl.lease.Renew(ctx) }

// Keep renews the write lease in the background until stop is called.
func (wl *WriteLease) Keep() (stop func()) { return wl.lease.Keep() }

// Drop gives the write lease up.
func (wl *WriteLease) Drop(ctx context.Context) error { return wl.lease.Drop(ctx) }

// Upload stores all that r holds, several chunks at a time, and returns them in order.
func (wl *WriteLease) Upload(ctx context.Context, r io.Reader) ([]*Chunk, error) {
	return wl.client.files.Upload(ctx, wl.lease, r, wl.ChunkSize, wl.Hash)
}

// UploadChunk stores data as one chunk. A sequential reader holds a whole chunk in memory.
// Data must never be changed again: the sending of a copy to a server may outlast the call.
func (wl *WriteLease) UploadChunk(ctx context.Context, data []byte) (chunk *Chunk, err error) {
	flow := wl.client.store.NewFlow()
	upload := transfer.Upload{
		Data: io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))), Copy: true,
		Lease: func(context.Context) (*api.Lease, error) { return wl.lease.ID, nil },
	}
	err = flow.Wait(ctx, 0, func(ctx context.Context) (err error) {
		chunk, err = flow.Put(ctx, upload)
		return err
	})
	return chunk, err
}
