package transfer

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"io"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// reportTimeout bounds the wait for a server to hear that the bucket is full.
const reportTimeout = 5 * time.Second

// Upload is a chunk to store.
type Upload struct {
	Data *io.SectionReader
	// Release, if it is set, is called once Data will not be read again. A copy may put that off beyond the call.
	Release func()
	// Lease returns the write lease to store it under. It is called again after a failure that may pass.
	Lease func(context.Context) (*api.Lease, error)
	// Copy offers a server a copy, if the store hides fresh objects.
	Copy bool
}

// Put stores a chunk.
func (f *Flow) Put(ctx context.Context, u Upload) (*api.Chunk, error) {
	s := f.store
	data, endLoan := borrow(u.Data, u.Release)
	finishCopy := func(context.Context) {}
	defer func() {
		finishCopy(ctx)
		endLoan()
	}()
	chunk, index, err := describeChunk(data.section())
	if err != nil {
		return nil, err
	}
	object := func() io.Reader { return io.MultiReader(data.section(), bytes.NewReader(index)) }
	request := &api.SignUploadRequest{Chunks: []*api.Chunk{chunk}}
	sign := func(ctx context.Context) (signed *api.SignedRequest, err error) {
		if request.WriteLease == nil {
			request.WriteLease, err = u.Lease(ctx)
		}
		if err != nil {
			return nil, err
		}
		signed, err = s.signPut(ctx, request, object)
		if u.Copy && signed.GetCopy() != nil {
			u.Copy = false
			finishCopy = s.copies.put(signed.GetCopy(), object(), data.extend())
		}
		return signed, err
	}
	put := Request{Sign: sign, Size: u.Data.Size() + int64(len(index)), body: object}
	_, err = f.run(ctx, put)
	full, refused := errors.Is(err, api.Code_OVER_QUOTA), errors.Is(err, api.Code_INTERNAL)
	if (full || refused) && request.WriteLease != nil {
		// The servers' own objects are smaller, so they may not know.
		ctx, cancel := context.WithTimeout(ctx, reportTimeout)
		defer cancel()
		report := proto.CloneOf(request)
		report.FoundFull, report.FoundRefused = full, refused
		_, _ = s.sign(ctx, report) // The writer is told either way.
	}
	if full && request.WriteLease != nil { // The server may have made room.
		_, err = f.run(ctx, put)
	}
	if err != nil {
		return nil, err
	}
	return chunk, nil
}

// ReadBack fetches a chunk that no file has yet, followed by its index.
func (f *Flow) ReadBack(ctx context.Context, lease *api.Lease, chunk *api.Chunk) ([]byte, error) {
	request := &api.SignUploadRequest{WriteLease: lease, Chunks: []*api.Chunk{chunk}, ReadBack: true}
	sign := func(ctx context.Context) (*api.SignedRequest, error) { return f.store.sign(ctx, request) }
	signed, err := sign(ctx)
	if err != nil {
		return nil, err
	}
	size := int64(chunk.Size + api.IndexSize(chunk.Size))
	return f.Get(ctx, Request{Signed: signed, Sign: sign, Size: size, SHA256: chunk.Sha256})
}

// signPut is sign, but adds the MD5 of the object if the store needs that.
func (s *Store) signPut(
	ctx context.Context, r *api.SignUploadRequest, object func() io.Reader,
) (*api.SignedRequest, error) {
	if !s.needsMD5.Load() {
		signed, err := s.sign(ctx, r)
		if !s.needsMD5.Load() {
			return signed, err
		}
	}
	if r.Md5 == nil {
		sum := md5.New()
		if _, err := io.Copy(sum, object()); err != nil {
			return nil, err
		}
		r.Md5 = [][]byte{sum.Sum(nil)}
	}
	return s.sign(ctx, r)
}

// sign returns the request that stores one chunk, or that reads it back.
func (s *Store) sign(ctx context.Context, request *api.SignUploadRequest) (*api.SignedRequest, error) {
	response, err := conn.Unary(ctx, s.conn, api.NewTreeClient, api.TreeClient.SignUpload, request)
	if err != nil {
		return nil, err
	}
	if response.NeedsMd5 {
		s.needsMD5.Store(true)
	}
	all := response.Puts
	if request.ReadBack {
		all = response.Gets
	}
	if len(all) != 1 {
		return nil, conn.Malformed()
	}
	return all[0], nil
}
