package commit

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/parallel"
	"github.com/coppicefs/coppice/internal/base/planted"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/plan"
	"github.com/coppicefs/coppice/internal/core/trash"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
)

// batch is one commit being filled.
type batch struct {
	sequencer  *sequencer
	ctx        context.Context
	commit     *commitlog.Commit
	draft      *commitlog.Draft
	source     *loopSource
	baseBlocks *blockstore.BaseBlocks
	answers    []*pending
	taken      map[writeID]*pending // This has the first attempt at each write that fill has been given.
	// remembered is how many of the commit's outcomes are in the reply cache.
	remembered int
	// housekeeping says that the commit is worth making even if it answers nobody.
	housekeeping bool
	expired      uint64 // The announcements up to this version have been waited out, and the catalog says so.
	spending     spending
	postponed    []*pending // These are left for the next batch, because of that spending or since they must wait.

	// See exact.go.
	obstacles map[string]bool // Some write is waiting for each of these paths.
	kept      map[string]bool // An entry at or beneath each of these paths is kept in place.
	closers   []*pending      // These would close the commit, so they come last.
	closed    bool
	lastPatch map[string]*api.Patched // For each file, this is the result of its last patch, if that has no fingerprint.
}

func (seq *sequencer) newBatch(ctx context.Context, head *commitlog.State, c *commitlog.Commit) (*batch, error) {
	seq.remembering.Wait()
	d := seq.cfg.Log.BlockStore
	bounded, cancel := context.WithTimeout(ctx, 3*seq.cfg.StoreTimeout)
	defer cancel()
	b := &batch{sequencer: seq, ctx: ctx, commit: c, baseBlocks: d.NewBaseBlocks(), source: &loopSource{Source: d.Urgent(bounded)}}
	b.obstacles = map[string]bool{}
	b.kept = map[string]bool{}
	b.lastPatch = map[string]*api.Patched{}
	b.draft = commitlog.NewDraft(b.source, head)
	err := b.draft.Begin(c)
	if err == nil && c.Number == c.EpochStart {
		err = b.openEpoch()
	}
	if err == nil && head.Number == 1 {
		err = b.found()
	}
	if err == nil {
		err = cmp.Or(b.recordDowntime(), b.recordDelays(), b.recordExpired())
	}
	if c.Checkpoint != head.Checkpoint {
		for _, id := range c.Checkpoint.Unremoved {
			b.draft.Untrash(trash.Removal{ID: id})
		}
		err = cmp.Or(err, b.draft.Set(c.Checkpoint.Rows...))
	}
	b.source.Source = b.baseBlocks // from here on, a request that would wait is set aside
	return b, err
}

// openEpoch sets the rows of an epoch's first commit.
func (b *batch) openEpoch() error {
	if err := b.draft.Set(commitlog.EpochRow(b.commit)); err != nil {
		return err
	}
	return cmp.Or(b.setOnce(catalog.CopiesFromKey, b.commit.Number), b.setOnce(catalog.DatedKey, uint64(b.commit.TimeMs)))
}

// setOnce makes a setting that is missing. No write needs it, so if its block cannot be read it is left to the next epoch.
func (b *batch) setOnce(key string, value uint64) error {
	if has, err := catalog.Settings.Has(b.draft.Catalog(), key); err == nil && !has {
		return b.draft.Set(catalog.Settings.Set(key, &catalog.Setting{Value: value}))
	}
	return nil
}

// found gives a new tree the rows that it starts with.
func (b *batch) found() error {
	for _, row := range b.sequencer.cfg.Founding {
		if err := b.draft.Set(row); err != nil {
			return err
		}
	}
	return nil
}

// fill applies the requests. They are concurrent, so any order will do; it
// picks the one that lets most be done side by side, here and in every replay.
func (b *batch) fill(requests []*pending) {
	if planted.On(planted.DropPreconditions) {
		dropPreconditions(requests)
	}
	b.commit.Changes = slices.Grow(b.commit.Changes, len(requests))
	b.commit.Outcomes = slices.Grow(b.commit.Outcomes, len(requests))
	b.answers = slices.Grow(b.answers, len(requests))
	jobs, others, repeats := b.sortOut(requests)

	scopes, growth := make([]namespace.Scope, len(jobs)), namespace.Totals{}
	for i, j := range jobs {
		scopes[i], growth = j.scope, growth.Plus(j.plan.Growth)
	}
	near := b.nearShare(jobs, growth)
	b.sequencer.results = slices.Grow(b.sequencer.results[:0], len(jobs))
	results := b.sequencer.results[:len(jobs)]
	defer clear(results)
	// A job that is left undone holds up no other, since it is then both applied and logged after them all.
	b.draft.Tree.Spread(scopes, growth, b.baseBlocks, func(e *namespace.Editor, i int) bool {
		if near == nil || (!near[jobs[i].who] && !movesIntoShare(b.draft, &jobs[i].write, growth)) {
			b.attempt(e, jobs[i].pending, &results[i])
		}
		return true
	})
	b.spending.settleTabs()

	var left []*pending
	for i, j := range jobs {
		switch r := &results[i]; {
		case j.whole != nil:
			if !b.recordPart(j.pending, r) {
				left = append(left, j.whole)
			}
		case !r.done:
			left = append(left, j.pending)
		case r.obstacle != "":
			j.obstacle = r.obstacle
			b.wait(j.pending)
		case r.err != nil:
			b.recordRefusal(j.pending, r.err)
		default:
			r.effects.appendTo(b.draft)
			b.recordOutcome(j.pending, r.outcome, r.described)
		}
	}
	if b.draft.Tree.WorthSpreading(len(left)) {
		lift := b.draft.Tree.Limit(maxBatchWork) // Nobody is charged for this.
		b.draft.Tree.Prepare(pathsOf(left), b.baseBlocks)
		lift()
	}
	for _, p := range slices.Concat(left, others) {
		b.add(p)
	}
	for _, p := range repeats {
		b.remember()
		b.add(p)
	}
}

// remember brings the reply cache up to date. Within a batch only a repeat needs that,
// so it is usually left until the commit is being sealed, and done beside the loop.
func (b *batch) remember() {
	for _, outcome := range b.commit.Outcomes[b.remembered:] {
		b.sequencer.replyCache.Record(b.commit, outcome)
	}
	b.remembered = len(b.commit.Outcomes)
	b.sequencer.ReplyBytes.Store(uint64(b.sequencer.replyCache.Bytes()))
}

// seal ends the batch, and returns its commit's canonical form.
func (b *batch) seal(sizeHint int) []byte {
	b.commit.Trim()
	b.sequencer.remembering.Go(b.remember)
	b.sequencer.Writes.Add(uint64(len(b.commit.Outcomes)))
	canonical := b.commit.Seal(sizeHint)
	b.draft.End()
	return canonical
}

// job is a request that can be done beside others.
type job struct {
	scope namespace.Scope
	*pending
}

// sortOut returns the jobs, in order of scope; the requests that must come one
// by one after them; and further attempts at any write that the batch has had.
func (b *batch) sortOut(requests []*pending) (jobs []job, others, repeats []*pending) {
	jobs = make([]job, 0, len(requests))
	for _, p := range requests {
		if b.taken[p.id] != nil {
			repeats = append(repeats, p)
			continue
		}
		b.taken[p.id] = p
		switch {
		case p.plan.Local:
			jobs = append(jobs, job{p.plan.Scope, p})
		case p.parts != nil:
			p.partsLeft = len(p.parts)
			for i := range p.parts {
				jobs = append(jobs, job{p.parts[i].plan.Scope, &p.parts[i]})
			}
		default:
			others = append(others, p)
		}
	}
	parallel.Sort(jobs, func(a, b job) int {
		if order := a.scope.Compare(b.scope); order != 0 {
			return order
		}
		return cmp.Compare(a.arrival, b.arrival)
	})
	return jobs, others, repeats
}

// result is what attempting a job came to.
type result struct {
	done      bool
	obstacle  string // If it is set, the job waits for a later commit. That counts as done.
	effects   effects
	described commitlog.Described
	outcome   *api.Outcome // It is set if the job has succeeded.
	err       error
}

// attempt runs beside others, so it only reads the reply cache and the catalog. It leaves all but the plain case to add.
func (b *batch) attempt(e *namespace.Editor, p *pending, r *result) {
	known, certain := b.sequencer.replyCache.Recall(p.who, p.GetWrite())
	if known != nil || !certain || b.spending.exhausted(p.payer()) || len(b.leasedPaths(e, p)) > 0 {
		return
	}
	if b.displacesGuarded(e, p) {
		return
	}
	if !p.asked && slices.ContainsFunc(p.plan.Steps, func(s plan.Step) bool { return emptiesOpenFile(e, s) }) {
		return
	}
	r.obstacle = b.obstacle(e, p)
	if r.obstacle != "" {
		r.done = true
		return
	}
	before := e.Work()
	tx := transaction{write: &p.write, draft: b.draft, commit: b.commit, tree: e, beside: &r.effects}
	patched, err := tx.apply(meter{})
	r.err = err
	spent := cost{}
	switch {
	case errors.Is(r.err, errAlone):
	case errors.Is(r.err, block.ErrCold) && p.held != nil: // Only the loop's own source has what was fetched for it.
	case r.err != nil:
		r.done = true
	default:
		r.done, r.described = true, p.describe(e)
		r.outcome = b.success(patched, r.described)
		spent.bytes = r.effects.bytes + len(r.described)
	}
	spent.work = e.Work() - before
	b.spending.chargeTab(e.Worker(), p, spent)
}

// add tries a request now, unless it has to come last.
func (b *batch) add(p *pending) {
	if p.closes {
		b.closers = append(b.closers, p)
		return
	}
	b.try(p)
}

// try applies or refuses a request, gives it the outcome that it had before, or leaves it for later.
func (b *batch) try(p *pending) {
	b.sequencer.Serial.Add(1)
	known, certain := b.sequencer.replyCache.Recall(p.who, p.GetWrite())
	if !certain {
		b.sequencer.parkForReplies(b.ctx, p)
		return
	}
	if known != nil && !planted.On(planted.ApplyRetryTwice) {
		b.answerKnown(p, known)
		return
	}
	if b.spending.exhausted(p.payer()) {
		p.passed++
		b.postponed = append(b.postponed, p)
		return
	}
	b.source.held = p.held
	before := costOf(b.draft)
	if err := b.rebind(p); err != nil {
		p.fail(err)
		return
	}
	if b.setAsideForMounts(p) {
		return
	}
	if b.mustWait(p) {
		b.wait(p)
		return
	}
	patched, err := apply(b.draft, b.commit, &p.write)
	var described commitlog.Described
	if err == nil {
		described = p.describe(b.draft.Tree)
	}
	if described != "" {
		b.keepInPlace(p.plan.LastPath())
		b.draft.Logged += len(described)
	}
	b.spending.charge(p, costOf(b.draft).since(before))
	if err != nil {
		b.recordRefusal(p, err)
		return
	}
	for _, op := range p.GetWrite().GetOps() {
		if dir := directoryNamedBy(op); dir != "" {
			b.keepInPlace(dir)
		}
	}
	b.recordOutcome(p, b.success(patched, described), described)
}

// success returns the outcome of a write that has been applied.
func (b *batch) success(patched *api.Patched, described commitlog.Described) *api.Outcome {
	return described.AddTo(&api.Outcome{Version: b.commit.Number, Patched: patched})
}

// answerKnown answers a request that the reply cache keeps from being applied.
func (b *batch) answerKnown(p *pending, known *api.Outcome) {
	switch {
	case known.GetVersion() != 0:
		// The commit that it names may not be published yet, but it will be before this one.
		p.outcome, p.tried = known, true
		b.answers = append(b.answers, p)
	case p.tried:
		p.fail(known.GetError())
	case known.GetStale():
		// The outcome that was forgotten may be of a commit that is not published yet. The client will look at the tree, so it waits for that.
		// It also counts on no attempt being applied later, by a committer that has forgotten less.
		if note, needed := b.sequencer.replyCache.FloorNote(p.who, p.GetWrite()); needed {
			b.commit.Outcomes = append(b.commit.Outcomes, note)
		}
		p.outcome = known
		b.answers = append(b.answers, p)
	default:
		p.answer(known)
	}
}

// recordRefusal deals with a request whose applying has failed. Some such are only set aside.
func (b *batch) recordRefusal(p *pending, err error) {
	if planted.On(planted.SkipRecheck) && p.outcome != nil && p.outcome.GetError() == nil && !errors.Is(err, block.ErrCold) {
		b.recordOutcome(p, b.success(nil, ""), "") // It passed on the tree of a swing that was lost.
		return
	}
	if errors.Is(err, block.ErrCold) {
		b.sequencer.park(b.ctx, p)
		return
	}
	if errors.Is(err, errNeedsStart) {
		p.askForStarts()
		return
	}
	if errors.Is(err, api.Code_BUSY) && !p.asked {
		b.sequencer.parkToAsk(b.ctx, p)
		return
	}
	refusal := access.Explain(p.who, p.spared, api.AsError(err))
	if refusal.GetCode().Transient() || (refusal != nil && p.GetWrite().GetTentative()) {
		p.fail(refusal)
		return
	}
	b.recordOutcome(p, &api.Outcome{Version: b.commit.Number, Error: refusal}, "")
	if planted.On(planted.RefuseEarly) {
		p.answer(p.outcome)
	}
}

// recordOutcome puts the outcome of a request in the commit.
func (b *batch) recordOutcome(p *pending, outcome *api.Outcome, described commitlog.Described) {
	if outcome.GetPatched() != nil {
		b.notePatches(p, outcome.GetPatched())
	}
	b.logOutcome(p, outcome, described)
}

func (b *batch) logOutcome(p *pending, outcome *api.Outcome, described commitlog.Described) {
	b.commit.Outcomes = append(b.commit.Outcomes, commitlog.Outcome{
		Client: p.id.client, Sequence: p.id.sequence, Awaited: p.awaited, Who: p.who,
		Refusal: outcome.GetError(), Patched: outcome.GetPatched(), Described: described,
	})
	p.outcome, p.settledIn = outcome, b.commit
	p.tried, p.held = true, nil
	b.answers = append(b.answers, p)
}

func pathsOf(requests []*pending) []string {
	paths := make([]string, 0, len(requests)*5/4)
	for _, p := range requests {
		for place := range p.plan.Places() {
			paths = append(paths, place.Path)
		}
	}
	return paths
}
