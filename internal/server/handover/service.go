// Package handover lets a chunk be read while the store still hides it.
//
// The writer sends the chunk to one server as well as to the store, and readers ask that server first.
// Which server it is follows from the chunk's key and the list of running servers, so nothing records it.
//
// Invariants:
//   - Nothing depends on a copy. It may be dropped at any moment, and the reader then waits for the store.
//   - The holder does not check the bytes. Readers check them against the file's hashes, as they do the store's.
//   - A copy is written or read only with a grant. That is signed together with the same request to the store,
//     after the same checks, and it is good for one token, one key and one range.
//
// The same call serves the pieces of which a reader may see only a part (cut.go).
//
// The rejected option, in which the writer's machine serves its chunks, is in journal/handover.md.
package handover

import (
	"context"
	"crypto/hmac"
	"fmt"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// KeepFor is how long a copy is held, unless its room is needed sooner.
const KeepFor = 30 * time.Second

var (
	errNoCopy   = api.Errorf(api.Code_NOT_FOUND, "", "this server has no copy of that")
	errNoRoom   = api.Errorf(api.Code_OVERLOADED, "", "this server has no room for the copy")
	errBadGrant = api.Errorf(api.Code_DENIED, "", "that grant was not signed for this token and this use")
	errBadFrame = api.Errorf(api.Code_INVALID, "", "a frame of the copy has the wrong size")
)

// Service holds the copies of one server.
type Service struct {
	api.UnimplementedCopiesServer
	keys  *access.Keys
	cache *cache

	store   objstore.Store
	checked *otter.Cache[span, []byte]
}

// New returns a Service that holds at most limit bytes. If keys is nil, grants are not checked.
func New(limit int64, keys *access.Keys, store objstore.Store) *Service {
	return &Service{keys: keys, cache: newCache(limit), store: store, checked: newChecked()}
}

// Run drops the copies that are older than keepFor, until ctx ends.
func (s *Service) Run(ctx context.Context, keepFor time.Duration) {
	for retry.Sleep(ctx, keepFor/10) {
		s.cache.dropBefore(time.Now().Add(-keepFor))
	}
}

// Held returns the bytes that copies take now.
func (s *Service) Held() int64 { return s.cache.held() }

// PutCopy implements api.CopiesServer.
func (s *Service) PutCopy(stream api.Copies_PutCopyServer) error {
	frame, err := stream.Recv()
	if err != nil {
		return err
	}
	grant := frame.GetGrant()
	token := access.From(stream.Context()).Name()
	if !grant.GetWrite() || !hmac.Equal(grant.GetSignature(), sign(s.keys, token, grant)) {
		return errBadGrant
	}
	e, err := s.cache.begin(grant.GetKey(), token, grant.GetSize(), time.Now())
	if err != nil {
		return err
	}
	for left := grant.GetSize(); ; {
		data := frame.GetData()
		if uint64(len(data)) != min(left, api.CopyFrameSize) {
			return errBadFrame
		}
		if err := s.cache.extend(e, data); err != nil {
			return err
		}
		left -= uint64(len(data))
		if left == 0 {
			return stream.SendAndClose(new(api.PutCopyResponse))
		}
		frame, err = stream.Recv()
		if err != nil {
			return err
		}
	}
}

// GetCopy implements api.CopiesServer. It takes a frame at a time, so a stalled reader keeps no dropped copy in memory.
func (s *Service) GetCopy(grant *api.CopyGrant, stream api.Copies_GetCopyServer) error {
	token := access.From(stream.Context()).Name()
	if grant.GetWrite() || !hmac.Equal(grant.GetSignature(), sign(s.keys, token, grant)) {
		return errBadGrant
	}
	if key, chunk := parseCut(grant.GetKey()); chunk != nil {
		data, err := s.readCut(stream.Context(), key, chunk, grant.GetOffset(), grant.GetSize())
		if err != nil {
			return err
		}
		return stream.Send(&api.CopyFrame{Data: data})
	}
	offset := grant.GetOffset()
	for left := grant.GetSize(); left > 0; {
		data := s.cache.read(grant.GetKey(), offset)
		if len(data) == 0 {
			return errNoCopy
		}
		data = data[:min(uint64(len(data)), left)]
		if err := stream.Send(&api.CopyFrame{Data: data}); err != nil {
			return err
		}
		offset += uint64(len(data))
		left -= uint64(len(data))
	}
	return nil
}

func sign(keys *access.Keys, token string, g *api.CopyGrant) []byte {
	return keys.SignGrant(fmt.Sprintf("%q %q %d %d %t", token, g.GetKey(), g.GetOffset(), g.GetSize(), g.GetWrite()))
}
