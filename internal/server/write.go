package server

import (
	"context"
	"slices"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/plan"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

func (c *call) write(w *api.Write, size int) {
	se := c.session
	if err := se.server.checkWrite(w, size); err != nil {
		c.answer(&api.Outcome{Error: err})
		return
	}
	if slices.ContainsFunc(w.GetOps(), func(op *api.Op) bool { return op.GetPatch().GetSave().IsOutdated() }) {
		const text = "this client is too old to write files in place: upgrade coppice on its machine"
		c.answer(&api.Outcome{Error: api.Errorf(api.Code_NEEDS_UPGRADE, "", text)})
		return
	}
	pass := se.pass
	p := plan.Of(w.GetOps())
	sent, denial := pass.Write(w, p.Steps)
	if denial == nil && p.Traits.Has(plan.Grows) {
		denial = se.family.admitWrite(size)
	}
	if denial != nil {
		c.answer(&api.Outcome{Error: denial})
		return
	}
	c.sent = sent
	req := &commit.Request{Write: w, Who: pass.Name(), Rights: pass.ForCommitter(&p), LeaseRefusal: pass.LeaseRefusal(w)}
	req.Founder = pass.Founder()
	quick := se.server.mayWrite() && !p.Traits.Has(plan.External)
	// A mount's other writes wait for its finishes, so those must not wait here for a block.
	few := len(p.Steps) == 1 || (req.GetWrite().GetTentative() && len(p.Steps) <= commit.MaxFinishes)
	switch {
	case isLoad(w):
		c.prepareAndSubmit(req, p)
	case quick && few && se.tree.hasRecentBases(&p):
		c.submitUnfollowed(req)
	case quick && se.tree.followBases(se.ctx, &p, false) == nil:
		c.submit(req)
	default:
		c.prepareAndSubmit(req, p)
	}
}

// submitUnfollowed leaves the bases of a write to the committer. If that cannot follow them, this server does.
func (c *call) submitUnfollowed(req *commit.Request) {
	c.session.tree.submit(req, func(outcome *api.Outcome) {
		if outcome.GetError().GetCode() == api.Code_UNAVAILABLE {
			c.prepareAndSubmit(req, plan.Of(req.GetWrite().GetOps()))
		} else {
			c.answer(outcome)
		}
	})
}

// prepareAndSubmit is the rest of a write for which this server may have to read from the store.
func (c *call) prepareAndSubmit(req *commit.Request, p plan.Plan) {
	se := c.session
	c.spawn(func() {
		if isLoad(req.GetWrite()) && !se.awaitLoadTurn(req.GetWrite()) {
			c.answer(&api.Outcome{Error: api.Errorf(api.Code_UNAVAILABLE, "", "the session has ended")})
			return
		}
		ctx, cancel := context.WithTimeout(se.ctx, readTimeout)
		defer cancel()
		if err := se.server.checkUpgraded(ctx); err != nil {
			c.answer(&api.Outcome{Error: api.AsError(err)})
			return
		}
		if err := se.tree.followBases(ctx, &p, true); err != nil {
			c.answer(&api.Outcome{Error: api.Errorf(api.Code_UNAVAILABLE, "", "a base cannot be looked up: %v", err)})
			return
		}
		if err := se.tree.prepareExternals(se.ctx, req, p.Steps, c.charge); err != nil {
			c.answer(&api.Outcome{Error: err})
			return
		}
		c.submit(req)
	})
}

func (c *call) answer(outcome *api.Outcome) {
	c.response.Response = &api.Response_Outcome{Outcome: c.session.pass.Outcome(c.sent, outcome)}
	c.finish()
}

func (s *Server) checkWrite(w *api.Write, size int) *api.Error {
	if size > api.MaxWrite {
		return api.Errorf(api.Code_INVALID, "", "a write cannot be over %d bytes", api.MaxWrite)
	}
	for _, op := range w.GetOps() {
		if r := op.GetPut().GetReference(); r != nil && s.cfg.Owns != nil && s.cfg.Owns(r.GetBucket(), r.GetKey()) {
			return api.Errorf(api.Code_INVALID, op.GetPut().GetPath(), "a file cannot refer to one of the tree's own objects")
		}
	}
	return commit.Check(w)
}

// submit hands a request to the committer, wherever that is.
func (t *core) submit(req *commit.Request, done func(*api.Outcome)) {
	if t.committer.Accepting() {
		t.committer.Submit(req, done)
	} else {
		t.peers.Forward(req, done)
	}
}

// commit makes a write of the server's own, and returns its version. Like any
// client it repeats the write until it has an answer, or ctx ends.
func (t *core) commit(ctx context.Context, who string, amendment *commit.Amendment, ops ...*api.Op) (uint64, error) {
	if a, _ := ctx.Value(attemptKey{}).(*attempt); a != nil && len(amendment.GetChange()) > 0 {
		return t.commitAttempt(ctx, a, amendment)
	}
	return t.insist(ctx, &commit.Request{Who: who, Amendment: amendment}, ops...)
}

// insist is commit, with all that req adds to the write.
func (t *core) insist(ctx context.Context, req *commit.Request, ops ...*api.Op) (uint64, error) {
	req.Write = &api.Write{
		Client:   codec.AppendFixed(codec.AppendFixed(nil, commitlog.Nonce()), commitlog.Nonce()),
		Sequence: 1, Awaited: 1, Since: t.replica.Current().Number, Ops: ops,
	}
	outcome := t.insistOn(ctx, req)
	if err := outcome.GetError(); err != nil {
		return outcome.GetVersion(), err
	}
	return outcome.GetVersion(), nil
}

// insistOn repeats a write that has its identity already.
func (t *core) insistOn(ctx context.Context, req *commit.Request) *api.Outcome {
	if err := t.checkUpgraded(ctx); err != nil {
		return &api.Outcome{Error: api.AsError(err)}
	}
	last := ""
	for {
		answer := make(chan *api.Outcome, 1)
		try := &commit.Request{Write: req.GetWrite(), Who: req.GetWho(), Amendment: req.GetAmendment(), Externals: req.GetExternals()}
		t.submit(try, func(o *api.Outcome) { answer <- o })
		select {
		case outcome := <-answer:
			if outcome.GetStale() && last == "" { // It was sent only once, and so has not been applied.
				return &api.Outcome{Stale: true, Error: api.Errorf(api.Code_UNAVAILABLE, "", "%s", outcome.GetError().GetDetail())}
			}
			if !outcome.GetError().GetCode().Transient() || outcome.GetStale() {
				return outcome
			}
			last = "; the last answer: " + outcome.GetError().GetDetail()
		case <-ctx.Done():
		}
		if !retry.Sleep(ctx, 50*time.Millisecond) {
			return &api.Outcome{Error: api.Errorf(api.Code_UNKNOWN, "", "%v%s", context.Cause(ctx), last)}
		}
	}
}
