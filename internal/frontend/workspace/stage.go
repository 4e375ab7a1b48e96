//go:build linux

package workspace

import (
	"context"
	"errors"
	"fmt"
	"path"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
)

const parallelWrites = 8

// errDisturbed says that another client has removed or changed the stage.
var errDisturbed = api.Errorf(api.Code_CONFLICT, "", "another client has disturbed what the task had staged")

func (t *task) stagePath() string { return "/" + api.StageName(t.Name) }

// makeStage returns the write that makes a stage in a directory. That names the task there too, even if the collector
// has just taken it for dead, since a stage is found only by that name.
func (t *task) makeStage(base *api.Ref, dir string) []*api.Op {
	begin := t.step(base, dir, api.Task_BEGIN)
	begin.GetTask().Lease = t.lease.ID()
	mkdir := &api.Mkdir{Path: api.Beneath(dir, t.stagePath()), Metadata: &api.Metadata{Mode: new(uint32(0o700))}}
	return []*api.Op{begin, {Base: base, Op: &api.Op_Mkdir{Mkdir: mkdir}}}
}

// sender commits operations in as many writes as it takes. With one at a time, they are applied in order.
type sender struct {
	*task
	ctx   context.Context
	group *errgroup.Group
	batch
}

func (t *task) newSender(ctx context.Context, parallel int) *sender {
	s := &sender{task: t}
	s.group, s.ctx = errgroup.WithContext(ctx)
	s.group.SetLimit(parallel)
	return s
}

// send keeps the operations of one call in one write.
func (s *sender) send(ops ...*api.Op) {
	s.add(ops...)
	if !s.within(s.maxOps, 4) {
		s.flush()
	}
}

func (s *sender) flush() {
	ops := s.ops
	s.batch = batch{}
	if len(ops) > 0 {
		s.group.Go(func() error {
			_, err := s.conn.Apply(s.ctx, ops...)
			return err
		})
	}
}

func (s *sender) wait() error {
	s.flush()
	return s.group.Wait()
}

func (t *task) sendAll(ctx context.Context, parallel int, ops []*api.Op) error {
	s := t.newSender(ctx, parallel)
	for _, op := range ops {
		s.send(op)
	}
	return s.wait()
}

// mayStage refuses a token that could make a stage, but neither publish it nor take it away.
func (t *task) mayStage(ctx context.Context, dir *api.Ref) error {
	request := &api.Stat{Base: dir, Paths: []string{t.stagePath()}, Allowances: true, AsIs: true}
	stats, err := t.conn.Stat(ctx, request)
	if err != nil {
		return err
	}
	if allowance := stats.GetFound()[0].GetAllowance(); allowance != nil && !allowance.GetDelete() {
		return api.Errorf(api.Code_DENIED, dir.GetPath(), "a task this large needs the right to delete there")
	}
	return nil
}

// stage makes all new entries in a hidden directory, from which one move brings a new directory with all that is in it.
// It returns a version in which the stage is complete.
func (t *task) stage(ctx context.Context, top *node) (uint64, error) {
	base := t.root()
	if err := t.mayStage(ctx, base); err != nil {
		return 0, err
	}
	top.staged = t.stagePath()
	if _, err := t.conn.Apply(ctx, t.makeStage(base, "/")...); err != nil {
		return 0, err
	}
	var first []*api.Op
	var files []*node
	var last []*api.Op
	for dir := range top.all {
		for _, n := range dir.children {
			switch {
			case !n.isNew():
				continue
			case dir.isNew():
				n.staged = api.Join(dir.staged, path.Base(n.path))
			default:
				n.staged = fmt.Sprintf("%s/%d", top.staged, len(first)+len(files))
			}
			if !n.isDir() {
				files = append(files, n)
				continue
			}
			ops, _ := t.create(n, base, n.staged, false) // It reads nothing for a directory.
			first = append(first, ops...)
			last = append(last, update(base, n.staged, &api.Metadata{MtimeNs: &n.mtime}))
		}
	}
	if err := t.sendAll(ctx, 1, first); err != nil {
		return 0, err
	}

	s := t.newSender(ctx, parallelWrites)
	for _, n := range files {
		ops, err := t.create(n, base, n.staged, false)
		if err != nil || s.ctx.Err() != nil {
			return 0, errors.Join(err, s.wait(), ctx.Err())
		}
		together := min(len(ops), 2) // The further patches of a huge file may not fit in the same write.
		s.send(ops[:together]...)
		last = append(last, ops[together:]...)
	}
	if err := s.wait(); err != nil {
		return 0, err
	}
	if err := t.sendAll(ctx, parallelWrites, last); err != nil {
		return 0, err
	}

	ref, stage, err := findDirectory(ctx, t.conn, base, top.staged)
	if err != nil {
		return 0, err
	}
	entries := uint64(len(files) + len(first))
	for _, n := range files {
		entries += n.source.GetFiles() + n.source.GetDirectories() // A clone may be of a directory.
	}
	if stage.GetFiles()+stage.GetDirectories() != entries {
		return 0, errDisturbed
	}
	return ref.GetVersion(), nil
}
