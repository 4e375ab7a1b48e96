package server

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/server/peer"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// A store may know a server, and still refuse one kind of request, or keep all that is deleted. Nobody would notice
// until a large file failed or the bucket was full. So each server tries every kind when it starts, and now and then.
// A large object would burden a thin link, so it tries one only once a client's upload has been refused.

const (
	probeEvery = 10 * time.Minute
	// probeAmissEvery is for a store that something is wrong with, which an operator may be mending.
	probeAmissEvery = time.Minute
	probeTimeout    = 2 * time.Minute
	// largestUsualObject is a chunk as the SDK makes them, with its index.
	largestUsualObject = 8<<20 + 4<<10
)

// probeResult is what a probe has found.
type probeResult struct {
	objstore.Traits
	refusal string
}

// describe adds the result, which may be nil, to a status.
func (r *probeResult) describe(store *api.StoreStatus) {
	if r != nil {
		store.Refuses, store.Versioned = r.refusal, r.Versioned
		store.TakesUnsignedHeaders, store.TakesWrongBodies = r.TakesUnsignedHeaders, r.TakesWrongBodies
	}
}

// probeStore keeps the result up to date.
func (s *Server) probeStore(ctx context.Context) {
	size := 0
	for s.cfg.Probe != nil && ctx.Err() == nil && s.awaitUpgrade(ctx) {
		if f := s.fitness.Load(); f.err != nil { // A store that denies this server has been reported already.
			select {
			case <-f.lifetime.Done():
			case <-ctx.Done():
			}
			continue
		}
		result, err := s.probe(ctx, size)
		pause := probeEvery
		switch {
		case err != nil:
			pause = checkFitEvery
		case result.refusal != "", result.TakesUnsignedHeaders && !result.OverwritesForbidden:
			pause = probeAmissEvery
		}
		if size > 0 { // No client can have this repeated sooner.
			retry.Sleep(ctx, min(pause, probeAmissEvery))
			if err == nil && result.refusal == "" {
				size = 0
			}
			continue
		}
		select {
		case <-s.uploadRefused:
			size = largestUsualObject
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

// awaitSigning returns nil once a probe has found how an upload must be signed. If that takes long, the client is sent on.
func (s *Server) awaitSigning(ctx context.Context) error {
	if s.cfg.SigningKnown == nil {
		return nil
	}
	select {
	case <-s.cfg.SigningKnown:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(firstCheckTimeout):
	}
	if result := s.probed.Load(); result != nil && result.refusal != "" {
		s.doubtStore()
		return api.Errorf(api.Code_INTERNAL, "", "the store refuses %s", result.refusal)
	}
	return api.Errorf(api.Code_UNAVAILABLE, "", "this server is still finding out how the store checks uploads")
}

// doubtStore brings the next probe forward.
func (s *Server) doubtStore() {
	select {
	case s.uploadRefused <- struct{}{}:
	default:
	}
}

// probe also tries an object of a size, unless that is 0. It fails only if the store has not said enough.
func (s *Server) probe(ctx context.Context, size int) (*probeResult, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	traits, err := s.cfg.Probe(ctx)
	result := &probeResult{Traits: traits}
	switch {
	case errors.Is(err, objstore.ErrRefused):
		result.refusal = strings.ReplaceAll(strings.ToValidUTF8(err.Error(), "?"), "\n", "; ")
	case err != nil:
		return nil, err
	case size > 0 && s.cfg.ProbeSize != nil:
		if err := s.cfg.ProbeSize(ctx, size); err != nil {
			result.refusal = err.Error()
		}
	}
	old := s.probed.Swap(result)
	if *result != (probeResult{}) && (old == nil || old.Traits != traits || result.refusal != "") {
		s.cfg.Logger.Warn("the store is not all that it should be", "traits", traits, "refuses", result.refusal)
	}
	return result, nil
}

// ProbeStore has each of a set of running, blank members try every kind of request, and fails if the store refuses any.
// It reports whether their bucket keeps versions.
func ProbeStore(ctx context.Context, dial register.Dial, members []string) (versioned bool, _ error) {
	all, err := inspectMembers(ctx, dial, members, &peer.InspectRequest{Probe: true})
	if err != nil {
		return false, err
	}
	for i, found := range all {
		if found.GetRefuses() != "" {
			return false, api.Errorf(api.Code_DENIED, "", "%s: the store refuses %s", members[i], found.GetRefuses())
		}
	}
	return all[0].GetVersioned(), nil
}
