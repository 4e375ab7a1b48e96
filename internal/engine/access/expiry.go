package access

// A token that has expired here may have been renewed in a version that this server lacks. A denial is final, so it
// is given only on the word of a quorum. A new call waits for that. A session's requests share workers, and must not wait:
// they go by a recent answer, and are told to try again while one is being fetched.

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
)

const (
	// currentFor is how long an answer of a quorum stands for the present.
	currentFor = time.Second
	// catchUpWithin bounds the wait for one.
	catchUpWithin = 2 * time.Second
)

var errMayBeRenewed = api.Errorf(api.Code_UNAVAILABLE, "", "the token has expired, unless it has been renewed, which this server cannot tell yet")

// currency is what a gate knows of how current its tokens are.
type currency struct {
	asOfMs atomic.Int64 // The tree here has every renewal that was acknowledged before this time.
	asking atomic.Bool  // A quorum is being asked in the background.
}

// catchUp brings in every renewal that has been acknowledged.
func (g *Gate) catchUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, catchUpWithin)
	defer cancel()
	began := g.now().UnixMilli()
	if g.CheckClock != nil {
		if err := g.CheckClock(); err != nil {
			return err
		}
	}
	if _, err := g.tree.Latest(ctx); err != nil {
		return err
	}
	g.currency.asOfMs.Store(began)
	return nil
}

func (g *Gate) catchUpLater() {
	if g.currency.asking.Swap(true) {
		return
	}
	go func() {
		defer g.currency.asking.Store(false)
		_ = g.catchUp(context.Background()) // The next request asks again.
	}()
}

// expiredHere goes by this server's version alone.
func (p *Pass) expiredHere(ctx context.Context) *api.Error {
	if checkExpiry(p.newest(), p.gate.now) == nil {
		return nil
	}
	if err := p.findRenewal(ctx); err != nil {
		return unreadable(err)
	}
	return checkExpiry(p.newest(), p.gate.now)
}

// checkExpiry never waits for a quorum.
func (p *Pass) checkExpiry(ctx context.Context) *api.Error {
	g := p.gate
	asOfMs := g.currency.asOfMs.Load()
	denial := p.expiredHere(ctx)
	if denial.GetCode() != api.Code_DENIED {
		return denial
	}
	if asOfMs >= p.newest().GetExpiresMs() && g.now().Sub(time.UnixMilli(asOfMs)).Abs() < currentFor {
		return denial
	}
	g.catchUpLater()
	return errMayBeRenewed
}

// awaitLive is live for a token that may have been renewed. The first context bounds its wait for a quorum.
func (p *Pass) awaitLive(waiting, ctx context.Context) *api.Error {
	if p.gate.catchUp(waiting) != nil {
		return errMayBeRenewed
	}
	if denial := p.expiredHere(ctx); denial != nil {
		return denial
	}
	return p.live(ctx)
}
