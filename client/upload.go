package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
)

const (
	// Chunks double in size every chunksPerStep, so that api.MaxChunks of them
	// hold 7.9 TiB although the size of the file is not known beforehand.
	firstChunk    = 8 << 20
	lastChunk     = 128 << 20
	chunksPerStep = 5000

	// One upload has at most this many chunks, and bytes, under way.
	uploadChunks = 8
	uploadBytes  = 2 * lastChunk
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
	head, err := io.ReadAll(io.LimitReader(r, api.MaxInline+1))
	if err != nil {
		return 0, err
	}
	if len(head) <= api.MaxInline {
		return c.Put(ctx, path, head, o)
	}
	return c.upload(ctx, path, io.MultiReader(bytes.NewReader(head), r), o)
}

func (c *Client) upload(ctx context.Context, path string, r io.Reader, o PutOptions) (version uint64, err error) {
	if err := api.CheckPath(path); err != nil {
		return 0, err
	}
	writeLease, err := c.NewWriteLease(ctx, leaseDuration)
	if err != nil {
		return 0, err
	}
	stop := writeLease.Keep()
	chunks, err := writeLease.Upload(ctx, r)
	if err == nil {
		version, err = c.PutChunks(ctx, path, writeLease, chunks, o)
	}
	stop()
	if err != nil {
		// Safe after ErrUnknown too: the Put either used the write lease up, or now cannot.
		writeLease.lease.abandon(ctx)
	}
	return version, err
}

// WriteLease is the right to upload the chunks of one file. What was uploaded
// under a write lease that expires or is dropped is collected.
type WriteLease struct {
	// ChunkSize, if set, is the size that Upload gives to all but the last chunk.
	ChunkSize int
	// Hash, if set, is given all that Upload reads, while that is on its way to the store.
	Hash  hash.Hash
	lease lease
}

// NewWriteLease takes a write lease that lasts for duration, up to api.MaxLease, unless it is renewed.
func (c *Client) NewWriteLease(ctx context.Context, duration time.Duration) (*WriteLease, error) {
	l, err := c.takeLease(ctx, &api.TakeLease{}, duration)
	if err != nil {
		return nil, err
	}
	return &WriteLease{lease: l}, nil
}

// ResumeWriteLease takes up a write lease by its ID, in any process. Renewals will be
// for duration. It costs no request, so the write lease may have expired.
func (c *Client) ResumeWriteLease(id string, duration time.Duration) (*WriteLease, error) {
	wl := &WriteLease{lease: lease{client: c, id: &api.Lease{}, duration: duration}}
	if _, err := fmt.Sscanf(id, "%d-%x", &wl.lease.id.Version, &wl.lease.id.Nonce); err != nil || wl.ID() != id {
		return nil, api.Errorf(ErrInvalid, "", "%q is not a write lease", id)
	}
	return wl, nil
}

// ID names the write lease, for ResumeWriteLease.
func (wl *WriteLease) ID() string {
	return fmt.Sprintf("%d-%016x", wl.lease.id.Version, wl.lease.id.Nonce)
}

// Renew makes the write lease last for its duration from now.
func (wl *WriteLease) Renew(ctx context.Context) error { return wl.lease.renew(ctx) }

// Keep renews the write lease in the background until stop is called.
func (wl *WriteLease) Keep() (stop func()) { return wl.lease.keep() }

// Drop gives the write lease up.
func (wl *WriteLease) Drop(ctx context.Context) error { return wl.lease.drop(ctx) }

// Upload stores all that r holds, several chunks at a time, and returns them in order.
func (wl *WriteLease) Upload(ctx context.Context, r io.Reader) ([]*Chunk, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	chunks, err := wl.feed(ctx, group, r)
	if err != nil && ctx.Err() == nil {
		cancel()
		_ = group.Wait() // they fail because of err
		return nil, err
	}
	if failure := group.Wait(); failure != nil {
		return nil, failure
	}
	if err != nil {
		return nil, gaveUp(ctx, api.Errorf(ErrUnavailable, "", "the upload was cut short"))
	}
	return chunks, nil
}

// feed cuts r into chunks, and starts the upload of each as there is room.
func (wl *WriteLease) feed(ctx context.Context, group *errgroup.Group, r io.Reader) ([]*Chunk, error) {
	var chunks []*Chunk
	room, hashed := semaphore.NewWeighted(uploadBytes), func() {}
	for {
		size := cmp.Or(wl.ChunkSize, chunkSize(len(chunks)))
		weight := int64(min(max(size, uploadBytes/uploadChunks), uploadBytes))
		if err := room.Acquire(ctx, weight); err != nil {
			return nil, err
		}
		data, err := readChunk(r, size, len(chunks) == 0 && wl.ChunkSize == 0)
		if err != nil || len(data) == 0 {
			return chunks, err
		}
		if len(chunks) == api.MaxChunks {
			return nil, api.Errorf(ErrInvalid, "", "the file is over %d chunks", api.MaxChunks)
		}
		chunk := &Chunk{}
		chunks = append(chunks, chunk)
		wait := wl.hashAfter(hashed, data)
		hashed = wait
		group.Go(func() error {
			defer room.Release(weight)
			defer wait()
			return wl.store(ctx, chunk, data)
		})
		if len(data) < size {
			return chunks, nil
		}
	}
}

// hashAfter gives data to t.Hash in the background, once the chunk before it is done.
func (wl *WriteLease) hashAfter(before func(), data []byte) (wait func()) {
	var done sync.WaitGroup
	if wl.Hash != nil {
		done.Go(func() { before(); wl.Hash.Write(data) })
	}
	return done.Wait
}

func chunkSize(index int) int { return min(firstChunk<<(index/chunksPerStep), lastChunk) }

// readChunk reads size bytes, or up to the end. Most files are far smaller
// than a chunk, so the first one's buffer grows as it fills. Buffers are not
// reused: a hedged PUT may still be reading one after its twin has won.
func readChunk(r io.Reader, size int, first bool) ([]byte, error) {
	var buffer bytes.Buffer
	if !first {
		buffer.Grow(size + bytes.MinRead)
	}
	_, err := io.CopyN(&buffer, r, int64(size))
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return buffer.Bytes(), err
}

// UploadChunk stores data as one chunk. A sequential reader holds a whole chunk in memory.
// Data must never be changed again: a hedged PUT may outlast the call.
func (wl *WriteLease) UploadChunk(ctx context.Context, data []byte) (*Chunk, error) {
	chunk := &Chunk{}
	if err := wl.store(ctx, chunk, data); err != nil {
		return nil, err
	}
	return chunk, nil
}

// store fills in the chunk that describes data, and puts data in the store.
func (wl *WriteLease) store(ctx context.Context, chunk *Chunk, data []byte) error {
	index := describeChunk(chunk, data)
	_, err := wl.lease.client.link.transfers.run(ctx, transfer{
		method:  http.MethodPut,
		size:    int64(len(data) + len(index)),
		body:    data,
		trailer: index,
		sign:    func(ctx context.Context) (*api.SignedRequest, error) { return wl.sign(ctx, chunk) },
	})
	return err
}

func (wl *WriteLease) sign(ctx context.Context, chunk *Chunk) (put *api.SignedRequest, err error) {
	request := &api.SignUploadRequest{WriteLease: wl.lease.id, Chunks: []*Chunk{chunk}}
	err = wl.lease.client.Call(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		response, err := api.NewTreeClient(conn).SignUpload(ctx, request)
		if err != nil {
			return err
		}
		if len(response.Puts) != 1 {
			return errMalformed()
		}
		put = response.Puts[0]
		return nil
	})
	return put, err
}
