package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// A server loads the tree from its peers, so it can look healthy without ever having
// spoken to the store. It therefore asks the store itself, at its start and every few
// seconds, and is "fit" to commit and to sign uploads only from a success until a denial.
// An outage is no denial: it changes nothing, except that it delays the first success.

const (
	// markerKey names an object that shows that a place holds a tree, sooner than a listing would.
	// Writing it is the test of a server's rights. Its content never changes, and no server waits to read it.
	markerKey     = "in-use"
	markerContent = "A Coppice tree is stored here.\n"

	checkFitEvery   = 5 * time.Second
	checkUnfitEvery = time.Second
	// A check may take firstCheckTimeout, and twice as long after each that ran out.
	firstCheckTimeout, maxCheckTimeout = 5 * time.Second, time.Minute
	// resignEvery spaces the attempts of an unfit leader to hand over.
	resignEvery = 200 * time.Millisecond
)

var (
	errUnchecked      = errors.New("this server has not heard from the store yet")
	errClocksDisagree = errors.New("this server's clock and the store's disagree, and no other member answers to settle that")
)

// fitness is the verdict on a server's access to the store.
type fitness struct {
	err      error           // nil if it is fit
	lifetime context.Context // ends when another verdict replaces this one
	end      context.CancelFunc
}

func newFitness(err error) *fitness {
	lifetime, end := context.WithCancel(context.Background())
	return &fitness{err, lifetime, end}
}

func (f *fitness) checked() bool { return !errors.Is(f.err, errUnchecked) }
func (f *fitness) denied() bool  { return errors.Is(f.err, objstore.ErrRefused) }

// refusal returns what a client is told, or nil if the server is fit.
func (f *fitness) refusal() error {
	if f.err == nil {
		return nil
	}
	return api.Errorf(api.Code_UNAVAILABLE, "", "%v", f.err)
}

// HoldsTree reports whether servers have used this place, as far as the store shows.
func HoldsTree(ctx context.Context, store objstore.Store) (bool, error) {
	_, err := store.Head(ctx, markerKey)
	if errors.Is(err, objstore.ErrMissing) {
		return false, nil
	}
	return err == nil, err
}

func (s *Server) turnsClientsAway() bool { return s.draining.Err() != nil || s.fitness.Load().denied() }

// checkStore keeps the verdict and the clock up to date until ctx ends.
func (s *Server) checkStore(ctx context.Context, t *core, store objstore.Store) {
	timeout := firstCheckTimeout
	var putErrors int64
	for ctx.Err() == nil {
		// A failed PUT may mean that only the right to write is gone.
		before := putErrors
		putErrors = s.meter.Stats().ByVerb[objstore.VerbPut].Errors
		write := (s.fitness.Load().err != nil || putErrors != before) && s.mayWrite()

		began := time.Now()
		attempt, cancel := context.WithTimeout(ctx, timeout)
		err := s.checkOnce(attempt, t, store, write)
		cancel()
		if ctx.Err() != nil {
			return
		}
		if errors.Is(err, context.DeadlineExceeded) {
			timeout = min(2*timeout, maxCheckTimeout)
		} else {
			timeout = firstCheckTimeout
		}
		s.judge(err)

		pause := checkFitEvery
		if err != nil {
			pause = checkUnfitEvery
			s.unanswered.CompareAndSwap(nil, &began)
		} else {
			s.unanswered.Store(nil)
		}
		retry.Sleep(ctx, pause)
	}
}

// storeSilence returns for how long the store has answered neither the checks nor anything else.
// The meter cannot tell: it sees no failure in a request that hangs, and an idle server makes none through it.
func (s *Server) storeSilence() time.Duration {
	since := s.unanswered.Load()
	if since == nil {
		return 0
	}
	if quiet := time.Since(s.lastAnswer()); quiet >= firstCheckTimeout {
		return min(quiet, time.Since(*since))
	}
	return 0
}

func (s *Server) lacksStore() bool { return s.fitness.Load().err != nil || s.storeSilence() > 0 }

// checkOnce tries the store and, if that accepts this server, holds a vote on the time.
func (s *Server) checkOnce(ctx context.Context, t *core, store objstore.Store, write bool) error {
	if write {
		if err := store.Put(ctx, markerKey, []byte(markerContent)); err != nil {
			return err
		}
	}
	local := steady()
	storeLead, err := s.storeClockLead(ctx, local)
	if err != nil {
		return err
	}
	members := t.peers.ClockLeads(ctx, local)
	for len(members) == 0 && len(s.memberList()) > 1 && s.clock.needsAThird(local, storeLead) {
		if !retry.Sleep(ctx, resignEvery) {
			return errClocksDisagree
		}
		members = t.peers.ClockLeads(ctx, local)
	}
	s.clock.vote(local, slices.Collect(maps.Values(members)), storeLead)
	return nil
}

// storeClockLead returns how many milliseconds the store's clock is ahead of local, or nil if it does not tell.
func (s *Server) storeClockLead(ctx context.Context, local func() time.Time) (*int64, error) {
	for s.cfg.StoreTime != nil {
		date, err := s.cfg.StoreTime(ctx)
		if err == nil && date.IsZero() {
			break
		}
		if err == nil {
			return new(date.UnixMilli() - local().UnixMilli()), nil
		}
		if errors.Is(err, objstore.ErrRefused) {
			return nil, err
		}
		if !retry.Sleep(ctx, resignEvery) {
			return nil, fmt.Errorf("%w; the last attempt: %w", ctx.Err(), err)
		}
	}
	return nil, nil //nolint:nilnil // a store need not tell the time
}

// judge replaces the verdict, if the result of a check calls for another.
func (s *Server) judge(result error) {
	old := s.fitness.Load()
	switch {
	case result == nil && old.err == nil:
		return
	case result == nil:
		s.cfg.Logger.Info("the store accepts this server")
	case errors.Is(result, objstore.ErrRefused):
		result = explainDenial(result)
	case old.checked():
		return
	case !errors.Is(result, errClocksDisagree):
		result = fmt.Errorf("the store has not answered since this server started: %w", result)
	}
	if result != nil && !old.denied() {
		s.cfg.Logger.Error("neither committing nor signing uploads", "error", result)
	}
	s.fitness.Store(newFitness(result))
	old.end()
}

// explainDenial names the setting that a refusal points to.
func explainDenial(refusal error) error {
	suspects := map[string]string{
		"SignatureDoesNotMatch":        "--store-secret-key",
		"InvalidAccessKeyId":           "--store-access-key",
		"NoSuchBucket":                 "the bucket in --store",
		"InvalidBucketName":            "the bucket in --store",
		"PermanentRedirect":            "--store-region",
		"AuthorizationHeaderMalformed": "--store-region",
	}
	setting := cmp.Or(suspects[objstore.Refusal(refusal).Code], "the rights of --store-access-key")
	return fmt.Errorf("the store denies this server, so check %s: %w", setting, refusal)
}

// commitWhileFit runs the committer while the server is fit. At other times it leaves the register's lead to others.
func (s *Server) commitWhileFit(ctx context.Context, committer *commit.Committer) {
	for ctx.Err() == nil {
		f := s.fitness.Load()
		span, end := context.WithCancel(ctx)
		detach := context.AfterFunc(f.lifetime, end)
		switch {
		case f.err == nil:
			committer.Run(span)
		case f.checked():
			attempt, cancel := context.WithTimeout(span, time.Second)
			_ = s.resign(attempt) // if nobody else can lead, we try again
			cancel()
			retry.Sleep(span, resignEvery)
		default:
			<-span.Done()
		}
		detach()
		end()
	}
}
