package handover

// A chunk can be checked only in whole pieces. If a file has just a part of a piece, the rest has been overwritten or
// cut off, or belongs to the file that a range was copied from. The file's reader may have no right to that. So a
// server fetches and checks the piece, and sends only the part. See journal/bugs/a-copy-of-a-truncated-file-leads-to-the-cut-bytes.md.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/maypok86/otter/v2"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// checkedBytes bounds the pieces and indexes that are kept. One piece often holds many parts of a fragmented file.
const checkedBytes = 16 << 20

// span is a piece or the index of a chunk, and the hash that it must have.
type span struct {
	key          string
	offset, size uint64
	sha256       string
}

func (sp span) matches(data []byte) bool {
	sum := sha256.Sum256(data)
	return uint64(len(data)) == sp.size && string(sum[:]) == sp.sha256
}

func newChecked() *otter.Cache[span, []byte] {
	const overhead = 1 << 10
	return otter.Must(&otter.Options[span, []byte]{
		MaximumWeight: checkedBytes,
		Weigher:       func(_ span, data []byte) uint32 { return uint32(overhead + cap(data)) },
		Executor:      func(upkeep func()) { upkeep() },
	})
}

// cutFormat is that of a grant's key. It has the object's key, and the chunk's size and hashes.
const cutFormat = "cut %s %d %x %x"

// Cut grants a range within one piece of a chunk. It names the holder of the copy, if there is one, or else the signer.
func (g Grants) Cut(signer, key string, chunk *api.Chunk, offset, size uint64) *api.CopyGrant {
	grant := cmp.Or(g.Read(key, offset, size), &api.CopyGrant{Server: signer, Offset: offset, Size: size})
	grant.Key = fmt.Sprintf(cutFormat, key, chunk.GetSize(), chunk.GetSha256(), chunk.GetIndexSha256())
	grant.Signature = sign(g.Keys, g.Token, grant)
	return grant
}

// parseCut returns no chunk for the key of a grant that Cut has not made.
func parseCut(text string) (key string, _ *api.Chunk) {
	chunk := new(api.Chunk)
	if _, err := fmt.Sscanf(text, cutFormat, &key, &chunk.Size, &chunk.Sha256, &chunk.IndexSha256); err != nil {
		return "", nil
	}
	return key, chunk
}

// readCut returns a range that Cut has granted.
func (s *Service) readCut(ctx context.Context, key string, chunk *api.Chunk, offset, size uint64) ([]byte, error) {
	// A server without keys has not checked the grant.
	if chunk.GetSize() > api.MaxFile || offset >= chunk.GetSize() || size > min(chunk.GetSize()-offset, api.PieceSize-offset%api.PieceSize) {
		return nil, api.Errorf(api.Code_INVALID, "", "the range is not within one piece of the chunk")
	}
	number := offset / api.PieceSize
	piece := span{key: key, offset: number * api.PieceSize, sha256: string(chunk.GetSha256())}
	piece.size = min(api.PieceSize, chunk.GetSize()-piece.offset)
	if indexSize := api.IndexSize(chunk.GetSize()); indexSize > 0 {
		index, err := s.readChecked(ctx, span{key, chunk.GetSize(), indexSize, string(chunk.GetIndexSha256())})
		if err != nil {
			return nil, err
		}
		piece.sha256 = string(index[number*sha256.Size:][:sha256.Size])
	}
	data, err := s.readChecked(ctx, piece)
	if err != nil {
		return nil, err
	}
	return data[offset-piece.offset:][:size], nil
}

func (s *Service) readChecked(ctx context.Context, sp span) ([]byte, error) {
	return s.checked.Get(ctx, sp, otter.LoaderFunc[span, []byte](s.load))
}

// load makes one attempt. The reader decides for how long to try again, as it does when it asks the store itself.
func (s *Service) load(ctx context.Context, sp span) ([]byte, error) {
	if data := s.copied(sp); sp.matches(data) {
		return data, nil
	}
	data, err := s.store.Get(ctx, sp.key, objstore.Range{Offset: int64(sp.offset), Length: int64(sp.size)})
	switch {
	case errors.Is(err, objstore.ErrMissing):
		return nil, api.Errorf(api.Code_NOT_FOUND, "", "object %s: the store does not show it yet", sp.key)
	case err != nil && !errors.Is(err, objstore.ErrRange):
		return nil, api.Errorf(api.Code_UNAVAILABLE, "", "object %s: %v", sp.key, err)
	case !sp.matches(data):
		return nil, api.Errorf(api.Code_CORRUPT, "", "object %s: its bytes from %d on do not match their hash", sp.key, sp.offset)
	}
	return data, nil
}

// copied returns as much of a span as this server's copy has.
func (s *Service) copied(sp span) []byte {
	var data bytes.Buffer
	for left := sp.size; left > 0; left = sp.size - uint64(data.Len()) {
		frame := s.cache.read(sp.key, sp.offset+uint64(data.Len()))
		if len(frame) == 0 {
			break
		}
		data.Write(frame[:min(uint64(len(frame)), left)])
	}
	return data.Bytes()
}
