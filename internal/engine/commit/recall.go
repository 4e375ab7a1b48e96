package commit

// This file joins the committer to the table of read leases, which package leases explains. A write is set aside
//   - while a mount holds a place that it would change, and
//   - once, while mounts are asked whether they have closed a file, if it would otherwise be refused as BUSY or would
//     keep that file as unfinished.
//
// Such an answer waits only for finishes, and a finish only for its mount's saves. So a mount's save is never set aside
// to ask, and no wait can close a circle.

import (
	"context"
	"crypto/rand"
	"errors"
	"path"
	"slices"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/planted"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/plan"
	"github.com/coppicefs/coppice/internal/core/trash"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/engine/leases"
)

const (
	// inheritTimeout bounds how long all writes wait for the list of read leases. Without it, some wait for a whole
	// term.
	inheritTimeout = time.Second
	// maxReturned bounds the paths that one write gives back, since each costs a look at all the mount's places.
	maxReturned = 8
)

// ForLeases reports whether a request has no write: it is a knock, or is for the table of read leases.
func (r *Request) ForLeases() bool {
	return r.GetPoll() != nil || len(r.GetQuestions()) > 0 || r.GetKnock() != nil
}

func (c *Committer) submitToLeases(req *Request, done func(*api.Outcome)) {
	switch table := c.leaseTable.Load(); {
	case req.GetKnock() != nil:
		c.silence.knock(req.GetKnock())
		done(&api.Outcome{})
	case table == nil:
		done(&api.Outcome{Error: api.Errorf(api.Code_UNAVAILABLE, "", "this server is not the committer")})
	case req.GetPoll() != nil:
		table.Poll(req.GetWho(), req.GetPoll(), func(notice *api.Notice, err *api.Error) {
			c.announcements.Load().Tell(req.GetPoll(), notice)
			done(&api.Outcome{Notice: notice, Error: err})
		})
	default:
		questions := leases.Questions{}
		for _, q := range req.GetQuestions() {
			questions[string(q.GetClient())] = q.GetQuestion()
		}
		go func() { done(&api.Outcome{Error: table.Ask(context.Background(), questions)}) }()
	}
}

// takeReturns takes back the places that come with a mount's own write.
func (c *Committer) takeReturns(carried *api.ReadLease) {
	if table := c.leaseTable.Load(); table != nil && len(carried.GetReturned()) > 0 {
		table.Return(carried)
	}
}

// startLeases gives an epoch its table.
func (seq *sequencer) startLeases(ctx context.Context) {
	head := seq.head.Load()
	cfg := leases.Config{Confirm: seq.confirm, Commit: seq.commitLeaseRows, AskTimeout: seq.cfg.AskTimeout}
	var before uint64
	cfg.Committing = func() bool {
		published := max(seq.published.Load(), seq.root.Head.Number)
		committing := published != before || published == seq.head.Load().Number
		before = published
		return committing
	}
	cfg.Quiet, cfg.LastChange = seq.cfg.Quiet, seq.lastChange
	cfg.Published = seq.published.Load
	seq.leases = leases.New(cfg, head.Number)
	bounded, cancel := context.WithTimeout(ctx, inheritTimeout)
	defer cancel()
	seq.leases.Inherit(seq.cfg.Log.Catalog(bounded, head))
	seq.startAnnouncing(ctx, head, seq.cfg.Log.Catalog(bounded, head))
	seq.leaseTable.Store(seq.leases)
	seq.tasks.Go(func() {
		seq.leases.Run(ctx)
		seq.leaseTable.Store(nil)
	})
}

// confirm fails if another committer has taken over.
func (seq *sequencer) confirm(ctx context.Context) error {
	value, err := seq.cfg.Register.Read(ctx)
	if err != nil {
		return err
	}
	root, err := commitlog.DecodeRoot(value)
	if err != nil {
		return err
	}
	if root.Epoch != seq.epoch {
		return errOutrun
	}
	return nil
}

func (seq *sequencer) lastChange(ctx context.Context, dir string, version uint64) (uint64, error) {
	for seq.head.Load().Number < version { // Its batch has ended, and is being sealed.
		if !retry.Sleep(ctx, time.Millisecond) {
			return 0, ctx.Err()
		}
	}
	found, err := namespace.NewReader(seq.cfg.Log.BlockStore.Source(ctx)).Lookup(seq.head.Load().Root, dir)
	if err != nil {
		return 0, err
	}
	if !found.IsDir() {
		return 0, api.Code_NOT_DIRECTORY
	}
	return found.Changed, nil
}

func (seq *sequencer) commitLeaseRows(ctx context.Context, rows []catalog.Change) error {
	_, err := seq.commitOwnRows(ctx, rows)
	return err
}

// commitOwnRows changes rows in this epoch or never, and returns the version once that has been published.
func (seq *sequencer) commitOwnRows(ctx context.Context, rows []catalog.Change) (uint64, error) {
	client := []byte(rand.Text()[:api.ClientSize])
	w := &api.Write{Client: client, Sequence: 1, Awaited: 1, Since: seq.head.Load().Number}
	answer := make(chan *api.Outcome, 1)
	p := newPending(&Request{Write: w, Amendment: &Amendment{Change: RowsOf(rows...)}}, func(o *api.Outcome) {
		answer <- o
	})
	p.rowsOf = seq.leases
	seq.queue.giveBack(p) // A full queue must not shed it, since writes are waiting for it.
	select {
	case outcome := <-answer:
		if err := outcome.GetError(); err != nil {
			return 0, err
		}
		return outcome.GetVersion(), nil
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

// endsReadLeases reports whether p only removes the rows of read leases, for which a discard may be waiting.
func endsReadLeases(p *pending) bool {
	adds := func(r *Row) bool { return !r.GetAbsent() }
	return p.rowsOf != nil && !slices.ContainsFunc(p.GetAmendment().GetChange(), adds)
}

// changesLookups reports whether a step could change what a lookup of a directory finds, at or beneath one of its
// places.
func changesLookups(step *plan.Step, place *plan.Place) bool {
	metadata := step.Op.GetUpdate().GetMetadata()
	if metadata == nil {
		return place.Use.Displaces()
	}
	_, owner := metadata.GetAttrs()[api.UIDAttr]
	_, group := metadata.GetAttrs()[api.GIDAttr]
	return metadata.Mode != nil || owner || group
}

// leasedPaths returns what must be recalled before p is applied. It can run beside others.
func (b *batch) leasedPaths(e *namespace.Editor, p *pending) (paths []leases.Conflict) {
	table := b.sequencer.leases
	if table.Holders() == 0 || p.refusal != nil || planted.On(planted.SkipRecall) {
		return nil
	}
	changes := func(path string) {
		if table.InSubtree(path, func() uint64 { return lastChangeAround(e, path) }) {
			paths = append(paths, leases.Conflict{Path: path, Above: true})
		}
	}
	for i := range p.plan.Steps {
		step := &p.plan.Steps[i]
		if path, _ := b.restoredTo(step); path != "" {
			changes(path)
		}
		for place := range step.Places() {
			mayBeDirectory := func() bool {
				found, err := e.Identify(place.Path)
				return err == nil && found.IsDir() || err != nil && !namespace.Absent(err)
			}
			if changesLookups(step, place) && table.Held(place.Path, mayBeDirectory) {
				paths = append(paths, leases.Conflict{Path: place.Path})
			}
			if place.Use != plan.Reads {
				changes(place.Path)
			}
		}
	}
	return paths
}

// restoredTo returns the path to which a step restores an item, if only the trash knows that.
func (b *batch) restoredTo(step *plan.Step) (string, error) {
	restore := step.Op.GetRestoreTrash()
	if restore == nil || restore.GetTo() != "" {
		return "", nil
	}
	item, err := b.draft.Trashed(trash.IDOf(restore.GetId()))
	return item.Path, err
}

// lastChangeAround returns the version that last changed the nearest directory at or above a path, or 0 if that cannot
// be read.
func lastChangeAround(e *namespace.Editor, at string) uint64 {
	for ; ; at = path.Dir(at) {
		found, err := e.Identify(at)
		switch {
		case err == nil && found.IsDir():
			return found.Changed
		case err != nil && !namespace.Absent(err), at == "/":
			return 0
		}
	}
}

// setAsideForMounts reports whether p cannot be applied now, and has been taken care of.
func (b *batch) setAsideForMounts(p *pending) bool {
	seq := b.sequencer
	if p.rowsOf != nil && p.rowsOf != seq.leases {
		p.fail(api.Errorf(api.Code_UNAVAILABLE, "", "the table of read leases has ended with its epoch"))
		return true
	}
	if !p.asked && slices.ContainsFunc(p.plan.Steps, b.dependsOnCloses) {
		seq.parkToAsk(b.ctx, p)
		return true
	}
	for i := range p.plan.Steps {
		if _, err := b.restoredTo(&p.plan.Steps[i]); errors.Is(err, block.ErrCold) && seq.leases.Holders() > 0 {
			b.recordRefusal(p, err) // The block might arrive between leasedPaths and the restore.
			return true
		}
	}
	if b.setAsideToAnnounce(p) {
		return true
	}
	paths := b.leasedPaths(b.draft.Tree, p)
	cold := func(c leases.Conflict) bool {
		_, err := b.draft.Tree.Identify(c.Path)
		return errors.Is(err, block.ErrCold)
	}
	switch {
	case !p.lookedUp && slices.ContainsFunc(paths, cold):
		seq.parkToLookUp(b.ctx, p)
	case len(paths) > 0:
		seq.parkToRecall(b.ctx, p, paths)
	}
	return len(paths) > 0
}

// parkToLookUp fetches the blocks on the paths of p, once. Without them it would be taken to break any place that a
// new committer does not know, and wait for every mount.
func (seq *sequencer) parkToLookUp(ctx context.Context, p *pending) {
	p.lookedUp = true
	seq.parkUntil(ctx, p, func() *api.Error {
		ctx, cancel := context.WithTimeout(ctx, inheritTimeout)
		defer cancel()
		seq.lookUp(ctx, p)
		return nil
	})
}

func (seq *sequencer) parkToRecall(ctx context.Context, p *pending, paths []leases.Conflict) {
	seq.Recalls.Add(1)
	seq.parkUntil(ctx, p, func() *api.Error {
		recalls := make([]*leases.Recall, len(paths))
		for i, path := range paths {
			recalls[i] = seq.leases.Recall(path)
		}
		done := p.done
		p.done = func(outcome *api.Outcome) {
			for _, r := range recalls {
				r.Close()
			}
			if done != nil {
				done(outcome)
			}
		}
		for _, r := range recalls {
			r.Wait(ctx)
		}
		return nil
	})
}

// keptBy returns the path of what a step preserves as it is, or "" if there is none.
func keptBy(step plan.Step) string {
	switch {
	case step.Traits.Has(plan.KeepsOwnVersion):
		return "/"
	case step.Op.GetCopy() != nil && !step.Traits.Has(plan.External):
		return step.At.Path
	}
	return ""
}

// dependsOnCloses reports whether the effect of a step may depend on a close whose finish has yet to come.
func (b *batch) dependsOnCloses(step plan.Step) bool {
	return b.keepsOpenFiles(step) || emptiesOpenFile(b.draft.Tree, step)
}

// emptiesOpenFile reports whether a step is a Writer's save that empties a file which another is writing.
// A mount, whose saves settle, has asked before it sends one.
func emptiesOpenFile(e *namespace.Editor, step plan.Step) bool {
	patch := step.Op.GetPatch()
	if patch.GetSave() == nil || patch.GetSave().GetSettle() || !patch.Empties() {
		return false
	}
	found, err := e.Identify(step.At.Path)
	return err == nil && found.Totals().Open > 0 && found.HasOtherWriter(patch.GetSave().GetWriter())
}

// keepsOpenFiles reports whether a step may preserve a file that has a named writer.
func (b *batch) keepsOpenFiles(step plan.Step) bool {
	path := keptBy(step)
	if path == "" {
		return false
	}
	found, err := b.draft.Tree.Identify(path)
	return err == nil && found.Totals().Open > 0 || err != nil && !namespace.Absent(err)
}

// parkToAsk sets p aside while the mounts whose files or locks concern it are asked about those.
func (seq *sequencer) parkToAsk(ctx context.Context, p *pending) {
	seq.parkUntil(ctx, p, func() *api.Error {
		questions, err := seq.questionsFor(ctx, p)
		if err != nil {
			return api.Errorf(api.Code_UNAVAILABLE, "", "%v", err)
		}
		failure := seq.leases.Ask(ctx, questions)
		p.asked = failure == nil
		return failure
	})
}

func (seq *sequencer) questionsFor(ctx context.Context, p *pending) (leases.Questions, error) {
	ctx, cancel := context.WithTimeout(ctx, parkTimeout)
	defer cancel()
	own := p.GetWrite().GetFence().GetLease()
	search := leases.NewSearchOf(ctx, seq.cfg.Log.BlockStore, seq.head.Load())
	for _, step := range p.plan.Steps {
		if path := keptBy(step); path != "" {
			search.Writers(path, own)
		}
		for place := range step.Places() {
			if place.Use.Displaces() || step.Op.GetPatch().Empties() {
				search.Writers(place.Path, own)
			}
		}
		if lock := step.Op.GetLock(); lock != nil && !lock.GetHasSpare() {
			search.Blockers(own, lock)
		}
	}
	return search.Questions, search.Err
}
