package server

// A change of administration is a call, which a server turns into writes of its own. Its client repeats the call until
// it is answered, and a try that was given up may still arrive, or wake from a pause, long after that.
// So those writes take their identity from the client's api.Attempt, and the reply cache knows them as it does any repeat.
//
// Every try numbers its writes from 1, and goes on to the next only after a conflict. So it is told the outcomes of the
// other tries' writes in turn, and stops at the one that was applied.

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/commit"
)

// supersedeWithin bounds the wait for a commit of a call that must also work while nothing can be committed.
const supersedeWithin = 2 * time.Second

var errSuperseded = api.Errorf(api.Code_EXPIRED, "", "a later try has taken the place of this one, or the first is too long ago")

// attempt is one try that a server is making.
type attempt struct {
	api.Attempt
	who      string
	sequence uint64 // This is that of its last write.
	applied  bool
}

type attemptKey struct{}

// attemptOf returns nil if the client has named none.
func attemptOf(ctx context.Context) (*attempt, error) {
	header := metadata.ValueFromIncomingContext(ctx, api.AttemptHeader)
	if len(header) == 0 {
		return nil, nil
	}
	named, err := api.ParseAttempt(header[0])
	if err != nil {
		return nil, err
	}
	caller := access.From(ctx)
	caller.Mask(named.Client)
	return &attempt{Attempt: named, who: caller.Name()}, nil
}

// once runs a change that ends with the first of its amendments that changes a row. Of all tries, only one applies that.
func (t *core) once(ctx context.Context, change func(context.Context) error) error {
	a, err := attemptOf(ctx)
	if err != nil {
		return err
	}
	if _, err := t.replica.Latest(ctx); err != nil { // A server that is cut off must send the client elsewhere.
		return err
	}
	if a == nil {
		return change(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	err = change(context.WithValue(ctx, attemptKey{}, a))
	for err == nil && !a.applied { // This try has found nothing to do. Then no other may do anything either.
		_, err = t.commitAttempt(ctx, a, new(commit.Amendment))
		if errors.Is(err, api.Code_CONFLICT) {
			err = nil
		}
	}
	return err
}

// commitAttempt makes the next write of a try.
func (t *core) commitAttempt(ctx context.Context, a *attempt, amendment *commit.Amendment) (uint64, error) {
	a.sequence++
	version, err := t.commitNumbered(ctx, a, a.sequence, 1, amendment)
	a.applied = err == nil
	return version, err
}

func (t *core) commitNumbered(ctx context.Context, a *attempt, sequence, awaited uint64, amendment *commit.Amendment) (uint64, error) {
	w := &api.Write{Client: a.Client, Since: a.Since, Sequence: sequence, Awaited: awaited}
	outcome := t.insistOn(ctx, &commit.Request{Write: w, Who: a.who, Amendment: amendment})
	if outcome.GetStale() && a.Number > 1 {
		return 0, errSuperseded
	}
	if err := outcome.GetError(); err != nil {
		return 0, err
	}
	return outcome.GetVersion(), nil
}

// versionOfCall returns a version that was made after a call began, and is the same for all its tries.
func (t *core) versionOfCall(ctx context.Context) (version uint64, err error) {
	err = t.once(ctx, func(ctx context.Context) (err error) {
		if a, named := ctx.Value(attemptKey{}).(*attempt); named {
			version, err = t.commitAttempt(ctx, a, new(commit.Amendment))
		} else {
			version = t.replica.Current().Number
		}
		return err
	})
	return version, err
}

// supersede is for a change of the register, which no commit makes. It fails if a later try has begun.
func (s *Server) supersede(call context.Context) error {
	a, err := attemptOf(call)
	t := s.tree.Load()
	if a == nil || t == nil || t.replica.Current() == nil {
		return err
	}
	ctx, cancel := context.WithTimeout(call, supersedeWithin)
	defer cancel()
	_, err = t.commitNumbered(ctx, a, a.Number, a.Number, new(commit.Amendment))
	if ctx.Err() != nil || errors.Is(err, api.Code_NEEDS_UPGRADE) || errors.Is(err, api.Code_CORRUPT) {
		return call.Err()
	}
	return err
}

// awaitEarlierTries is for a try that finds its change made. Under the rule "replicated", the bucket may not have it yet.
func (s *Server) awaitEarlierTries(ctx context.Context) error {
	return afterCommit(s.awaitAllStored(ctx, s.tree.Load()))
}
