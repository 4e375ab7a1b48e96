package read

import (
	"context"
	"errors"
	"sync"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// MaxExpiries is how many versions may expire under one read before it fails.
const MaxExpiries = 3

// source is the version and path from which an open file is read.
//
// An outage can outlast the history before the version has been pinned, or outlast the pin.
// The reads then go on at the newest version, but only if its stamps prove that it has the very same file.
type source struct {
	conn   *conn.Conn
	path   string
	opened *api.Entry

	mu      sync.Mutex
	version uint64
	unpin   func() // It is nil once the source is closed.
}

func (s *source) read(ctx context.Context, offset, length int64) (*api.Content, error) {
	for tries := 1; ; tries++ {
		s.mu.Lock()
		version := s.version
		s.mu.Unlock()
		request := &api.Read{Path: s.path, At: conn.At(version), Offset: uint64(offset), Length: uint64(length)}
		content, expired := s.conn.Read(ctx, request)
		if expired == nil && !s.isOpened(content.Entry) {
			return nil, api.Errorf(api.Code_EXPIRED, s.path,
				"the version that was opened has gone, and its number has been used again")
		}
		if !errors.Is(expired, api.Code_EXPIRED) || tries == MaxExpiries {
			return content, expired
		}
		now, err := s.conn.Stat(ctx, &api.Stat{Paths: []string{s.path}})
		if api.CodeOf(err).Transient() {
			return nil, err
		}
		if err != nil {
			return nil, expired
		}
		found := now.Found[0]
		if found.Entry == nil || max(found.Entry.Changed, found.PathAttached) > version {
			return nil, expired
		}
		s.moveTo(now.Version)
	}
}

// isOpened is false only in a tree that has gone back, such as one that was restored from a backup.
func (s *source) isOpened(e *api.Entry) bool {
	return e.Changed == s.opened.Changed && e.Attached == s.opened.Attached && e.Size == s.opened.Size &&
		e.MtimeNs == s.opened.MtimeNs
}

func (s *source) moveTo(version uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unpin == nil || version <= s.version {
		return
	}
	go s.unpin() // It may wait for a server.
	s.version = version
	s.unpin = s.conn.PinLater(version)
}

func (s *source) close() {
	s.mu.Lock()
	unpin := s.unpin
	s.unpin = nil
	s.mu.Unlock()
	if unpin != nil {
		unpin()
	}
}
