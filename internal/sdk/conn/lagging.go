package conn

// A lagging read must not be older than what its client has seen. Without a quorum, a server that lacks that version
// cannot learn which commit made it. The caller has chosen not to wait for a quorum, so the read then ends.

import (
	"context"
	"time"

	"github.com/coppicefs/coppice/api"
)

// behindFor is longer than an election, and than a try at each server.
const behindFor = 20 * time.Second

type atLeastKey struct{}

// reading returns the context for a read at a version.
func reading(ctx context.Context, at *api.At) context.Context {
	if at.GetAtLeast() == 0 {
		return ctx
	}
	return context.WithValue(ctx, atLeastKey{}, at.GetAtLeast())
}

// staysBehind is told of each server that fails a request. It returns why a lagging read must end, or nil.
func (f *failures) staysBehind(ctx context.Context, s *session) *api.Error {
	needed, _ := ctx.Value(atLeastKey{}).(uint64)
	has := s.version.Load()
	switch {
	case has >= needed:
		f.behindSince = time.Time{}
	case f.behindSince.IsZero():
		f.behindSince = time.Now()
	case time.Since(f.behindSince) > behindFor:
		const text = "this client has seen version %d, and no server in reach has caught up with it; %s has %d"
		return api.Errorf(api.Code_UNAVAILABLE, "", text, needed, s.address, has)
	}
	return nil
}
