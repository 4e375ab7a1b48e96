package conn

import (
	"cmp"
	"context"

	"github.com/coppicefs/coppice/api"
)

// WillPoll says that this client answers questions about its open files and locks. Call it before it has any.
func (c *Conn) WillPoll() { c.polls.Store(true) }

// Poll takes or renews this identity's read lease. Package lease explains it.
func (c *Conn) Poll(ctx context.Context, poll *api.Poll) (notice *api.Notice, err error) {
	poll.Client = c.id[:]
	call := c.link.spare.get()
	defer c.link.spare.put(call)
	call.request.Request = &api.Request_Poll{Poll: poll}
	err = c.link.retry(ctx, func(ctx context.Context, s *session) *api.Error {
		response, failure := s.exchange(ctx, call)
		notice = response.GetOutcome().GetNotice()
		return cmp.Or(failure, response.GetError(), response.GetOutcome().GetError())
	})
	return notice, err
}

type readLeaseKey struct{}

// WithReadLease returns a context whose writes carry a read lease, through whichever handle they are made.
func WithReadLease(ctx context.Context, carried *api.ReadLease) context.Context {
	return context.WithValue(ctx, readLeaseKey{}, carried)
}

// ReadLeaseOf returns what WithReadLease was given, or nil.
func ReadLeaseOf(ctx context.Context) *api.ReadLease {
	carried, _ := ctx.Value(readLeaseKey{}).(*api.ReadLease)
	return carried
}
