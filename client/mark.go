package client

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// Mark tells others that a file is being written, and follows it when it is moved. While it lasts, the
// file's entry is Unfinished and has a Writer, and another client's RemoveAll or replacement of the file
// fails with [ErrBusy] unless it is forced. This client's own Put of the file keeps the mark.
//
// If the client dies, closes, or is out of reach for some seconds, the mark is lost, and the file
// stays Unfinished, with no Writer. So does any copy or version that was taken while it was marked.
//
// A call whose outcome is unknown can be repeated. A Mark is not safe for concurrent use.
type Mark struct {
	client       *Client
	name, number uint64           // A mark is a named writer whose saves have no edits.
	lease        *conn.ClaimLease // It is nil unless the mark may be set.
	path         string           // It was last sent for this path.
	file         *api.Ref         // It is nil unless the mark is known to have been set.
	since        uint64           // The work that the mark stands for began in this version. It is 0 until the mark is set.
	resumed      *api.Ref         // This is the file just after the mark took the place of its dead writers.
	doubt        *markDoubt       // It is nil unless the outcome of the mark's last transaction is unknown.
}

// MarkOptions adjusts a mark.
type MarkOptions struct {
	// Resume takes the place of the file's dead writers. Without it, a file that they left unfinished stays so.
	Resume bool
	// Before, if not nil, is committed in the same transaction, ahead of the mark. It can create or guard the file.
	Before *Tx
}

// markChange is what a transaction does to a mark.
type markChange struct {
	*Mark
	at             *api.Patch // This has the path, and no save yet.
	resume, finish bool
	saves          bool  // A Writer's save to the path follows the operations.
	refusal        error // If it is set, the transaction fails with this.
	resent         bool  // The last commit only sent an earlier attempt again, which has the lease that the mark had then.
}

// NewMark returns a mark that is on no file yet. Once a transaction has had it, it must be finished or abandoned.
func (c *Client) NewMark() *Mark { return &Mark{client: c, name: rand.Uint64() | 1} }

// Mark marks a file, and returns the version that did so or refused to.
// A repeat after [ErrUnknown] commits Before again. To have that applied only once, repeat a transaction with [Tx.Mark].
func (c *Client) Mark(ctx context.Context, path string, o MarkOptions) (*Mark, uint64, error) {
	m := cmp.Or(c.unsure.take(path), c.NewMark())
	repeated := m.number > 0
	version, err := c.after(o.Before).Mark(m, path, o.Resume).Commit(ctx)
	if errors.Is(err, ErrUnknown) || err != nil && repeated {
		c.unsure.add(m)
	}
	if err != nil {
		m.Forget()
		return nil, version, err
	}
	return m, version, nil
}

// after returns a new transaction that starts with the operations of another, which may be nil.
func (c *Client) after(before *Tx) *Tx {
	if before == nil {
		return c.Begin()
	}
	return &Tx{client: c, ops: slices.Clone(before.ops), mark: before.mark}
}

// Mark leaves the file at path marked by m, after all the transaction's operations, whenever those are added.
// Resume is as in [MarkOptions]. If m has been lost, and the file where it was set has been replaced since,
// the transaction fails with [ErrConflict], unless it has a guard of its own on path.
//
// A transaction can set or finish only one mark, at one path. With more it fails with [ErrInvalid].
func (t *Tx) Mark(m *Mark, path string, resume bool) *Tx {
	return t.changeMark(&markChange{Mark: m, at: &api.Patch{Path: path}, resume: resume})
}

// Finish is the reverse of [Tx.Mark], and works also if the mark has been lost or was never set.
// It can be set again. A live mark is finished wherever its file is now. But if the transaction guards path, or
// writes to the path where the mark was set, a file that has moved away from there stays unfinished.
func (t *Tx) Finish(m *Mark, path string, resume bool) *Tx {
	return t.changeMark(&markChange{Mark: m, at: &api.Patch{Path: path}, resume: resume, finish: true})
}

// changeMark allows one mark, since the answer to a write describes only one file, and a mark must know its own.
func (t *Tx) changeMark(change *markChange) *Tx {
	if earlier := t.mark; earlier != nil {
		change.resume = change.resume || earlier.resume
		change.refusal = earlier.refusal
		if earlier.Mark != change.Mark || earlier.at.GetPath() != change.at.GetPath() {
			change.refusal = api.Errorf(ErrInvalid, change.at.GetPath(),
				"a transaction can set or finish only one mark, and this has one on %s", earlier.at.GetPath())
		}
	}
	t.mark = change
	return t
}

// Lost reports whether the client knows that the mark has ended with its lease.
func (m *Mark) Lost() bool { return m.lease != nil && m.client.conn.Ended(m.lease) }

// Finish ends the mark, and says that this writer's work is whole. If before is not nil, it is
// committed in the same transaction. If the mark is Lost, Finish fails with [ErrFenced]: use [Tx.Finish],
// which names the file. After any other failure the mark may remain, so call Finish again, or Abandon.
// If a recovery has undone a write that the client made under the mark, that cannot be finished.
func (m *Mark) Finish(ctx context.Context, before *Tx) (uint64, error) {
	tx := m.client.after(before)
	if m.lease == nil {
		return tx.Commit(ctx)
	}
	tx.Finish(m, m.path, false)
	if m.Lost() && !m.doubt.isRepeatedBy(tx.mark, tx.ops) {
		return 0, api.Errorf(ErrFenced, m.path, "the mark has been lost")
	}
	return tx.Commit(ctx)
}

// Abandon ends the mark, and leaves the file unfinished. If that cannot be done now, it is done in the background.
// The Mark is then as a new one.
func (m *Mark) Abandon(ctx context.Context) {
	if m.file != nil {
		if _, err := m.client.Apply(ctx, m.abandonment()); !api.CodeOf(err).Transient() {
			m.renew()
		}
	}
	m.Forget()
}

// Forget is Abandon with no wait.
func (m *Mark) Forget() {
	files := m.client.Internal().Files
	switch {
	case m.file != nil:
		go files.Insist(m.abandonment())
	case m.lease != nil: // It may have been set. A file that lacks its name stays as it is.
		save := m.save(api.Save_WRITING)
		save.IfNamed = true
		go files.Insist(&api.Op{Op: &api.Op_Patch{Patch: &api.Patch{Path: m.path, Save: save}}})
	}
	m.renew()
}

// Redirect is for a writer who goes on with whichever file has its name, which that was given in the version attached.
// A mark that was set before then no longer guards its path.
func (m *Mark) Redirect(_ context.Context, attached uint64) error {
	if m.Lost() && attached > m.file.GetVersion() {
		m.setFile(nil)
	}
	return nil
}

func (m *Mark) renew() {
	if m.lease != nil {
		m.client.conn.LeaveLease(m.lease)
	}
	m.setFile(nil)
	*m = *m.client.NewMark()
}

// save returns the mark's next save. It has no lease, and so leaves the writer dead unless it is given one.
func (m *Mark) save(stage api.Save_Stage) *api.Save {
	m.number++
	return &api.Save{Writer: m.name, Number: m.number, Stage: stage}
}

func (m *Mark) byRef(stage api.Save_Stage) *api.Op {
	return &api.Op{Base: m.file, Op: &api.Op_Patch{Patch: &api.Patch{Path: "/", Save: m.save(stage)}}}
}

// abandonment leaves the mark as a dead writer. A file that has been finished or rewritten since stays as it is.
func (m *Mark) abandonment() *api.Op {
	op := m.byRef(api.Save_WRITING)
	op.GetPatch().Save.IfNamed = true
	return op
}

// sender commits a transaction, and returns the marked file if it knows it.
type sender func([]*api.Op) (*api.Ref, error)

// commit sends ops together with the change.
func (c *markChange) commit(ctx context.Context, ops []*api.Op, send sender) error {
	if c.refusal != nil {
		return c.refusal
	}
	path := c.at.GetPath()
	ops = slices.Clone(ops)
	if c.file != nil && c.file.GetPath() == path && !c.guarded(ops) {
		if err := c.client.conn.AskAbout(ctx, c.lease); err != nil {
			return err
		}
		if c.Lost() {
			ops = append(c.client.Begin().IfSame(path, c.file.GetVersion()).ops, ops...)
		}
	}
	var last []*api.Op
	if c.resume {
		last = append(last, &api.Op{Op: &api.Op_Finish{Finish: &api.Finish{Path: path}}})
	}
	if c.finish {
		guards, err := c.unlessUndone(ctx)
		if err != nil {
			return err
		}
		return c.end(append(guards, ops...), last, send)
	}

	lease, err := c.client.conn.JoinLease(ctx)
	if err != nil {
		return err
	}
	save := c.save(api.Save_WRITING)
	save.Lease, save.Lasting = lease.ID(), true
	c.resent = false
	file, err := send(slices.Concat(ops, c.byPath(save), last))
	if err != nil && !errors.Is(err, ErrUnknown) {
		c.client.conn.LeaveLease(lease)
		return err
	}
	if file != nil && c.file != nil && !slices.Equal(file.GetId(), c.file.GetId()) {
		go c.client.Internal().Files.Insist(c.abandonment()) // The mark leaves its former file unfinished.
	}
	unused := lease
	if !c.resent {
		unused = c.lease
		c.lease, c.path = lease, path
	}
	if unused != nil {
		c.client.conn.LeaveLease(unused)
	}
	if file != nil {
		c.setFile(file)
		c.since = cmp.Or(c.since, file.GetVersion())
	}
	if file != nil && c.resume {
		c.resumed = file
	}
	return err
}

// unlessUndone returns the guards that refuse a finish if a recovery has undone one of the client's writes since the
// mark was set. The file may lack those bytes. Only the last of them can yet be undone while the finish is on its way.
func (m *Mark) unlessUndone(ctx context.Context) ([]*api.Op, error) {
	versions := m.client.conn.Unstored(m.since, math.MaxUint64)
	if m.since == 0 || len(versions) == 0 {
		return nil, nil
	}
	last := len(versions) - 1
	return m.client.Begin().IfSame("/", versions[last]).ops, m.client.conn.CheckNotUndone(ctx, versions[:last])
}

func (c *markChange) guarded(ops []*api.Op) bool {
	return slices.ContainsFunc(ops, func(op *api.Op) bool { return op.GetGuard().GetPath() == c.at.GetPath() })
}

// writesWhereItWasSet reports whether a transaction has bytes for the marked file, which miss it if it has been moved.
func (c *markChange) writesWhereItWasSet(ops []*api.Op) bool {
	if c.at.GetPath() != c.path {
		return false
	}
	leadsThere := func(path string) bool { return path != "" && strings.HasPrefix(c.path+"/", path+"/") }
	for _, op := range ops {
		switch {
		case op.GetBase() != nil:
		case leadsThere(op.GetMove().GetFrom()), leadsThere(op.GetMove().GetTo()), leadsThere(op.GetRemove().GetPath()):
			return false // What follows is meant for whichever file is there then.
		case op.GetPatch().GetPath() == c.path, op.GetPut().GetPath() == c.path && op.GetPut().GetTarget() == "":
			return true
		}
	}
	return c.saves
}

func (c *markChange) byPath(save *api.Save) []*api.Op {
	patch := &api.Patch{Path: c.at.GetPath(), Create: c.at.GetCreate(), Metadata: c.at.GetMetadata(), Save: save}
	return []*api.Op{{Op: &api.Op_Patch{Patch: patch}}}
}

// end is commit, for a change that finishes the mark.
func (c *markChange) end(ops, last []*api.Op, send sender) (err error) {
	if c.file == nil || c.Lost() {
		_, err = send(slices.Concat(ops, c.byPath(c.save(api.Save_FINISHED)), last))
	} else {
		// A Ref does not follow a move within its own transaction.
		at := slices.IndexFunc(ops, func(op *api.Op) bool { return op.GetMove() != nil || op.GetRemove() != nil })
		if at < 0 {
			at = len(ops)
		}
		arrives := func(op *api.Op) bool { return op.GetMove().GetTo() == c.at.GetPath() }
		onlyThere := c.guarded(ops) && !slices.ContainsFunc(ops, arrives) || c.writesWhereItWasSet(ops)
		finish := []*api.Op{c.byRef(api.Save_FINISHED)}
		if onlyThere {
			finish = c.byPath(c.save(api.Save_FINISHED))
		}
		_, err = send(slices.Concat(ops[:at], finish, ops[at:], last))
		if errors.Is(err, ErrDenied) { // Where the token may only read, it can finish a file that has the mark.
			narrow := proto.CloneOf(finish[0])
			narrow.GetPatch().Save.IfNamed = true
			_, again := send(slices.Concat(ops[:at], []*api.Op{narrow}, ops[at:], last))
			if !errors.Is(again, ErrConflict) {
				err = again
			}
		}
		if err == nil && onlyThere { // If the marked file is elsewhere, the mark is abandoned there.
			go c.client.Internal().Files.Insist(c.abandonment())
		}
		if errors.Is(err, api.Code_STALE) { // The mark has gone with its file.
			_, err = send(slices.Concat(ops, last))
		}
	}
	if err == nil {
		c.renew()
	}
	return err
}
