package commit

import (
	"path"
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/plan"
	"github.com/coppicefs/coppice/internal/core/trash"
)

// A caller knows its file by a path and the version of its write. It reads its own bytes from there, and guards its next write
// with that. But a version is the end of a commit. If a later write of the same commit moved, replaced or removed the file,
// that version would show another file or none, and no guard could tell.
//
// Invariant: a write's version shows what that write left. Only changes in place, such as appends, may follow one another in a commit.
//
// So before a write is applied, all its paths are looked at. It waits for the next commit if one that it changes, or a directory above
// that, was attached or vacated in this commit, or if something that it moves, replaces or removes has changed, or been described or named, in this commit.
// A transaction that names or pins its own version needs all of that version to be exact, so it closes its commit. A commit is filled thus:
//
//	writes that have waited twice, oldest first ─▶ the others ─▶ one that closes the commit
//
// The very first meets a commit in which nothing has changed. Tokens take turns at that place, each with its oldest write, so none starves.
// One that closes cannot go first in that way, or nobody else would commit. Once it has waited, it gets a commit to itself,
// also by turns, but never two commits running.
//
// The price is that one name is replaced only once in a commit. Finer stamps would lift that, but no read can address the middle of a commit.

// obstacle returns a path at which p would disturb an earlier write of the commit, or "" if there is none.
// It is asked before p's first operation, or a transaction would wait for itself.
func (b *batch) obstacle(e *namespace.Editor, p *pending) string {
	for place := range p.plan.Places() {
		if place.Use != plan.Reads && b.disturbs(e, place) {
			return place.Path
		}
	}
	for _, op := range p.GetWrite().GetOps() {
		patch := op.GetPatch()
		at := plan.Place{Path: patch.GetPath(), Use: plan.Replaces}
		if patch.GetSave() != nil && patch.Empties() && b.disturbs(e, &at) {
			return at.Path
		}
	}
	if p.plan.OneStep {
		return ""
	}
	for _, op := range p.GetWrite().GetOps() {
		if restore := op.GetRestoreTrash(); restore != nil && restore.GetTo() == "" {
			if t := b.formerPlace(restore.GetId()); t.Path != "" && b.disturbs(e, t) {
				return t.Path
			}
		}
	}
	return ""
}

func (b *batch) disturbs(e *namespace.Editor, at *plan.Place) bool {
	return e.Disturbs(at.Path, at.Use.Displaces()) || (at.Use.Displaces() && b.mayKeep(at.Path))
}

// mayKeep reports whether this commit may keep an entry in place at or beneath a path.
func (b *batch) mayKeep(path string) bool { return b.kept[topOf(path)] }

// topOf cuts a deep path short. To note each of its ancestors would cost the square of its length, and a needless wait does no harm.
func topOf(path string) string {
	const levels = 32
	slashes := 0
	for i := range len(path) {
		if path[i] == '/' {
			slashes++
		}
		if slashes > levels {
			return path[:i]
		}
	}
	return path
}

// keepInPlace has whatever would displace an entry wait for the next commit, even if the entry has no new stamp.
// A client that has been told of it makes a Ref of its path and this version, and a name must find its directory there.
func (b *batch) keepInPlace(entry string) {
	for at := topOf(entry); !b.kept[at]; at = path.Dir(at) {
		b.kept[at] = true
	}
}

// formerPlace returns where an item of the trash was. If that cannot be read now, it could be anywhere.
func (b *batch) formerPlace(id string) *plan.Place {
	item, err := b.draft.Trashed(trash.IDOf(id))
	if err != nil {
		return &plan.Place{Path: "/", Use: plan.Replaces}
	}
	return &plan.Place{Path: item.Path, Use: plan.Changes}
}

// notePatches is for a write that has been applied. A writer who gets no fingerprint knows by its base alone what it has
// seen of its file. So if another's patch follows its own in this commit, its base must not be this version.
func (b *batch) notePatches(p *pending, result *api.Patched) {
	if len(b.lastPatch) == 0 && result.GetBaseContent() != 0 {
		return
	}
	var last *api.Patch
	for _, op := range p.GetWrite().GetOps() {
		patch := op.GetPatch()
		if patch.GetToTrash() {
			last = nil // It patches no file of the tree, and the base in its result is no version.
		} else if patch != nil {
			last = patch
			if earlier := b.lastPatch[patch.GetPath()]; earlier != nil {
				earlier.Base = min(earlier.GetBase(), b.commit.Number-1)
			}
		}
	}
	if last != nil && result != nil && result.GetBaseContent() == 0 {
		b.lastPatch[last.GetPath()] = result
	}
}

// mustWait reports whether p has to be left for a later commit, and notes why.
func (b *batch) mustWait(p *pending) bool {
	// Writes that wait for one path keep their order, and only the first of them costs a look.
	if b.closed || b.obstacles[p.obstacle] {
		return true
	}
	p.obstacle = b.obstacle(b.draft.Tree, p)
	if p.obstacle == "" {
		return false
	}
	b.obstacles[p.obstacle] = true
	return true
}

// wait leaves p for a later commit. It keeps its place if it has one.
//
// Most writes wait only once, as a rename does for the finish of its file. So the first time, a write that can be done
// beside others simply joins the next batch.
func (b *batch) wait(p *pending) {
	p.why = "exact"
	again := p.waited
	p.waited = true
	if p.ticket != 0 || (p.plan.Local && !again) {
		b.postponed = append(b.postponed, p)
		return
	}
	if !b.sequencer.queue.joinWaiting(p) {
		b.sequencer.Shed.Add(1)
		p.fail(api.Errorf(api.Code_OVERLOADED, "", "too many writes are waiting for their turn at the same paths"))
	}
}

// fillWithWaiting applies those of the writes that have waited whose turn has come. It reports whether there is room for new ones.
func (b *batch) fillWithWaiting(waiting []*pending) bool {
	seq := b.sequencer
	if !seq.closedEarly && slices.ContainsFunc(waiting, func(p *pending) bool { return p.closes }) {
		seq.queue.giveTurn(waiting, true)
		b.addClosing(waiting[0])
		waiting = waiting[1:]
	}
	seq.closedEarly = b.closed
	if !b.closed {
		seq.queue.giveTurn(waiting, false)
	}

	ops, bytes := seq.cfg.MaxBatch, maxBatchBytes
	room := func() bool { return !b.closed && ops > 0 && bytes > 0 }
	for len(waiting) > 0 && room() {
		p := waiting[0]
		waiting = waiting[1:]
		answers := len(b.answers)
		b.add(p)
		if len(b.answers) > answers {
			b.remember() // A repeat of p may follow.
			ops -= p.count
			bytes -= p.size
		}
	}
	// They go back before any new write asks for a ticket, so that they count against their lane's limit.
	if left := slices.Concat(b.postponed, waiting); len(left) > 0 {
		seq.queue.giveBack(left...)
	}
	b.postponed = nil
	return room()
}

// close applies the first of the writes that would close the commit, of those that can be applied.
// Then it gives back all that is left for later.
func (b *batch) close() {
	for _, p := range b.closers {
		b.remember()
		b.addClosing(p)
	}
	b.giveBackPostponed()
}

func (b *batch) addClosing(p *pending) {
	outcomes := len(b.commit.Outcomes)
	b.try(p)
	if len(b.commit.Outcomes) > outcomes && p.outcome.GetError() == nil {
		b.closed = true
		b.remember()
	}
}
