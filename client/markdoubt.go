package client

// This file lets a call that sets or finishes a mark be repeated after ErrUnknown.

import (
	"context"
	"errors"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// markDoubt is a transaction with a mark, whose outcome is unknown.
type markDoubt struct {
	change markChange
	asked  []*api.Op // These are the caller's operations.
	sent   []*api.Op // These have the mark's too.
	ticket conn.Ticket
}

// isRepeatedBy reports whether a change asks for the same again.
func (d *markDoubt) isRepeatedBy(c *markChange, asked []*api.Op) bool {
	if d == nil {
		return false
	}
	return d.change.finish == c.finish && d.change.resume == c.resume && d.change.at.GetPath() == c.at.GetPath() &&
		slices.EqualFunc(d.asked, asked, func(a, b *api.Op) bool { return proto.Equal(a, b) })
}

// sendOnce commits ops, unless they repeat a transaction in doubt that turns out to have been applied.
func (c *markChange) sendOnce(ctx context.Context, asked, ops []*api.Op) (*api.Outcome, error) {
	if c.doubt.isRepeatedBy(c, asked) {
		outcome, err := c.settle(ctx)
		if changes(asked) && errors.Is(err, ErrFenced) {
			return outcome, err
		}
		// The servers may forget the outcome. What changes only the mark does no harm if it is made twice.
		if err == nil || c.doubt != nil && (changes(asked) || !c.doubt.ticket.Forgotten()) {
			c.resent = true
			return outcome, err
		}
	}
	c.doubt = &markDoubt{change: *c, asked: asked, sent: ops}
	return c.settle(ctx)
}

// changes reports whether a caller's operations are more than guards.
func changes(asked []*api.Op) bool {
	return slices.ContainsFunc(asked, func(op *api.Op) bool { return op.GetGuard() == nil })
}

// settle sends the transaction in doubt. The doubt ends if that is applied, or never will be.
func (m *Mark) settle(ctx context.Context) (*api.Outcome, error) {
	write := conn.Request{Ops: m.doubt.sent, Describe: true, Ticket: &m.doubt.ticket, UnderSameLocks: changes(m.doubt.asked)}
	outcome, err := m.client.conn.Do(ctx, write)
	if m.doubt.ticket.Stub() != nil {
		return outcome, m.stillUnknown(err)
	}
	m.doubt = nil
	return outcome, err
}

// stillUnknown returns the error of a call that leaves its transaction in doubt.
func (m *Mark) stillUnknown(err error) error {
	if errors.Is(err, ErrUnknown) {
		return err
	}
	return api.Errorf(ErrUnknown, m.path, "an earlier attempt may have been applied; last: %v", err)
}

// maxUnsureMarks bounds the calls of Client.Mark that are remembered as in doubt.
const maxUnsureMarks = 4096

// unsureMarks has the marks that Client.Mark may have set, and could not return. Each is left as a dead writer.
// The next call for its path goes on under its name, and so takes that writer's place.
type unsureMarks struct {
	mu    sync.Mutex
	marks []*Mark // The oldest is first.
}

// add takes a mark that is about to be forgotten, which uses up one more number.
func (u *unsureMarks) add(m *Mark) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.marks) == maxUnsureMarks {
		u.marks = slices.Delete(u.marks, 0, 1)
	}
	u.marks = append(u.marks, &Mark{client: m.client, name: m.name, number: m.number + 1, path: m.path})
}

// take returns nil if no mark is in doubt at the path.
func (u *unsureMarks) take(path string) *Mark {
	u.mu.Lock()
	defer u.mu.Unlock()
	at := slices.IndexFunc(u.marks, func(m *Mark) bool { return m.path == path })
	if at < 0 {
		return nil
	}
	m := u.marks[at]
	u.marks = slices.Delete(u.marks, at, at+1)
	return m
}
