package server

import (
	"sync"

	"github.com/coppicefs/coppice/internal/base/tasks"
	"github.com/coppicefs/coppice/internal/server/crowd"
)

// user is what the sessions of one token share, so that it gets no more of the server for having more of them.
type user struct {
	lane     tasks.Lane
	meter    crowd.Meter
	sessions int
}

// users has those that have sessions.
type users struct {
	mu     sync.Mutex
	byName map[string]*user
}

func (all *users) join(name string) *user {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byName == nil {
		all.byName = map[string]*user{}
	}
	if all.byName[name] == nil {
		all.byName[name] = new(user)
	}
	all.byName[name].sessions++
	return all.byName[name]
}

func (all *users) leave(name string) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.byName[name].sessions--
	if all.byName[name].sessions == 0 {
		delete(all.byName, name)
	}
}
