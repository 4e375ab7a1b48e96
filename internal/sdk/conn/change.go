package conn

import (
	"context"
	"crypto/rand"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/coppicefs/coppice/api"
)

// Attempts numbers the tries at one change of administration. The zero value is ready for use.
type Attempts struct{ last api.Attempt }

// Next returns the context for another try. The caller has heard of the version.
func (a *Attempts) Next(ctx context.Context, version uint64) context.Context {
	if a.last.Number == 0 {
		a.last = api.Attempt{Client: make([]byte, api.ClientSize), Since: version}
		_, _ = rand.Read(a.last.Client) // It never fails.
	}
	a.last.Number++
	return metadata.AppendToOutgoingContext(ctx, api.AttemptHeader, a.last.String())
}

// Change is Unary for a method that changes something. Once an attempt may have arrived, a refusal of a later one does
// not say that nothing happened.
func Change[S, Req, Resp any](
	ctx context.Context, c *Conn, bind Binder[S], call Method[S, Req, Resp], req *Req,
) (resp *Resp, err error) {
	var attempts Attempts
	inDoubt := false
	err = c.link.retry(ctx, func(ctx context.Context, s *session) *api.Error {
		var since uint64
		if !inDoubt {
			attempts = Attempts{}
			var failure *api.Error
			since, failure = s.freshVersion(ctx)
			if failure != nil {
				return failure
			}
		}
		return s.call(attempts.Next(ctx, since), func(ctx context.Context, conn grpc.ClientConnInterface) (err error) {
			resp, err = call(bind(conn), ctx, req)
			unanswered := api.CodeOf(err).Transient() && len(status.Convert(err).Details()) == 0
			inDoubt = inDoubt || unanswered || api.CodeOf(err) == api.Code_UNKNOWN
			return err
		})
	})
	if err != nil && inDoubt {
		return nil, api.Errorf(api.Code_UNKNOWN, "", "%v", err)
	}
	return resp, err
}
