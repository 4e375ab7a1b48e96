package server

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/plan"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/commit"
)

// submit hands a client's write to the committer. If that needs the starts of its saves, it is sent again with them.
func (c *call) submit(req *commit.Request) {
	c.session.tree.submit(req, func(outcome *api.Outcome) {
		if !outcome.GetNeedsStart() {
			c.answer(outcome)
			return
		}
		c.spawn(func() {
			req := proto.CloneOf(req)
			if err := c.prepareStarts(c.session.ctx, req); err != nil {
				c.answer(&api.Outcome{Error: err})
				return
			}
			c.session.tree.submit(req, c.answer)
		})
	})
}

// prepareStarts adds the starts of req's saves. Each is prepared as the source of a copy from its version would be.
func (c *call) prepareStarts(ctx context.Context, req *commit.Request) *api.Error {
	for i, op := range req.GetWrite().GetOps() {
		if op.GetPatch().GetSave().GetStart() == nil {
			continue
		}
		if err := c.startBeforeCut(ctx, op); err != nil {
			return err
		}
		start := op.GetPatch().GetSave().GetStart()
		if denial := access.CheckRead(c.session.pass.Token(), start.GetPath()); denial != nil {
			req.Starts = append(req.Starts, &commit.ExternalSubtree{Op: uint32(i), Refusal: denial})
			continue
		}
		external, err := c.prepareStart(ctx, req.GetWho(), op)
		if err != nil {
			return err
		}
		external.Op = uint32(i)
		req.Starts = append(req.Starts, external)
	}
	return nil
}

// startBeforeCut has a save start from where its output was last, unless its own start is sure to have that too.
// The writer may have looked at the file after another had emptied it.
func (c *call) startBeforeCut(ctx context.Context, op *api.Op) *api.Error {
	save := op.GetPatch().GetSave()
	if save.GetOutput().GetAt() == nil || op.GetBase() == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	file, err := c.session.tree.entryAt(ctx, save.GetStart())
	if err := api.AsError(err); err.GetCode().Transient() {
		return api.Errorf(api.Code_UNAVAILABLE, "", "%s", err.GetDetail())
	}
	if err != nil || file.EmptiedUnder(save.GetWriter(), namespace.ID(op.GetBase().GetId())) {
		save.Start = save.GetOutput().GetAt()
	}
	return nil
}

// prepareStart also tells what others did to the file of a save before it was removed. The writer may not know of
// a move, a chmod or an append, and its item in the trash must undo none of those.
func (c *call) prepareStart(ctx context.Context, who string, op *api.Op) (*commit.ExternalSubtree, *api.Error) {
	start := op.GetPatch().GetSave().GetStart()
	last, err := c.findLastSeen(ctx, op)
	if err := api.AsError(err); err.GetCode().Transient() {
		return nil, api.Errorf(api.Code_UNAVAILABLE, "", "%s", err.GetDetail())
	}
	if last.isStart {
		start = last.at
	}
	ops := []*api.Op{{Op: &api.Op_Copy{Copy: &api.Copy{From: start.GetPath(), At: start.At()}}}}
	source := &commit.Request{Write: &api.Write{Ops: ops}, Who: who}
	if err := c.session.tree.prepareExternals(ctx, source, plan.Of(ops).Steps, c.charge); err != nil {
		return nil, err
	}
	external := source.GetExternals()[0]
	if external.GetRefusal().GetCode() == api.Code_EXPIRED && op.GetBase() != nil {
		if trashed, err := c.prepareTrashedStart(ctx, who, op); trashed != nil || err != nil {
			return trashed, err
		}
	}
	external.LastPath = last.at.GetPath()
	external.LastMetadata = last.metadata
	return external, nil
}

// lastSeen is the file of a save in the last version that had it. It is zero if that is not known.
type lastSeen struct {
	at       *api.FileAt
	metadata *api.Metadata
	isStart  bool // It takes the place of the start that the writer has named.
}

func (c *call) findLastSeen(ctx context.Context, op *api.Op) (lastSeen, error) {
	if op.GetBase() == nil {
		return lastSeen{}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	t, start := c.session.tree, op.GetPatch().GetSave().GetStart()
	latest, err := t.replica.Latest(ctx)
	if err != nil {
		return lastSeen{}, err
	}
	ref := &api.Ref{Id: op.GetBase().GetId(), Path: start.GetPath(), Version: start.GetVersion()}
	last, err := t.replica.LastSeen(ctx, &latest.Version, ref)
	if err != nil {
		return lastSeen{}, err
	}
	if denial := access.CheckRead(c.session.pass.Token(), last.GetPath()); denial != nil {
		return lastSeen{}, denial
	}
	file, err := t.entryAt(ctx, last)
	if err != nil {
		return lastSeen{}, err
	}
	own, err := t.entryAt(ctx, start)
	if err != nil {
		return lastSeen{at: last, metadata: file.Metadata()}, err
	}
	isStart, err := t.reader(ctx).MayStandFor(file, own, namespace.ID(ref.GetId()), op.GetPatch())
	return lastSeen{last, file.Metadata(), isStart}, err
}

func (t *core) entryAt(ctx context.Context, at *api.FileAt) (*namespace.Entry, error) {
	v, err := t.replica.ResolveFor(ctx, at.At(), at.GetPath())
	if err != nil {
		return nil, err
	}
	found, err := t.reader(ctx).Lookup(v.Root, at.GetPath())
	return found.Entry, t.replica.Explain(ctx, v.Number, err)
}
