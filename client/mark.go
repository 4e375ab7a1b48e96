package client

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// finishWait is how long a reader waits for a file to be finished. It covers a commit on a slow store.
const finishWait = 2 * time.Second

// Mark tells others that a file is being written, and follows it when it is moved. While it lasts, the
// file's entry is Unfinished and has a Writer, and another client's RemoveAll or replacement of the file
// fails with [ErrBusy] unless it is forced. This client's own Put of the file keeps the mark.
//
// If the client dies, closes, or is out of reach for some seconds, the mark is lost, and the file
// stays Unfinished, with no Writer. So does any copy or version that was taken while it was marked.
//
// A mark can be set and finished in the transaction that changes the file: see [Tx.Mark]. If the servers
// have no room for its claim, it is as a lost one from the start. A Mark is not safe for concurrent use, but for [Mark.Find].
type Mark struct {
	client *Client
	number atomic.Uint64
	lease  *conn.ClaimLease // It is nil unless the servers may have the claim.
	live   bool             // The servers have the claim, unless the lease has ended.
	// unclaimed means that the file counts this writer with no claim, as it does a dead one.
	unclaimed bool
	vouched   bool          // Whoever made it knows that its file counts it.
	astray    bool          // Its claim may be on another file than the writer's. See Redirect.
	since     uint64        // If the file counts this writer, it has done so since this version.
	first     markedAt      // The mark has been set at no other path since then.
	last      markedAt      // The mark was last set there.
	held      uint64        // Use heldUntil.
	resumed   markedAt      // It last took the place of dead writers there.
	unsure    *unsureChange // The other fields say nothing of this change yet. See inquiry.go.
}

// markedAt is a path in a version.
type markedAt struct {
	path    string
	version uint64
}

// MarkOptions adjusts a mark.
type MarkOptions struct {
	// Resume takes the place of the file's dead writers, such as a mark that this
	// client has lost. Without it, a file that they left unfinished stays so.
	Resume bool
	// Before, if not nil, is committed in the same transaction, ahead of the mark. It can create or guard the file.
	Before *Tx
}

// NewMark returns a mark that is on no file yet. Once a transaction has had it, it must be finished or abandoned.
func (c *Client) NewMark() *Mark {
	m := &Mark{client: c}
	m.renew()
	return m
}

// ForCopy returns a mark for a copy of m's file that is made while m is set. It takes m's place among the copy's writers.
func (m *Mark) ForCopy() *Mark {
	copied := m.client.NewMark()
	copied.unclaimed = true
	copied.vouched = true
	copied.last.version = m.lastCounted(math.MaxUint64)
	return copied
}

// Redirect is for a writer who goes on with whichever file has its name, which that was given in the version attached.
// If m was last set before then, the file may not count it. So m takes no dead writer's place there, whether it is lost now or later.
func (m *Mark) Redirect(ctx context.Context, attached uint64) error {
	if err := m.settle(ctx); err != nil {
		return err
	}
	switch {
	case attached <= m.last.version:
	case m.lease == nil:
		m.Forget()
	default:
		m.astray = true
	}
	return nil
}

// Mark marks a file, and returns the version that did so or refused to.
func (c *Client) Mark(ctx context.Context, path string, o MarkOptions) (*Mark, uint64, error) {
	m := c.NewMark()
	change := &markChange{Mark: m, path: path, resume: o.Resume, mustClaim: true}
	outcome, err := change.commit(ctx, c.legacySend, o.Before.operations())
	if err != nil {
		m.Forget()
		return nil, outcome.GetVersion(), err
	}
	return m, outcome.GetVersion(), nil
}

// Mark leaves the file at path marked by m, after all the transaction's operations, whenever those are added.
// However many transactions do that, and whatever their outcomes, the file counts m once. Resume is as in [MarkOptions].
//
// If another has resumed the file since the mark was lost, it is counted anew, and takes no dead writer's place.
//
// A lost mark does not follow its file. If path is where m was last set, and the file there has been replaced since, the transaction
// fails with [ErrConflict], unless it has a guard of its own on path. With such a guard, or at any other path, the caller must make sure that the file is m's.
func (t *Tx) Mark(m *Mark, path string, resume bool) *Tx {
	t.mark = &markChange{Mark: m, path: path, resume: resume}
	return t
}

// Finish is the reverse of [Tx.Mark], and works also if the mark has been lost or was never set. It can be set again.
// A live mark is finished wherever its file is now. But if the transaction guards path, and the token
// may write there, no file that has moved away from there is finished.
func (t *Tx) Finish(m *Mark, path string, resume bool) *Tx {
	t.mark = &markChange{Mark: m, path: path, resume: resume, finish: true}
	return t
}

// markChange is what a transaction does to a mark.
type markChange struct {
	*Mark
	path           string
	resume, finish bool
	mustClaim      bool // With no room for a claim, the transaction fails.
	neverClaim     bool // The writer is dead.
	ownCopy        bool // The file at path is a copy that counts this writer alone, if its claim still stands.
}

// commit sends ops and then the change, again if it finds that the lease has ended or has no room.
func (m *markChange) commit(ctx context.Context, send conn.Sender, ops []*api.Op) (*api.Outcome, error) {
	if err := m.settle(ctx); err != nil {
		return nil, err
	}
	c := m.client
	mayClaim := m.mustClaim || !m.neverClaim && strings.Count(m.path, "/") <= api.MaxClaimDepth
	guarded := keepsGuardedFile(ops, m.path)
	for {
		m.held = m.heldUntil()
		if m.Lost() || m.lease != nil && !mayClaim {
			since, first, last, held, resumed, astray := m.since, m.first, m.last, m.held, m.resumed, m.astray
			m.Abandon(ctx)
			m.unclaimed = !astray
			m.since, m.first, m.last, m.held, m.resumed = since, first, last, held, resumed
		}
		if m.lease == nil && (m.finish || !mayClaim) {
			return m.commitUnclaimed(ctx, send, ops)
		}
		locking := false
		_, locking = c.conn.CurrentLease()
		outcome, err := m.commitClaimed(ctx, send, ops, guarded)
		refused := api.AsError(err).GetOp()
		full := errors.Is(err, ErrOverQuota) && (refused == "mark" || refused == "claim lease")
		switch {
		case full && !m.mustClaim:
			mayClaim = false
		case guarded && errors.Is(err, ErrDenied) && m.onlyEndsClaim(ops):
			guarded = false // The file may have been moved to where the token cannot write, and giving up a claim needs no right.
		case locking || !errors.Is(err, ErrFenced) || c.Fenced():
			return outcome, err
		}
	}
}

// onlyEndsClaim reports whether the change finishes a live mark, and ops change nothing.
func (m *markChange) onlyEndsClaim(ops []*api.Op) bool {
	changes := slices.ContainsFunc(ops, func(op *api.Op) bool { return op.GetGuard() == nil })
	return m.finish && m.live && !m.astray && !changes
}

func (m *markChange) commitClaimed(ctx context.Context, send conn.Sender, ops []*api.Op, guarded bool) (outcome *api.Outcome, err error) {
	first := m.lease == nil
	counted := !first || m.unclaimed
	if first {
		m.lease, err = m.client.conn.JoinLease(ctx)
		if err != nil {
			return nil, err
		}
	}
	if m.unclaimed {
		if err := m.client.conn.VoidAbandoned(ctx); err != nil {
			return nil, err
		}
	}
	if m.ownCopy && m.live { // The fence makes sure that it does.
		ops = withoutDeadWriters(ops, m.path)
	}
	ops, again := m.ownPlace(ops)
	// A finish alone follows its claim. But that may be on a file that has moved away, which must stay
	// unfinished after an unknown outcome, or if the caller has said that it means the one at the path.
	atPath := !m.finish || !m.live || m.resume || guarded
	if atPath {
		ops = withMark(ops, &api.Mark{Claim: m.number.Load(), Path: m.path, Resume: m.resume, Again: again, CountedIn: m.countedBefore(ops)})
	}
	if m.finish {
		ops = withMark(ops, &api.Mark{Claim: m.number.Load(), Finish: true})
	}
	outcome, err = m.client.conn.SendUnderBy(ctx, send, m.lease, ops)
	switch {
	case err == nil:
		if !counted || m.astray {
			m.since = outcome.GetVersion()
		}
		m.noteSet(markedAt{m.path, outcome.GetVersion()}, m.resume)
		m.astray = false
		m.live = true
		m.unclaimed = false
		if m.finish {
			m.leaveLease()
		}
	case errors.Is(err, ErrUnknown):
		m.live = false
		m.doubtChange(err, unsureChange{path: m.path, atPath: atPath, finish: m.finish, counted: counted})
	case first:
		m.leaveLease()
	}
	return outcome, err
}

// keepsGuardedFile reports whether ops guard path, and do not then take away what is there.
func keepsGuardedFile(ops []*api.Op, path string) bool {
	for _, op := range slices.Backward(ops) {
		move, remove := op.GetMove(), op.GetRemove()
		switch {
		case op.GetGuard().GetPath() == path:
			return true
		case move != nil && api.Within(path, move.GetFrom()), remove != nil && api.Within(path, remove.GetPath()):
			return false
		}
	}
	return false
}

func (m *markChange) commitUnclaimed(ctx context.Context, send conn.Sender, ops []*api.Op) (*api.Outcome, error) {
	if m.finish && !m.resume && !m.unclaimed {
		return m.client.conn.ApplyBy(ctx, send, ops) // The file has never counted it.
	}
	// No fence keeps an earlier change of the count from landing after this one.
	if err := m.client.conn.VoidAbandoned(ctx); err != nil {
		return nil, err
	}
	ops, again := m.ownPlace(ops)
	op := &api.Mark{Path: m.path, Resume: m.resume, Again: again, CountedIn: m.countedBefore(ops), Count: api.Mark_UNCLAIMED}
	if m.finish {
		op.Count = api.Mark_NOT_COUNTED
	}
	outcome, err := m.client.conn.ApplyBy(ctx, send, withMark(ops, op))
	if err == nil && !m.unclaimed {
		m.since = outcome.GetVersion()
	}
	if err == nil {
		m.noteSet(markedAt{m.path, outcome.GetVersion()}, m.resume)
		m.unclaimed = !m.finish
	}
	m.doubtChange(err, unsureChange{path: m.path, atPath: true, finish: m.finish, counted: m.unclaimed})
	return outcome, err
}

// ownPlace reports whether the file counts the writer with no claim once ops are done. It returns ops with any guard that this takes.
// The writer must take no other's place, so it follows the file back through ops, to where that is known to have counted it.
func (m *markChange) ownPlace(ops []*api.Op) (guarded []*api.Op, counted bool) {
	if !m.unclaimed || m.vouched || m.resume {
		return ops, m.unclaimed
	}
	path := m.path
	for _, op := range slices.Backward(ops) {
		move, clone, remove := op.GetMove(), op.GetCopy(), op.GetRemove()
		switch {
		case op.GetGuard().GetPath() == path: // The caller has said which file it means.
			return ops, true
		case op.GetPut().GetPath() == path:
			return ops, false
		case move != nil && api.Within(path, move.GetTo()):
			path = move.GetFrom() + path[len(move.GetTo()):]
		case move != nil && api.Within(path, move.GetFrom()), remove != nil && api.Within(path, remove.GetPath()):
			return ops, false // Another has come since, as from the trash.
		case clone != nil && api.Within(path, clone.GetTo()):
			// As with a live mark, the source must be the same file, since it was marked.
			source := clone.GetAt().GetNumber()
			if clone.GetFrom() != clone.GetTo() || source < m.since {
				return ops, false
			}
			if source <= m.last.version { // Only a guard vouches for a later one.
				return ops, true
			}
		}
	}
	if path != m.last.path {
		return ops, m.path != m.last.path // A caller who names another path has followed the file there.
	}
	return append(m.client.Begin().IfSame(path, m.last.version).ops, ops...), true
}

// countedBefore returns a version in which the file that ops leave is known to have counted the writer, if it has no claim.
// A copy has the writers of its source, and a later setting of the mark says nothing of those.
func (m *Mark) countedBefore(ops []*api.Op) uint64 {
	if !m.unclaimed {
		return 0
	}
	version := uint64(math.MaxUint64)
	for _, op := range ops {
		if source := op.GetCopy().GetAt().GetNumber(); source != 0 {
			version = min(version, source)
		}
	}
	return m.lastCounted(version)
}

// lastCounted returns the latest version, up to limit, that is known to have counted the writer. If there is none, that is the tree's first.
func (m *Mark) lastCounted(limit uint64) uint64 {
	latest := uint64(1)
	for _, version := range []uint64{m.since, m.resumed.version} {
		if version <= limit {
			latest = max(latest, version)
		}
	}
	if m.last.version <= limit {
		latest = max(latest, m.last.version, min(m.heldUntil(), limit))
	}
	return latest
}

// heldUntil returns a version up to which the claim is known to have stood since the mark was last set. No resume displaces one that stands.
func (m *Mark) heldUntil() uint64 {
	held := m.held
	if m.live && !m.astray {
		held = max(held, m.client.conn.Stood(m.lease))
	}
	return held
}

// Displaced reports whether another's resume may have taken the mark off its file's Writers in a version, in which that has this Resumed.
// The other methods know nothing of that.
func (m *Mark) Displaced(version, resumed uint64) bool { return m.lastCounted(version) < resumed }

// noteSet is for a change of the mark that has been applied.
func (m *Mark) noteSet(at markedAt, resumed bool) {
	if at.path != m.first.path || m.first.version < m.since {
		m.first = at
	}
	m.last = at
	if resumed {
		m.resumed = at
	}
}

// aloneIn reports whether a Writer's base, of which info tells, counts m alone, provided that m's claim has stood since it was last set.
// A count names nobody, but once a file counts m, only a resume gives that place to another.
func (m *Mark) aloneIn(b base, info Info) bool {
	isBase := func(at markedAt) bool {
		return at.path == b.path && info.PathAttached <= at.version && at.version <= b.version
	}
	counted := isBase(m.last) || isBase(m.first) && !m.Displaced(b.version, info.Resumed)
	return m.live && !m.astray && counted && info.Writers == 1
}

// hasResumed reports whether all the writers of a Writer's base, of which info tells, were dead, and m has resumed that file since.
func (m *Mark) hasResumed(ctx context.Context, b base, info Info) (bool, error) {
	allDead := info.Writers > 0 && info.Writers == b.deadWriters
	since := m.resumed.path == b.path && m.resumed.version >= m.since && m.resumed.version > b.version
	if !m.Set() || m.astray || !allDead || !since {
		return false, nil
	}
	resumed, err := m.client.At(m.resumed.version).Stat(ctx, b.path)
	return err == nil && resumed.PathAttached <= b.version, ifTransient(err)
}

func withoutDeadWriters(ops []*api.Op, path string) []*api.Op {
	return withMark(ops, &api.Mark{Path: path, Resume: true, Count: api.Mark_NOT_COUNTED})
}

func withMark(ops []*api.Op, mark *api.Mark) []*api.Op {
	return append(slices.Clip(ops), &api.Op{Op: &api.Op_Mark{Mark: mark}})
}

func (m *Mark) leaveLease() {
	if m.lease != nil {
		m.client.conn.LeaveLease(m.lease)
	}
	m.lease = nil
	m.live = false
	m.astray = false
}

// Set reports whether a file may be unfinished because of the mark.
func (m *Mark) Set() bool { return m.lease != nil || m.unclaimed || m.unsure != nil }

// Live reports whether, for all that the client knows, the mark keeps others from removing its file.
func (m *Mark) Live() bool { return m.live && !m.Lost() }

// AmongTheDead reports whether the mark has no claim, and is known to be one of its file's DeadWriters in a version.
func (m *Mark) AmongTheDead(version uint64) bool {
	return m.unclaimed && m.unsure == nil && m.since <= version
}

// Counted reports whether the mark is still set, and was one of its file's Writers in a version. It waits to learn what became of a change in doubt.
func (m *Mark) Counted(ctx context.Context, version uint64) (bool, error) {
	if err := m.settle(ctx); err != nil {
		return false, err
	}
	return m.Set() && !m.astray && m.since <= version, nil
}

// MayCount reports, without waiting, whether the mark may be one of its file's Writers in a version.
// A first setting that is in doubt does not count until it is known to have been applied.
func (m *Mark) MayCount(version uint64) bool {
	if u := m.unsure; u != nil && !u.counted {
		answer := u.answer.Load()
		return !u.finish && answer != nil && answer.Applied != 0 && answer.Applied <= version
	}
	return m.Set() && m.since <= version
}

// LastSet returns where and in which version the mark is last known to have been set. That is 0 if it never was.
// It waits to learn what became of a change in doubt.
func (m *Mark) LastSet(ctx context.Context) (path string, version uint64, err error) {
	err = m.settle(ctx)
	return m.last.path, m.last.version, err
}

// Lost reports whether the client knows that the mark has ended with its lease.
func (m *Mark) Lost() (lost bool) {
	lost = m.lease != nil && m.client.conn.Ended(m.lease)
	return lost
}

// Find returns the path of the marked file in the newest version, however long ago it was moved there. The path is
// empty if the mark is not live, the file has been removed or replaced, or the token may not write where it is.
func (m *Mark) Find(ctx context.Context) (path string, version uint64, err error) {
	c := m.client
	var lease *conn.ClaimLease
	lease, _ = c.conn.CurrentLease()
	if lease == nil {
		return "", 0, nil
	}
	state, err := c.conn.AskLock(ctx, &api.Request{Request: &api.Request_AwaitLock{AwaitLock: &api.AwaitLock{Lease: lease.ID(), Claim: m.number.Load()}}})
	if errors.Is(err, ErrFenced) {
		return "", 0, nil
	}
	return state.GetMarked(), state.GetVersion(), err
}

// Finish ends the mark, and says that this writer's work is whole. If before is not nil, it is
// committed in the same transaction. If the mark was lost, Finish fails with [ErrFenced]: use [Tx.Finish],
// which names the file. After any other failure the mark may remain, so call Finish again, or Abandon.
func (m *Mark) Finish(ctx context.Context, before *Tx) (uint64, error) {
	unsure := m.unsure
	if err := m.settle(ctx); err != nil {
		return 0, err
	}
	switch {
	case m.unclaimed, m.lease == nil && unsure != nil && unsure.forgotten:
		return 0, api.Errorf(ErrFenced, "", "the mark has no claim")
	case m.lease == nil && before != nil:
		return before.Commit(ctx)
	case m.lease == nil:
		return 0, nil
	}
	outcome, err := m.client.conn.SendUnderBy(ctx, m.client.legacySend, m.lease, withMark(before.operations(), &api.Mark{Claim: m.number.Load(), Finish: true}))
	if err == nil {
		m.leaveLease()
	}
	m.doubtChange(err, unsureChange{finish: true, counted: true})
	return outcome.GetVersion(), err
}

// Abandon ends the mark, and leaves the file unfinished. If that cannot be done now, it is done in the background.
// The Mark is then as a new one.
func (m *Mark) Abandon(ctx context.Context) {
	if m.lease != nil {
		m.client.dropMark(ctx, m.lease, m.number.Load())
	}
	m.renew()
}

// Forget is Abandon with no wait: the servers hear of it within a few seconds.
func (m *Mark) Forget() {
	c, lease, number := m.client, m.lease, m.number.Load()
	if lease != nil {
		c.conn.RepairLater(lease, number, func(ctx context.Context) { c.dropMark(ctx, lease, number) })
	}
	m.renew()
}

// renew gives m another number, since the end of its claim may still be on its way.
func (m *Mark) renew() {
	m.leaveLease()
	m.number.Store(m.client.conn.NewClaim())
	m.unclaimed, m.vouched = false, false
	m.since, m.held, m.unsure = 0, 0, nil
	m.first, m.last, m.resumed = markedAt{}, markedAt{}, markedAt{}
}

func (c *Client) dropMark(ctx context.Context, lease *conn.ClaimLease, claim uint64) {
	_, err := c.conn.SendUnder(ctx, lease, withMark(nil, &api.Mark{Claim: claim, Finish: true, Abandon: true})...)
	if api.CodeOf(err).Transient() {
		c.conn.RepairLater(lease, claim, func(ctx context.Context) { c.dropMark(ctx, lease, claim) })
	}
}

// operations returns the transaction's operations. A nil Tx has none.
func (t *Tx) operations() []*api.Op {
	if t == nil {
		return nil
	}
	return t.ops
}

// DeclareWhole says that a file which dead writers have left unfinished is whole as it is. It stays unfinished while a live one has it marked.
func (c *Client) DeclareWhole(ctx context.Context, path string) (uint64, error) {
	return c.Begin().Finish(c.NewMark(), path, true).Commit(ctx)
}

// AwaitFinish is for one who is about to refuse an unfinished file. A mount may finish a file just after its last
// close has returned, so this waits a moment. It reports whether the path no longer leads to an unfinished file.
// A view of one version does not wait.
func (v View) AwaitFinish(ctx context.Context, path string) bool {
	const firstPause, lastPause = 5 * time.Millisecond, 200 * time.Millisecond
	end := time.Now().Add(finishWait)
	for pause := firstPause; v.at == nil && time.Now().Before(end); pause = min(2*pause, lastPause) {
		if !retry.Sleep(ctx, pause) {
			return false
		}
		info, err := v.Stat(ctx, path)
		if err != nil || !info.Unfinished {
			return err == nil || Absent(err)
		}
	}
	return false
}
