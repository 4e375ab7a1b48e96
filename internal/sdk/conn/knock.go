package conn

import (
	"context"
	"slices"

	"github.com/coppicefs/coppice/api"
)

// A live holder's renewals may not get through: a crowd may keep it from connecting, or its token may be slowed.
// The committer cannot tell that from death, so the holder tells it, by knocks. See journal/crowds.md.
const (
	// knockAfter is how long a lease goes without an answered renewal before its holder knocks. That leaves three tries.
	knockAfter = renewEvery * 3 / 2
	// knockAtMost is how many servers one knock is offered to, if they refuse the connection.
	knockAtMost = 5
)

// knock tells one server that the holder of a lease lives. Servers take turns, since any may be cut off from the rest.
func (l *link) knock(ctx context.Context, lease *api.Lease) {
	l.mu.Lock()
	servers := slices.Clone(l.running)
	l.mu.Unlock()
	if len(servers) < 2 { // The server that said so may be the one that is cut off.
		servers = l.known()
	}
	slices.Sort(servers)
	for range min(len(servers), knockAtMost) {
		address := servers[l.knocks.Add(1)%uint64(len(servers))]
		if err := l.config.Knock(ctx, address, lease.Knock()); err == nil || ctx.Err() != nil {
			return
		}
	}
}
