package server

// This file says what a call's work counts as, for the brakes and gates of package crowd.

import (
	"context"
	"time"

	"google.golang.org/grpc/peer"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/server/crowd"
)

const (
	// So many entries of a listing, or paths of a Stat, cost about as much as one simple request.
	entriesPerRequest, pathsPerRequest = 32, 8
	// A transaction of so many operations is bulk work.
	loadOps = 32
	// loadingFor is how long after a large transaction a session's other requests count as part of its load.
	loadingFor = 10 * time.Second
)

func (s *Server) runStorms(ctx context.Context, t *core) {
	s.storms.Run(ctx, usefulCores(), crowd.Gauges{
		Read:     func(ctx context.Context) { _, _ = t.replica.Latest(ctx) },
		Distance: t.replica.QuickestIndex,
		Version:  func() uint64 { return t.replica.Confirmed().Number },
	})
}

// clientOf names the connection of a call.
func clientOf(ctx context.Context) string {
	if p, ok := peer.FromContext(ctx); ok && p.Addr != nil {
		return p.Addr.String()
	}
	return ""
}

// isLoad reports whether a write is bulk work. A mount's finishes are not, since its other writes wait for them.
func isLoad(w *api.Write) bool {
	finishes := w.GetTentative() && len(w.GetOps()) <= commit.MaxFinishes
	return len(w.GetOps()) >= loadOps && !finishes
}

// weigh adds a request to the work of the receiver's step.
func (se *session) weigh(req *api.Request) {
	if isLoad(req.GetWrite()) {
		se.work++
		se.loadedAt = time.Now()
		return
	}
	se.work += max(1, len(req.GetWrite().GetOps()), len(req.GetStat().GetPaths())/pathsPerRequest)
	if req.GetPoll() == nil {
		se.ordinary++
	}
}

// chargeStep counts the work of the receiver's step, and returns how long it must rest.
func (se *session) chargeStep() time.Duration {
	storms, work, ordinary := &se.server.storms, se.work, se.ordinary
	se.work, se.ordinary = 0, 0
	if ordinary > 0 && (se.loadedAt.IsZero() || time.Since(se.loadedAt) > loadingFor) {
		storms.Ordinary.Add(int64(ordinary))
	}
	return max(storms.Tokens.Count(&se.user.meter, work), storms.Clients.Count(&se.meter, work))
}

// awaitLoadTurn waits until a large transaction may go to the committer, and reports whether its session still lasts.
// The session's other requests pass it. But if the line is too long for the gate, they pay for it at the brakes.
func (se *session) awaitLoadTurn(w *api.Write) bool {
	storms, work := &se.server.storms, len(w.GetOps())
	if storms.Loads.Wait(se.ctx, se.pass.Name(), clientOf(se.ctx), work) {
		storms.Tokens.Note(&se.user.meter, work)
	} else if se.ctx.Err() == nil {
		storms.Clients.Count(&se.meter, work)
		storms.Tokens.Count(&se.user.meter, work)
	}
	return se.ctx.Err() == nil
}

// pagePacer is what a long answer calls before it sends a page with so many entries.
// The first page is an ordinary request, and the others are bulk work.
type pagePacer func(ctx context.Context, entries int)

func (s *Server) newPagePacer(call context.Context) (pace pagePacer, done func()) {
	token, first := access.From(call).Name(), true
	user := s.users.join(token)
	pace = func(ctx context.Context, entries int) {
		work := 1 + entries/entriesPerRequest
		if !first {
			s.storms.Tokens.Note(&user.meter, work)
			s.storms.Scans.Wait(ctx, token, clientOf(call), work)
		} else if rest := s.storms.Tokens.Count(&user.meter, work); rest > 0 {
			retry.Sleep(ctx, rest)
		}
		first = false
	}
	return pace, func() { s.users.leave(token) }
}
