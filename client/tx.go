package client

import (
	"context"
	"errors"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// Tx builds a transaction: its operations take effect in order and in one
// version, or none does. Nothing is sent until Commit. Each method copies its
// arguments, so the caller may use their memory again at once.
type Tx struct {
	client *Client
	ops    []*api.Op
	mark   *markChange
	ticket conn.Ticket // It names a commit that is in doubt.
	sent   int         // That commit had so many operations.

	keptPrivate map[string]bool // KeepPrivate has looked at these directories.
}

// Apply commits operations of the wire contract as one transaction, and
// returns the version that applied or refused it. [Tx] builds them more easily.
func (c *Client) Apply(ctx context.Context, ops ...*api.Op) (uint64, error) {
	outcome, err := c.conn.Apply(ctx, ops...)
	return outcome.GetVersion(), err
}

// Begin starts an empty transaction.
func (c *Client) Begin() *Tx { return &Tx{client: c} }

// Commit returns the version that applied or refused the transaction, or 0 if none is known to have.
//
// After [ErrUnknown] it may be called again: the transaction is applied at most once, and the repeat tells the outcome.
// If the client has made another write in between, the servers may have forgotten that, and every repeat is ErrUnknown.
func (t *Tx) Commit(ctx context.Context) (uint64, error) {
	version, _, err := t.CommitPatch(ctx)
	return version, err
}

// Len returns the number of operations so far. The limit is api.MaxOps, with as many calls of Mkdir besides.
func (t *Tx) Len() int { return len(t.ops) }

// Add appends a copy of an operation of the wire contract.
func (t *Tx) Add(op *api.Op) *Tx {
	t.ops = append(t.ops, proto.CloneOf(op))
	return t
}

// Mkdir makes a directory.
func (t *Tx) Mkdir(path string, o MkdirOptions) *Tx {
	return t.Add(&api.Op{Op: &api.Op_Mkdir{Mkdir: &api.Mkdir{Path: path, Parents: o.Parents, Metadata: o.message()}}})
}

// Put makes a file of up to api.MaxInline bytes. For more, see [Tx.PutChunks] and [Client.Put].
func (t *Tx) Put(path string, data []byte, o PutOptions) *Tx {
	return t.put(&api.Put{Path: path, Content: &api.Put_Data{Data: data}}, o)
}

// PutChunks makes a file of chunks that were uploaded under the write lease, and uses the lease up.
func (t *Tx) PutChunks(path string, writeLease *WriteLease, chunks []*Chunk, o PutOptions) *Tx {
	return t.put(&api.Put{
		Path: path, Content: &api.Put_Upload{Upload: &api.Upload{WriteLease: writeLease.lease.ID, Chunks: chunks}},
	}, o)
}

// DropWriteLease gives a write lease up, after the operations before it have used its chunks.
func (t *Tx) DropWriteLease(writeLease *WriteLease) *Tx {
	return t.Add(&api.Op{Op: &api.Op_DropLease{DropLease: &api.DropLease{Lease: writeLease.lease.ID}}})
}

// PutReference makes a file that refers to an existing object.
func (t *Tx) PutReference(path string, object *Reference, o PutOptions) *Tx {
	return t.put(&api.Put{Path: path, Content: &api.Put_Reference{Reference: object}}, o)
}

// Symlink makes a symlink at path.
func (t *Tx) Symlink(target, path string, o PutOptions) *Tx {
	return t.put(&api.Put{Path: path, Content: &api.Put_Target{Target: target}}, o)
}

func (t *Tx) put(put *api.Put, o PutOptions) *Tx {
	first := len(t.ops)
	if slash := strings.LastIndexByte(put.Path, '/'); o.Parents && slash > 0 && !t.hasJustPutIn(put.Path[:slash], o.Base) {
		t.Mkdir(put.Path[:slash], MkdirOptions{Parents: true})
	}
	if o.IfUnchanged != nil {
		t.IfUnchanged(put.Path, *o.IfUnchanged)
	}
	put.Replace = o.Replace || o.IfUnchanged != nil
	put.Force = o.Force
	put.SkipTrash = o.SkipTrash && !o.Trash
	put.Metadata = o.message()
	t.Add(&api.Op{Op: &api.Op_Put{Put: put}})
	for _, op := range t.ops[first:] {
		op.Base = proto.CloneOf(o.Base)
	}
	return t
}

// hasJustPutIn reports whether the last operation puts a file in a directory, which then need not be made again.
func (t *Tx) hasJustPutIn(dir string, base *api.Ref) bool {
	if len(t.ops) == 0 {
		return false
	}
	last := t.ops[len(t.ops)-1]
	name, within := strings.CutPrefix(last.GetPut().GetPath(), dir+"/")
	return within && !strings.Contains(name, "/") && proto.Equal(last.Base, base)
}

// Move gives an entry a new full path.
func (t *Tx) Move(from, to string, o MoveOptions) *Tx {
	return t.Add(&api.Op{Op: &api.Op_Move{Move: &api.Move{
		From: from, To: to, Replace: o.Replace, Force: o.Force, SkipTrash: o.SkipTrash && !o.Trash,
	}}})
}

// Copy clones a file or a whole directory, at the cost of one entry.
func (t *Tx) Copy(from, to string, o CopyOptions) *Tx {
	seen := t.guardVersion(to, o.Seen)
	return t.Add(&api.Op{Op: &api.Op_Copy{Copy: &api.Copy{
		From: from, To: to, At: o.From.at, Replace: o.Replace, Seen: seen, Force: o.Force,
	}}})
}

// Remove sends a file, a symlink or an empty directory to the trash.
func (t *Tx) Remove(path string, o RemoveOptions) *Tx {
	seen := t.guardVersion(path, o.Seen)
	return t.Add(&api.Op{Op: &api.Op_Remove{Remove: &api.Remove{
		Path: path, Only: o.Only, Seen: seen, Force: o.Force, SkipTrash: o.SkipTrash && !o.Trash, Look: lookAt(o.Listed),
	}}})
}

// guardVersion returns an optional guard as the wire has it, where 0 means none. A guard
// that is given as 0 becomes an operation of its own, for which the server refuses the transaction.
func (t *Tx) guardVersion(path string, seen *uint64) uint64 {
	if seen == nil {
		return 0
	}
	if *seen == 0 {
		t.IfUnchanged(path, 0)
	}
	return *seen
}

// RemoveAll sends a directory with all that is in it to the trash. It needs g.Seen or g.Force.
func (t *Tx) RemoveAll(path string, g Guarded) *Tx {
	return t.Add(&api.Op{
		Op: &api.Op_Remove{Remove: &api.Remove{Path: path, Recursive: true, Seen: g.Seen, Force: g.Force}},
	})
}

// Update changes an entry's metadata.
func (t *Tx) Update(path string, m Metadata) *Tx {
	return t.Add(&api.Op{Op: &api.Op_Update{Update: &api.Update{Path: path, Metadata: m.message()}}})
}

// SetQuota replaces a directory's quota.
func (t *Tx) SetQuota(path string, q Quota) *Tx {
	return t.Add(&api.Op{
		Op: &api.Op_Update{Update: &api.Update{Path: path, Quota: &api.Quota{Bytes: q.Bytes, Entries: q.Entries}}},
	})
}

// IfSame fails the transaction unless path still leads to the entry that it led to at the version seen.
func (t *Tx) IfSame(path string, seen uint64) *Tx {
	return t.Add(&api.Op{Op: &api.Op_Guard{Guard: &api.Guard{Path: path, Seen: seen}}})
}

// IfUnchanged is IfSame, and also fails if anything at or beneath path has changed.
func (t *Tx) IfUnchanged(path string, seen uint64) *Tx {
	return t.Add(&api.Op{Op: &api.Op_Guard{Guard: &api.Guard{Path: path, Seen: seen, Unchanged: true}}})
}

// NameVersion keeps a version until the name is released. Version 0 is the one that this transaction makes.
func (t *Tx) NameVersion(name string, version uint64) *Tx {
	return t.NameDirectory(name, "", version)
}

// NameDirectory is NameVersion for one directory. It needs rights only there, and keeps nothing else.
// With version 0, a transaction that goes on to move or remove the directory fails with ErrInvalid.
func (t *Tx) NameDirectory(name, path string, version uint64) *Tx {
	op := &api.NameVersion{Name: name, Version: version, Path: path}
	return t.Add(&api.Op{Op: &api.Op_NameVersion{NameVersion: op}})
}

// ReleaseVersion gives up a name.
func (t *Tx) ReleaseVersion(name string) *Tx {
	return t.Add(&api.Op{Op: &api.Op_ReleaseVersion{ReleaseVersion: &api.ReleaseVersion{Name: name}}})
}

// RestoreTrash puts an item of the trash at a path, or where it was if that is empty.
func (t *Tx) RestoreTrash(id, to string) *Tx {
	return t.Add(&api.Op{Op: &api.Op_RestoreTrash{RestoreTrash: &api.RestoreTrash{Id: id, To: to}}})
}

// EmptyTrash discards one item of the trash for good.
func (t *Tx) EmptyTrash(id string) *Tx {
	return t.Add(&api.Op{Op: &api.Op_EmptyTrash{EmptyTrash: &api.EmptyTrash{Id: id}}})
}

// Patch changes parts of a file. See api.Patch.
func (t *Tx) Patch(patch *api.Patch) *Tx {
	return t.Add(&api.Op{Op: &api.Op_Patch{Patch: patch}})
}

// Range returns the edit content that names all of a chunk which was uploaded under the write lease.
func (wl *WriteLease) Range(chunk *Chunk) *api.ChunkRange {
	return &api.ChunkRange{WriteLease: wl.lease.ID, Chunk: chunk}
}

// CommitPatch is Commit, and also tells what the transaction's last Patch did.
// To set or finish a mark counts as a Patch without edits.
func (t *Tx) CommitPatch(ctx context.Context) (uint64, *api.Patched, error) {
	if t.mark == nil {
		outcome, err := t.send(ctx)
		return outcome.GetVersion(), outcome.GetPatched(), err
	}
	var outcome *api.Outcome
	err := t.mark.commit(ctx, t.ops, func(ops []*api.Op) (_ *api.Ref, err error) {
		outcome, err = t.mark.sendOnce(ctx, t.ops, ops)
		if err != nil {
			return nil, err
		}
		return &api.Ref{Id: outcome.GetEntry().GetId(), Path: outcome.GetPath(), Version: outcome.GetVersion()}, nil
	})
	if err != nil && t.mark.doubt.isRepeatedBy(t.mark, t.ops) {
		err = t.mark.stillUnknown(err) // It may have failed before it could ask about the earlier attempt.
	}
	return outcome.GetVersion(), outcome.GetPatched(), err
}

// send commits a transaction that has no mark.
func (t *Tx) send(ctx context.Context) (*api.Outcome, error) {
	if t.ticket.InDoubt() && t.sent != len(t.ops) {
		return nil, api.Errorf(ErrUnknown, "", "the transaction has grown since a commit that may have been applied")
	}
	t.sent = len(t.ops)
	outcome, err := t.client.conn.Do(ctx, conn.Request{Ops: t.ops, Ticket: &t.ticket, InSequence: true, UnderSameLocks: true})
	if t.ticket.InDoubt() && !errors.Is(err, ErrUnknown) { // The repeat was not sent.
		return nil, api.Errorf(ErrUnknown, "", "an earlier commit of the transaction may have been applied; now: %v", err)
	}
	return outcome, err
}
