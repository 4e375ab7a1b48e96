package access

import (
	"context"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
)

// guardedStream checks each message of a client's stream, in and out.
type guardedStream struct {
	grpc.ServerStream
	ctx    context.Context
	pass   *Pass
	method string
}

func (s *guardedStream) Context() context.Context { return s.ctx }

func (s *guardedStream) RecvMsg(m any) error {
	if err := s.ServerStream.RecvMsg(m); err != nil {
		return err
	}
	if denial := s.pass.call(s.method, m); denial != nil {
		return denial
	}
	return nil
}

// SendMsg ends the stream of a token that is no longer live. A session stays
// open instead: breaking it would leave the outcome of its writes unknown.
func (s *guardedStream) SendMsg(m any) error {
	if denial := s.pass.live(s.ctx); denial != nil {
		frame, isSession := m.(*api.Responses)
		if !isSession {
			return denial
		}
		withhold(frame, denial)
	}
	if !s.pass.censor(m) {
		return nil
	}
	return s.ServerStream.SendMsg(m)
}
