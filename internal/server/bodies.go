package server

import (
	"cmp"
	"context"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const (
	// A referenced object is read in parts of referencePart bytes, and a reader is given partsAhead at a time.
	referencePart = 4 << 20
	partsAhead    = 16
)

func signed(r objstore.SignedRequest) *api.SignedRequest {
	return &api.SignedRequest{Url: r.URL, Header: r.Header}
}

// parts says where in the store the bytes of a large file are, from start up to end.
//
// The sizes of chunks and references are their writer's word, which a store that
// hides new keys cannot confirm in time. So each signature is for a range within
// that size: a file gives no more bytes than its quotas have been charged.
func (s *Server) parts(ctx context.Context, r namespace.Reader, file *namespace.Entry, start, end uint64) ([]*api.Part, error) {
	if start == end {
		return nil, nil
	}
	if file.Form == namespace.Foreign {
		return s.referenceParts(ctx, file.Reference(), start, end)
	}
	list, err := r.Data(file)
	if err != nil {
		return nil, err
	}
	chunks, err := namespace.DecodeChunks(list)
	if err != nil {
		return nil, api.Errorf(api.Code_CORRUPT, "", "a file's list of chunks: %v", err)
	}
	layout := s.tree.Load().log.BlockStore.Layout
	var parts []*api.Part
	var offset uint64
	for _, chunk := range chunks {
		if offset < end && offset+chunk.Size > start && len(parts) < api.MaxParts {
			get, err := s.cfg.Signer.SignGet(ctx, layout.Chunk(file.Extra.WriteLease, chunk.Hash), objstore.Range{Length: int64(chunk.Size)})
			if err != nil {
				return nil, err
			}
			parts = append(parts, &api.Part{Offset: offset, Size: chunk.Size, Sha256: chunk.Hash[:], Get: signed(get)})
		}
		offset += chunk.Size
	}
	return parts, nil
}

func (s *Server) referenceParts(ctx context.Context, ref *api.Reference, start, end uint64) (parts []*api.Part, _ error) {
	most := partsAhead
	if start == 0 {
		most = 1 // many who open a large file want only its head
	}
	for offset := start - start%referencePart; offset < end && len(parts) < most; offset += referencePart {
		size := min(referencePart, ref.GetSize()-offset)
		get, err := s.cfg.Signer.SignForeignGet(ctx, ref.GetBucket(), ref.GetKey(), objstore.Range{Offset: int64(offset), Length: int64(size)})
		if err != nil {
			return nil, err
		}
		parts = append(parts, &api.Part{Offset: offset, Size: size, Get: signed(get)})
	}
	return parts, nil
}

// SignUpload implements api.TreeServer. It signs only under a write lease that has been
// committed, so the collector can tell every chunk that it lists from an orphan.
func (s *Server) SignUpload(ctx context.Context, req *api.SignUploadRequest) (*api.SignUploadResponse, error) {
	t, err := s.ready()
	if err = cmp.Or(err, namespace.CheckChunks(req.GetChunks())); err != nil {
		return nil, err
	}
	if len(req.GetChunks()) > api.MaxParts {
		return nil, api.Errorf(api.Code_INVALID, "", "at most %d chunks are signed at a time", api.MaxParts)
	}
	state, err := t.replica.Latest(ctx)
	if err != nil {
		return nil, err
	}
	if err := s.maySign(); err != nil {
		return nil, err
	}
	if _, err := commit.Lease(t.log.Catalog(ctx, state), req.GetWriteLease(), access.From(ctx).Name()); err != nil {
		return nil, err
	}
	response := new(api.SignUploadResponse)
	for _, chunk := range req.GetChunks() {
		hash := block.Hash(chunk.GetSha256())
		key := t.log.BlockStore.Layout.Chunk(namespace.WriteLeaseOf(req.GetWriteLease()), hash)
		put, err := s.cfg.Signer.SignPut(ctx, key, int64(chunk.GetSize()), hash)
		if err != nil {
			return nil, err
		}
		response.Puts = append(response.Puts, signed(put))
	}
	return response, nil
}
