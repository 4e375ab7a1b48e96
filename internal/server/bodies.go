package server

import (
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"slices"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/extent"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/server/handover"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const (
	// A referenced object is read in parts of referencePart bytes, and a reader is given partsAhead at a time.
	referencePart = 4 << 20
	partsAhead    = 16
	// maxPartData is about how many bytes an answer may hold inline.
	maxPartData = 1 << 20
)

func signed(r objstore.SignedRequest) *api.SignedRequest {
	return &api.SignedRequest{Url: r.URL, Header: r.Header}
}

// parts says where the bytes of a large file are, from start up to end.
//
// The sizes of chunks and references are their writer's word, which a store that hides new keys cannot
// confirm in time. So each signature is for a range: just the pieces that hold the bytes asked for.
func (s *Server) parts(ctx context.Context, r namespace.Reader, file *namespace.Entry, start, end uint64) ([]*api.Part, error) {
	if start == end {
		return nil, nil
	}
	content, err := r.Content(file)
	if err != nil {
		return nil, err
	}
	list := partList{signer: s.cfg.Signer, layout: s.tree.Load().log.BlockStore.Layout, start: start, end: end, references: partsAhead}
	list.address = s.cfg.Address
	list.confined = !access.From(ctx).MayRead("/")
	list.grants = handover.Grants{Keys: s.cfg.Keys, Token: access.From(ctx).Name()}
	if file.Changed >= s.visibility.freshFrom.Load() {
		list.grants = s.grants(ctx)
	}
	if start == 0 {
		list.references = 1 // many who open a large file want only its head
	}
	// A piece is fetched whole anyway, so the first and last parts are given all that theirs hold of the same extent.
	offset := start - min(start, api.PieceSize)
	for x, err := range r.ExtentReader().Range(content, offset, end+api.PieceSize) {
		if err != nil {
			return nil, err
		}
		if offset+x.Size > start {
			if err := list.add(ctx, x, offset); err != nil {
				return nil, err
			}
		}
		offset += x.Size
		if offset >= end || list.full() {
			break
		}
	}
	return list.parts, nil
}

// partList is the answer to one read, being filled.
type partList struct {
	signer     objstore.Signer
	grants     handover.Grants // It has no servers unless the store may be hiding some of the file.
	address    string          // This is the server's own.
	confined   bool            // The reader may not read the whole tree, and so gets nothing from beside an extent.
	layout     block.Layout
	start, end uint64 // This is the range of the file that was asked for.

	parts      []*api.Part
	data       int // So many bytes are held inline.
	references int // So many more parts may be of referenced objects.
}

func (l *partList) full() bool {
	return len(l.parts) >= api.MaxParts || l.data >= maxPartData || l.references == 0
}

// add describes an extent that starts at an offset of the file, as far as it was asked for.
func (l *partList) add(ctx context.Context, x extent.Extent, offset uint64) error {
	// These count from the start of the extent's object.
	from := x.Offset + max(l.start, offset) - offset
	to := x.Offset + min(l.end-offset, x.Size)
	switch x.Kind {
	case extent.Stored:
		if l.confined {
			return l.addConfined(ctx, x, offset, from, to)
		}
		return l.addChunk(ctx, x, offset, from, to)
	case extent.Foreign:
		return l.addReference(ctx, x, offset, from, to)
	}
	l.parts = append(l.parts, &api.Part{Offset: offset, Size: x.Size, Data: codec.View(x.Data)})
	l.data += len(x.Data)
	return nil
}

// roundUp returns the first boundary between pieces at or after an offset.
func roundUp(offset uint64) uint64 {
	return (offset + api.PieceSize - 1) / api.PieceSize * api.PieceSize
}

// addConfined is addChunk, but what the extent has of the pieces that its ends cut is to be fetched through a server.
func (l *partList) addConfined(ctx context.Context, x extent.Extent, offset, from, to uint64) error {
	end := x.Offset + x.Size
	wholeFrom := min(roundUp(x.Offset), end)
	wholeTo := end
	if end < x.Chunk.Size {
		wholeTo = max(wholeFrom, end-end%api.PieceSize)
	}
	if from < wholeFrom {
		l.addCut(x, offset, x.Offset, wholeFrom)
	}
	if first, last := max(from, wholeFrom), min(to, wholeTo); first < last && !l.full() {
		if err := l.addChunk(ctx, x, offset, first, last); err != nil {
			return err
		}
	}
	if to > wholeTo && !l.full() {
		l.addCut(x, offset, wholeTo, end)
	}
	return nil
}

func (l *partList) addCut(x extent.Extent, offset, from, to uint64) {
	key := l.layout.Chunk(x.Chunk.Lease, x.Chunk.Hash)
	chunk := &api.Chunk{Sha256: x.Chunk.Hash[:], IndexSha256: x.Chunk.Index[:], Size: x.Chunk.Size}
	get := &api.SignedRequest{Url: "coppice:" + key, Cut: chunk, Copy: l.grants.Cut(l.address, key, chunk, from, to-from)}
	l.parts = append(l.parts, &api.Part{Offset: offset + from - x.Offset, Size: to - from, ObjectOffset: from, Get: get})
}

func (l *partList) addChunk(ctx context.Context, x extent.Extent, offset, from, to uint64) error {
	chunk := x.Chunk
	key := l.layout.Chunk(chunk.Lease, chunk.Hash)
	from -= from % api.PieceSize
	to = min(chunk.Size, roundUp(to))
	first := max(from, x.Offset)
	last := min(to, x.Offset+x.Size)
	part := &api.Part{Offset: offset + first - x.Offset, Size: last - first, ObjectOffset: from, Before: first - from}
	if from == 0 && to == chunk.Size {
		// One request then does, and the hash of the whole object checks it.
		to = chunk.ObjectSize()
		part.Sha256 = chunk.Hash[:]
		if api.IndexSize(chunk.Size) > 0 {
			part.IndexSha256 = chunk.Index[:]
		}
	} else {
		size := api.IndexSize(chunk.Size)
		get, err := l.signer.SignGet(ctx, key, objstore.Range{Offset: int64(chunk.Size), Length: int64(size)})
		if err != nil {
			return err
		}
		part.Index = &api.Index{Get: signed(get), Size: size, Sha256: chunk.Index[:]}
		part.Index.Get.Copy = l.grants.Read(key, chunk.Size, size)
	}
	get, err := l.signer.SignGet(ctx, key, objstore.Range{Offset: int64(from), Length: int64(to - from)})
	if err != nil {
		return err
	}
	part.Get = signed(get)
	part.Get.Copy = l.grants.Read(key, from, to-from)
	part.After = to - last
	l.parts = append(l.parts, part)
	return nil
}

func (l *partList) addReference(ctx context.Context, x extent.Extent, offset, from, to uint64) error {
	object := namespace.DecodeReference(x.Data)
	to = min(x.Offset+x.Size, roundUp(to))
	for from < to && !l.full() {
		size := min(to-from, referencePart-from%referencePart)
		get, err := l.signer.SignForeignGet(ctx, object, objstore.Range{Offset: int64(from), Length: int64(size)})
		if err != nil {
			return err
		}
		l.parts = append(l.parts, &api.Part{Offset: offset + from - x.Offset, Size: size, Get: signed(get), ObjectOffset: from, Etag: object.GetEtag()})
		l.references--
		from += size
	}
	return nil
}

// SignUpload implements api.TreeServer. It signs only under a write lease that has been
// committed, so the collector can tell every chunk that it lists from an orphan.
func (s *Server) SignUpload(ctx context.Context, req *api.SignUploadRequest) (*api.SignUploadResponse, error) {
	if err := s.checkUpgraded(ctx); err != nil {
		return nil, err
	}
	t, err := s.ready()
	if err = cmp.Or(err, namespace.CheckChunks(req.GetChunks())); err != nil {
		return nil, err
	}
	if len(req.GetChunks()) > api.MaxParts {
		return nil, api.Errorf(api.Code_INVALID, "", "at most %d chunks are signed at a time", api.MaxParts)
	}
	md5s := req.GetMd5()
	malformed := slices.ContainsFunc(md5s, func(sum []byte) bool { return len(sum) != md5.Size })
	if malformed || len(md5s) > 0 && len(md5s) != len(req.GetChunks()) {
		return nil, api.Errorf(api.Code_INVALID, "", "give no MD5, or one of %d bytes for each chunk", md5.Size)
	}
	state, err := t.replica.Latest(ctx)
	if err != nil {
		return nil, err
	}
	if err := s.maySign(); err != nil {
		return nil, err
	}
	if !req.GetReadBack() {
		if s.full.Load() {
			return nil, errBucketFull
		}
		if err := s.awaitSigning(ctx); err != nil {
			return nil, err
		}
	}
	if _, err := commit.Lease(t.log.Catalog(ctx, state), req.GetWriteLease(), access.From(ctx).Name()); err != nil {
		return nil, err
	}
	if req.GetFoundRefused() {
		s.doubtStore()
	}
	if req.GetFoundFull() {
		s.uploadFoundFull.Store(new(time.Now()))
		if chunks := req.GetChunks(); len(chunks) > 0 {
			t.cushion.checkRoom(ctx, chunks[0].GetSize())
		}
	}
	response := new(api.SignUploadResponse)
	grants := s.grants(ctx)
	var total uint64
	for i, chunk := range req.GetChunks() {
		hash := block.Hash(chunk.GetSha256())
		key := t.log.BlockStore.Layout.Chunk(namespace.WriteLeaseOf(req.GetWriteLease()), hash)
		size := int64(chunk.GetSize() + api.IndexSize(chunk.GetSize()))
		if req.GetReadBack() {
			get, err := s.cfg.Signer.SignGet(ctx, key, objstore.Range{Length: size})
			if err != nil {
				return nil, err
			}
			request := signed(get)
			request.Copy = grants.Read(key, 0, uint64(size))
			response.Gets = append(response.Gets, request)
			continue
		}
		content := objstore.Content{Size: size, SHA256: hash}
		if len(md5s) > 0 {
			content.MD5 = md5s[i]
		}
		put, err := s.cfg.Signer.SignPut(ctx, key, content)
		if errors.Is(err, objstore.ErrNeedsMD5) {
			return &api.SignUploadResponse{NeedsMd5: true}, nil
		}
		if err != nil {
			return nil, err
		}
		request := signed(put)
		request.Copy = grants.Write(key, uint64(size))
		response.Puts = append(response.Puts, request)
		total += uint64(size)
	}
	if err := t.counter.admitUpload(ctx, state, total); err != nil {
		return nil, err
	}
	return response, nil
}
