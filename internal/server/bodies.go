package server

import (
	"cmp"
	"context"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/access"
	"github.com/coppicefs/coppice/internal/block"
	"github.com/coppicefs/coppice/internal/commit"
	"github.com/coppicefs/coppice/internal/namespace"
	"github.com/coppicefs/coppice/internal/objstore"
)

func signed(r objstore.SignedRequest) *api.SignedRequest {
	return &api.SignedRequest{Url: r.URL, Header: r.Header}
}

// parts says where in the store the bytes of a large file are, from start up to end.
func (s *Server) parts(ctx context.Context, r namespace.Reader, file *namespace.Entry, start, end uint64) ([]*api.Part, error) {
	if start == end {
		return nil, nil
	}
	if file.Form == namespace.Foreign {
		ref := file.Reference()
		get, err := s.cfg.Signer.SignForeignGet(ctx, ref.GetBucket(), ref.GetKey())
		return []*api.Part{{Size: file.Size, Get: signed(get)}}, err
	}
	list, err := r.Data(file)
	if err != nil {
		return nil, err
	}
	chunks, err := namespace.DecodeChunks(list)
	if err != nil {
		return nil, api.Errorf(api.Code_CORRUPT, "", "a file's list of chunks: %v", err)
	}
	layout := s.tree.Load().log.Depot.Layout
	var parts []*api.Part
	var offset uint64
	for _, chunk := range chunks {
		if offset < end && offset+chunk.Size > start && len(parts) < api.MaxParts {
			get, err := s.cfg.Signer.SignGet(ctx, layout.Chunk(file.Extra.Ticket, chunk.Hash))
			if err != nil {
				return nil, err
			}
			parts = append(parts, &api.Part{Offset: offset, Size: chunk.Size, Sha256: chunk.Hash[:], Get: signed(get)})
		}
		offset += chunk.Size
	}
	return parts, nil
}

// SignUpload implements api.TreeServer. It signs only under a ticket that has been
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
	if _, err := commit.Lease(t.log.Books(ctx, state), req.GetTicket(), access.From(ctx).Name()); err != nil {
		return nil, err
	}
	response := new(api.SignUploadResponse)
	for _, chunk := range req.GetChunks() {
		hash := block.Hash(chunk.GetSha256())
		key := t.log.Depot.Layout.Chunk(namespace.TicketOf(req.GetTicket()), hash)
		put, err := s.cfg.Signer.SignPut(ctx, key, int64(chunk.GetSize()), hash)
		if err != nil {
			return nil, err
		}
		response.Puts = append(response.Puts, signed(put))
	}
	return response, nil
}
