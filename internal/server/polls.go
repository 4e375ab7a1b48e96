package server

import (
	"context"
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/plan"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/engine/leases"
)

// poll hands a mount's poll to the committer, less the places that its token may not look up.
func (c *call) poll(req *api.Poll) {
	c.session.server.polls.Add(1)
	pass := c.session.pass
	if err := leases.CheckPoll(req); err != nil {
		c.fail(err)
		return
	}
	if !c.session.server.mayWrite() { // There is no committer, and nothing can change.
		c.answer(&api.Outcome{Notice: &api.Notice{}})
		return
	}
	req.Places = slices.DeleteFunc(req.Places, func(path string) bool {
		return pass.NeedWhereFound(plan.Read|plan.Pass, path) != nil
	})
	req.Subtrees = slices.DeleteFunc(req.Subtrees, func(path string) bool {
		return pass.NeedWhereFound(plan.Read, path) != nil
	})
	pass.Mask(req.Client)
	c.session.tree.submit(&commit.Request{Poll: req, Who: pass.Name()}, c.answer)
}

// A program's close returns before its mount has finished the file or freed its lock. So a linearizable read that
// meets a mount's open file or lock has that mount asked, and is then made again. It asks only once.

// asksWriters reports whether a Stat has the writers at or beneath one of its paths asked.
//
// That of a directory shows no file, but its version may be used to read or guard what is beneath.
func asksWriters(req *api.Stat, entry *namespace.Entry) bool {
	return !req.GetAsIs() && (!entry.IsDir() || !req.GetShallow())
}

// noteWriters is for a lookup that has found an entry. The holders of open files there are asked before it is answered.
func (c *call) noteWriters(v view, path string, entry *namespace.Entry) error {
	if c.asked || v.latest == nil || entry.Totals().Open == 0 || c.session.pass.NeedWhereFound(plan.Read, path) != nil {
		return nil
	}
	switch {
	case c.search != nil:
	case v.mayWait:
		c.search = leases.NewSearchOf(v.ctx, c.session.tree.log.BlockStore, v.latest)
	default:
		c.search = leases.NewSearch(v.Source, v.latest)
	}
	c.search.Writers(path, nil)
	return c.search.Err
}

// finishRead sends the answer of a lookup, unless there are holders to ask first.
func (c *call) finishRead(look lookup) {
	search := c.search
	c.search = nil
	if search == nil || len(search.Questions) == 0 {
		c.finish()
		return
	}
	c.asked = true
	questions := search.Questions // The search would keep its state alive.
	c.spawn(func() {
		if err := c.session.tree.ask(c.session.ctx, questions); err != nil {
			c.fail(err)
			return
		}
		c.serveSlowly(nil, nil, look)
	})
}

// askHolders asks those whom find adds to a search of a state. It returns a state that shows their answers.
func (t *core) askHolders(
	ctx context.Context, s *commitlog.State, find func(*leases.Search),
) (*commitlog.State, error) {
	bounded, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	search := leases.NewSearchOf(bounded, t.log.BlockStore, s)
	find(search)
	if search.Err != nil {
		return nil, api.AsError(search.Err)
	}
	if len(search.Questions) == 0 {
		return s, nil
	}
	if err := t.ask(ctx, search.Questions); err != nil {
		return nil, err
	}
	_, s, err := t.resolveWithState(ctx, nil, "/")
	return s, err
}

// findListed finds the writers of the files that a listing would show.
func (t *core) findListed(ctx context.Context, v *commitlog.Version, req *api.ListRequest, search *leases.Search) {
	dir, err := t.awaitFullPath(ctx, v, req.GetBase(), req.GetPath())
	switch {
	case err != nil: // The listing reports it.
	case req.GetRecursive():
		search.Writers(dir, nil)
	default:
		search.WritersIn(dir)
	}
}

// tellHolders is askHolders for a caller that needs no answer, and will try again if this fails.
func (t *core) tellHolders(ctx context.Context, s *commitlog.State, find func(*leases.Search)) {
	search := leases.NewSearchOf(ctx, t.log.BlockStore, s)
	find(search)
	if len(search.Questions) > 0 {
		t.submit(requestOf(search.Questions), func(*api.Outcome) {})
	}
}

func requestOf(questions leases.Questions) *commit.Request {
	req := &commit.Request{}
	for client, q := range questions {
		req.Questions = append(req.Questions, &commit.ClientQuestion{Client: []byte(client), Question: q})
	}
	return req
}

func (t *core) ask(ctx context.Context, questions leases.Questions) error {
	if api.CodeOf(t.checkUpgraded(ctx)) == api.Code_NEEDS_UPGRADE {
		return nil // There is no committer, so no holder could finish a file or free a lock.
	}
	req := requestOf(questions)
	answer := make(chan *api.Error, 1)
	t.submit(req, func(outcome *api.Outcome) { answer <- outcome.GetError() })
	select {
	case err := <-answer:
		if err == nil {
			return nil
		}
	case <-ctx.Done():
	}
	return api.Errorf(api.Code_UNAVAILABLE, "", "the mounts that have it open cannot be asked now")
}
