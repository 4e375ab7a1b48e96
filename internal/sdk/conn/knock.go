package conn

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/framing"
)

// A live holder's renewals may not get through: a crowd may keep it from connecting, or its token may be slowed.
// The committer cannot tell that from death, so the holder tells it, by knocks.
//
// Every dial carries one, for nothing. A knock on a connection of its own is sent only while a server has said that it
// keeps this client waiting. If mere silence brought them, a crowd's knocks would keep the cluster down: see
// journal/crowds.md.
const (
	// knockAfter is how long a holder lets itself go unheard. That leaves two tries within a lease.
	knockAfter = renewEvery * 3 / 2
	// knockAtMost is how many servers one knock is offered to, if they refuse the connection.
	knockAtMost = 5
)

// knocker knocks for one claim lease.
type knocker struct {
	conn    *Conn
	lease   *api.Lease
	knocked atomic.Pointer[time.Time] // It is nil before the first knock.
	denied  atomic.Bool               // The token was refused at the last renewal, so the lease is meant to end.
}

// knock returns nil for a nil knocker.
func (k *knocker) knock() *framing.Knock {
	if k == nil {
		return nil
	}
	return new(framing.Knock(k.lease.Knock()))
}

// tick is called whenever a renewal is due, with the time of the last that was answered.
func (k *knocker) tick(heard time.Time) {
	l := k.conn.link
	if l.config.Knock == nil || k.denied.Load() {
		l.holder.CompareAndSwap(k, nil)
		return
	}
	l.holder.Store(k)
	if last := k.knocked.Load(); last != nil && last.After(heard) {
		heard = *last
	}
	s := l.current.Load()
	slowed := s.usable() && s.slack() == api.MaxSlack
	if time.Since(heard) > knockAfter && (slowed || l.keptOut.Load()) {
		k.knocked.Store(new(time.Now()))
		k.conn.briefly(k.send)
	}
}

// send knocks at one server. They take turns, since any may be cut off from the rest.
func (k *knocker) send(ctx context.Context) {
	l := k.conn.link
	l.mu.Lock()
	servers := slices.Clone(l.running)
	l.mu.Unlock()
	if len(servers) < 2 { // The server that said so may be the one that is cut off.
		servers = l.known()
	}
	slices.Sort(servers)
	for range min(len(servers), knockAtMost) {
		address := servers[l.knocks.Add(1)%uint64(len(servers))]
		if err := l.config.Knock(ctx, address, *k.knock()); err == nil || ctx.Err() != nil {
			return
		}
	}
}
