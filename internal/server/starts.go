package server

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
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
		start := op.GetPatch().GetSave().GetStart()
		if start == nil {
			continue
		}
		if denial := access.CheckRead(c.session.pass.Token(), start.GetPath()); denial != nil {
			req.Starts = append(req.Starts, &commit.ExternalSubtree{Op: uint32(i), Refusal: denial})
			continue
		}
		ops := []*api.Op{{Op: &api.Op_Copy{Copy: &api.Copy{From: start.GetPath(), At: start.At()}}}}
		source := &commit.Request{Write: &api.Write{Ops: ops}, Who: req.GetWho()}
		if err := c.session.tree.prepareExternals(ctx, source, plan.Of(ops).Steps, c.charge); err != nil {
			return err
		}
		external := source.GetExternals()[0]
		external.Op = uint32(i)
		if err := api.AsError(c.addLastSeen(ctx, op, external)); err.GetCode().Transient() {
			return api.Errorf(api.Code_UNAVAILABLE, "", "%s", err.GetDetail())
		}
		req.Starts = append(req.Starts, external)
	}
	return nil
}

// addLastSeen tells what others did to the file of a save before it was removed. The writer may know of neither
// a move nor a chmod, and its item in the trash must undo neither. Without this, the item is like the start.
func (c *call) addLastSeen(ctx context.Context, op *api.Op, external *commit.ExternalSubtree) error {
	if op.GetBase() == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	t, start := c.session.tree, op.GetPatch().GetSave().GetStart()
	latest, err := t.replica.Latest(ctx)
	if err != nil {
		return err
	}
	ref := &api.Ref{Id: op.GetBase().GetId(), Path: start.GetPath(), Version: start.GetVersion()}
	last, err := t.replica.LastSeen(ctx, &latest.Version, ref)
	if err != nil {
		return err
	}
	if denial := access.CheckRead(c.session.pass.Token(), last.GetPath()); denial != nil {
		return denial
	}
	v, err := t.replica.ResolveFor(ctx, last.At(), last.GetPath())
	if err != nil {
		return err
	}
	file, err := t.reader(ctx).Lookup(v.Root, last.GetPath())
	if err != nil {
		return t.replica.Explain(ctx, v.Number, err)
	}
	external.LastPath = last.GetPath()
	external.LastMetadata = file.Metadata()
	return nil
}
