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
	last   *Incoming // The last message is held until the next is asked for or the call ends.
}

// sendingBytes is about what a listing holds while its caller does not read: a few pages, decoded and encoded.
const sendingBytes = 512 << 10

func (s *guardedStream) Context() context.Context { return s.ctx }

func (s *guardedStream) RecvMsg(m any) error {
	s.last.release()
	if err := s.last.receive(m, s.ServerStream.RecvMsg); err != nil {
		return err
	}
	if denial := s.pass.call(s.method, m); denial != nil {
		s.pass.Note(denial)
		return denial
	}
	return nil
}

// SendMsg ends the stream of a token that is no longer live. A session stays
// open for a few seconds more: breaking it at once would leave the outcome of its writes unknown.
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
	if a := s.pass.account; a != nil && s.method != api.Tree_Session_FullMethodName { // A session counts its answers itself.
		if refusal := a.takeUpTo(&a.memory, sendingBytes, a.bulkLimit()); refusal != nil {
			return refusal
		}
		defer a.memory.held.Add(-sendingBytes)
	}
	answer, err := outgoing(s.ctx, m)
	if err != nil {
		return err
	}
	return s.ServerStream.SendMsg(answer)
}

// censor takes out of an answer what the token may not see, and reports whether any is left to send.
func (r rights) censor(answer any) bool {
	switch a := answer.(type) {
	case *api.TrashItem:
		return r.censorItem(a)
	case *api.NamedVersion:
		return r.has(read, a.GetPath())
	case *api.Events:
		for _, e := range a.GetEvents() {
			r.censorEvent(e)
		}
	}
	return true
}

// Withholds reports whether nothing of an item will be sent to the token. It may take out what the token may not see.
func (p *Pass) Withholds(item *api.TrashItem) bool { return p != nil && !p.censorItem(item) }

// censorItem leaves a sign of a directory that may have taken the token's own files to the trash. Otherwise older items would pass for their last state.
func (r rights) censorItem(item *api.TrashItem) bool {
	if item.GetPath() == "" || r.has(read, item.GetPath()) {
		return true
	}
	if !r.leadsTo(item.GetPath()) || item.GetEntry().GetFiles() == 0 {
		return false
	}
	*item = api.TrashItem{Id: item.GetId(), HiddenPath: item.GetPath()}
	return true
}

// censorEvent hides the far end of a move or a copy: to this watcher, something just came or went.
func (r rights) censorEvent(e *api.Event) {
	known := func(path string) bool { return r.has(read, path) || r.leadsTo(path) }
	switch {
	case !known(e.GetPath()):
		e.Type, e.Path, e.From = api.Event_REMOVE, e.GetFrom(), ""
		e.Trashed = false
	case e.GetFrom() != "" && !known(e.GetFrom()):
		e.Type, e.From = api.Event_PUT, ""
	}
}

// withhold replaces the answers to a session's reads and polls. The outcomes of its writes
// go through: the committer has judged those, and their sender needs to know.
func withhold(frame *api.Responses, why *api.Error) {
	for _, r := range frame.GetResponses() {
		if r.GetOutcome() == nil || r.GetOutcome().GetNotice() != nil {
			r.Response = &api.Response_Error{Error: why}
		}
	}
}
