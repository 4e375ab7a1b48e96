package conn

import (
	"context"
	"os"
	"os/user"
	"strconv"
	"sync"

	"github.com/coppicefs/coppice/api"
)

// NoUser stands for the user of a write that is made for nobody in particular.
const NoUser = ^uint32(0)

type userKey struct{}

// WithUser returns a context whose writes are recorded as those of another user of this machine.
func WithUser(ctx context.Context, uid uint32) context.Context {
	return context.WithValue(ctx, userKey{}, uid)
}

// WithOrigin returns a context whose writes are recorded as those of somebody on another machine.
func WithOrigin(ctx context.Context, origin *api.Origin) context.Context {
	return context.WithValue(ctx, userKey{}, origin)
}

var (
	ownOrigin = sync.OnceValue(func() *api.Origin { return describeUser(uint32(os.Getuid())) })
	origins   sync.Map // It holds the *api.Origin of each uid that has written.
)

// originOf says who makes a write, and where. The result is shared.
func originOf(ctx context.Context) *api.Origin {
	if origin, ok := ctx.Value(userKey{}).(*api.Origin); ok {
		return origin
	}
	uid, ok := ctx.Value(userKey{}).(uint32)
	if !ok {
		return ownOrigin()
	}
	known, _ := origins.Load(uid)
	origin, ok := known.(*api.Origin)
	if !ok {
		origin = describeUser(uid)
		origins.Store(uid, origin)
	}
	return origin
}

func describeUser(uid uint32) *api.Origin {
	machine, _ := os.Hostname() // It is only for people.
	name := strconv.FormatUint(uint64(uid), 10)
	if uid == NoUser {
		name = ""
	} else if account, err := user.LookupId(name); err == nil {
		name = account.Username
	}
	return api.NewOrigin(name[:min(len(name), api.MaxName)], machine[:min(len(machine), api.MaxName)])
}
