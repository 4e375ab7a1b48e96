package server

import (
	"crypto/tls"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/framing"
	"github.com/coppicefs/coppice/internal/engine/commit"
)

// maxKnocks bounds the knocks that are on their way to the committer, since anybody can send one.
const maxKnocks = 1 << 15

// admit decides whether a client's TLS handshake goes on.
func (s *Server) admit(hello *tls.ClientHelloInfo) error {
	k, knocks := framing.KnockIn(hello)
	if knocks {
		s.knocked(k)
	}
	if wantsIn := !knocks || len(hello.SupportedProtos) > 1; wantsIn && s.crowd.Admit() {
		return nil
	}
	return framing.TurnAway(hello.Conn)
}

// knocked tells the committer that the holder of a claim lease lives, though its renewals do not get through.
func (s *Server) knocked(k framing.Knock) {
	t := s.tree.Load()
	if t == nil || s.knocks.Load() >= maxKnocks {
		return
	}
	s.knocks.Add(1)
	t.submit(&commit.Request{Knock: api.LeaseOfKnock(k)}, func(*api.Outcome) { s.knocks.Add(-1) })
}
