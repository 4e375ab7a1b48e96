package conn

import (
	"context"
	"sync"

	"github.com/coppicefs/coppice/api"
)

// Lead makes operations that the later writes of the Conn follow, and calls queued as soon as they do. It returns the
// failure of each. They must not depend on each other or on a lock, and it must be safe to repeat them.
//
// They go in one write. If that fails, each goes in its own, and later writes wait for those too.
func (c *Conn) Lead(ctx context.Context, ops []*api.Op, queued func()) []error {
	failures := make([]error, len(ops))
	if len(ops) == 1 {
		_, failures[0] = c.send(ctx, nil, Request{Ops: ops, Queued: queued})
		return failures
	}
	apart := func() {
		var all sync.WaitGroup
		for i := range ops {
			all.Go(func() { _, failures[i] = c.send(ctx, nil, Request{Ops: ops[i : i+1], Queued: queued}) })
		}
		all.Wait()
	}
	_, _ = c.send(ctx, nil, Request{Ops: ops, Queued: queued, instead: apart})
	return failures
}

// replace follows the failure of a write whose refusal the servers do not record. Those that follow it are still
// waiting, and are let go by a write with the same sequence that does nothing.
func (w *write) replace(ctx context.Context, instead func()) {
	instead()
	m := w.message
	w.message = &api.Write{Client: m.Client, Sequence: m.Sequence, Awaited: m.Awaited, Since: m.Since}
	w.message.Ops = api.RefusedOps()
	_ = w.run(ctx) // If this fails, they are sent again without it.
}
