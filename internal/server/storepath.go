package server

import (
	"context"
	"errors"
	"time"

	"github.com/coppicefs/coppice/internal/server/peer"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const (
	// A path to the store is timed by the median of so many requests.
	storeSamples = 5
	// storeTripMemory is how long a status shows this server's time.
	storeTripMemory = 10 * time.Second
)

// storeTrip is one timing of this server's path to the store.
type storeTrip struct {
	took time.Duration
	at   time.Time
}

// us returns 0 if the timing is absent or old.
func (t *storeTrip) us() uint64 {
	if t == nil || time.Since(t.at) > storeTripMemory {
		return 0
	}
	return uint64(t.took.Microseconds())
}

// touchStore returns once the store has answered most of a few small requests, or ctx has ended.
func (s *Server) touchStore(ctx context.Context) error {
	// The others are left to finish, since cancelling a request closes its connection.
	requests, cancel := context.WithTimeout(context.WithoutCancel(ctx), peer.TouchLimit)
	time.AfterFunc(peer.TouchLimit, cancel)
	answered := make(chan struct{}, storeSamples)
	for range storeSamples {
		go func() {
			if _, err := objstore.Retry(s.cfg.Store).Head(requests, markerKey); err == nil || errors.Is(err, objstore.ErrMissing) {
				answered <- struct{}{}
			}
		}()
	}
	for range storeSamples/2 + 1 {
		select {
		case <-answered:
		case <-requests.Done():
			return requests.Err()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// watchStorePath gives up the lead if another member has a much faster path to the store.
func (s *Server) watchStorePath(ctx context.Context, t *core) {
	peer.PathJudge{
		Self: s.cfg.Address, Waiting: t.committer.OldestWait, Heirs: s.heirs, GiveWay: s.giveWay,
		Timed: func(own time.Duration) { s.storeTrip.Store(&storeTrip{own, time.Now()}) },
		Touch: func(ctx context.Context, address string) error {
			if address == s.cfg.Address {
				return s.touchStore(ctx)
			}
			return t.peers.TouchStore(ctx, address)
		},
	}.Run(ctx)
}
