//go:build linux

package workspace

// This file publishes by way of a draft: see api.Copy. Nothing in the directory may change meanwhile, so the draft is
// made in a second stage, in the directory above. The task names itself there too, so that the collector finds that stage.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
)

func (t *task) draftPath() string { return t.stagePath() + "/draft" }

// swap is refused while others are writing in the directory.
func (p *publication) swap(ctx context.Context, r *rebase) (uint64, error) {
	version, err := p.swapFrom(ctx, r, path.Dir(r.now.GetPath()))
	if errors.Is(err, api.Code_DENIED) { // A token may be able to replace the directory, and not to write beside it.
		version, err = p.swapFrom(ctx, r, r.now.GetPath())
	}
	if errors.Is(err, api.Code_DENIED) {
		const advice = "so many changes replace the directory: publish with a token that may, or beneath it"
		return 0, fmt.Errorf("%w\n%s", err, advice)
	}
	return version, err
}

// swapFrom has the draft in the stage of some directory. If that is the task's own, and not the root, all ids change.
func (p *publication) swapFrom(ctx context.Context, r *rebase, where string) (uint64, error) {
	dir := r.now.GetPath()
	base, err := p.makeDraft(ctx, r, where)
	if err != nil {
		return 0, overtaken(err)
	}
	removals := r.postponeRemovals()
	changes, err := r.script(base, true)
	if err != nil {
		return 0, err
	}
	complete, err := p.applyToDraft(ctx, base, changes.ops)
	if err != nil {
		return 0, overtaken(err)
	}

	now, err := p.locate(ctx)
	if err != nil {
		return 0, err
	}
	if err := p.checkUntouched(ctx, r, now); err != nil {
		return 0, overtaken(err)
	}
	p.SwappedAt = []byte(dir)
	if err := p.save(); err != nil {
		return 0, err
	}
	draft := base.GetPath()
	replace := clone(nil, draft, dir, true)
	replace.GetCopy().Seen = now.GetVersion()
	if where == path.Dir(dir) {
		replace.GetCopy().Draft = api.Copy_SWAP
	}
	ops := []*api.Op{guard(nil, draft, complete, true), replace}
	if where != dir {
		ops = append(ops, removeAll(nil, draft, 0), erase(nil, path.Dir(draft)), p.step(nil, where, api.Task_ABANDON))
	}
	ops = append(ops, removals...)
	return p.commit(ctx, append(ops, p.step(nil, dir, api.Task_BEGIN), p.step(nil, dir, api.Task_PUBLISH))...)
}

// postponeRemovals returns the operations that remove names after the swap, so that the trash has those by their own
// paths and not by the draft's. It returns all or none, since a restore must not bring back a part of a removal.
func (r *rebase) postponeRemovals() []*api.Op {
	const swapOps = 7 // The write has so many others.
	var removals batch
	postponed := map[string]bool{}
	for dir := range r.top.all {
		before := len(postponed)
		for _, n := range dir.children {
			if n.isWhiteout() && r.removed[n.slot] {
				postponed[n.slot] = true
				removals.add(removeAll(nil, api.Beneath(r.now.GetPath(), n.path), 0))
			}
		}
		if len(postponed) == before {
			continue
		}
		if shared := r.has[dir.origin].GetMtimeNs() != dir.source.GetMtimeNs(); !shared || dir == r.top { // See fill.
			removals.add(update(nil, api.Beneath(r.now.GetPath(), dir.path), &api.Metadata{MtimeNs: &dir.mtime}))
		}
	}
	if !removals.within(r.maxOps-swapOps, 1) {
		return nil
	}
	r.postponed = postponed
	return removals.ops
}

func (p *publication) makeDraft(ctx context.Context, r *rebase, where string) (*api.Ref, error) {
	if err := p.dropDraft(ctx); err != nil {
		return nil, err
	}
	dir := r.now.GetPath()
	ops := []*api.Op{guard(r.now, "/", r.now.GetVersion(), true), guard(r.now, p.stagePath(), p.stagedAt, true)}
	if where != dir {
		above, _, err := findDirectory(ctx, p.conn, nil, where)
		if err != nil {
			return nil, err
		}
		if err := p.mayStage(ctx, above); err != nil {
			return nil, err
		}
		p.Drafted = &place{above.GetId(), []byte(where), above.GetVersion()}
		_ = p.save() // Otherwise a draft that is left is the collector's.
		ops = append(ops, p.makeStage(nil, where)...)
	}
	draft := clone(nil, dir, api.Beneath(where, p.draftPath()), false)
	if where == path.Dir(dir) {
		draft.GetCopy().Draft = api.Copy_MAKE
	}
	made, err := p.conn.Describe(ctx, append(ops, draft)...)
	return &api.Ref{Id: made.GetEntry().GetId(), Path: made.GetPath(), Version: made.GetVersion()}, err
}

// dropDraft takes what an earlier attempt may have left out of the directory above.
func (t *task) dropDraft(ctx context.Context) error {
	if t.Drafted == nil {
		return nil
	}
	err := t.withdraw(ctx, t.Drafted.ref(nil), 0)
	if err != nil && !errors.Is(err, api.Code_STALE) && !errors.Is(err, api.Code_DENIED) {
		return err
	}
	t.Drafted = nil
	return nil
}

// applyToDraft returns the version of its last write. Each is guarded by the one before, so that
// an rm -r which passes through the draft cannot take files from the directory that it is to become.
func (p *publication) applyToDraft(ctx context.Context, draft *api.Ref, ops []*api.Op) (uint64, error) {
	version := draft.GetVersion()
	for len(ops) > 0 {
		var write batch
		write.add(guard(nil, draft.GetPath(), version, true))
		for len(ops) > 0 && (len(write.ops) == 1 || write.within(p.maxOps, 2)) {
			write.add(ops[0])
			ops = ops[1:]
		}
		outcome, err := p.conn.Apply(ctx, write.ops...)
		if err != nil {
			return 0, err
		}
		version = outcome.GetVersion()
	}
	return version, nil
}

// checkUntouched fails as CONFLICT if anything but the stage has changed since a rebase looked.
func (p *publication) checkUntouched(ctx context.Context, r *rebase, now *api.Ref) error {
	const text = "it changed while a task with too many changes for one write was being published"
	dir := now.GetPath()
	found, err := p.lookUp(ctx, now, []string{"/"})
	if err != nil {
		return err
	}
	before, after := r.has["/"], found["/"]
	if dir != r.now.GetPath() || before.GetMode() != after.GetMode() ||
		!proto.Equal(before.GetQuota(), after.GetQuota()) ||
		!maps.EqualFunc(before.GetAttrs(), after.GetAttrs(), bytes.Equal) {
		return api.Errorf(api.Code_CONFLICT, dir, text)
	}
	for d, err := range p.Client.Diff(ctx, p.Client.At(r.now.GetVersion()), p.Client.At(now.GetVersion()), dir) {
		if err != nil {
			return err
		}
		if d.GetPath() != dir && !api.Within(d.GetPath(), api.Beneath(dir, p.stagePath())) {
			return api.Errorf(api.Code_CONFLICT, d.GetPath(), text)
		}
	}
	return nil
}
