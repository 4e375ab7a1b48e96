package gc

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/claims"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

// maxOpenSearched bounds the entries with writers among which dead tasks are looked for. Clones can multiply them.
const maxOpenSearched = 1 << 20

// abandonDeadTasks takes the names of dead tasks (see api.Task) off their directories, and sends their stages to the
// trash. A task that was only cut off loses nothing, since it has its work on its own disk.
func (c *collection) abandonDeadTasks(ctx context.Context) error {
	s, rows := c.state, c.catalog
	reader := namespace.NewReader(c.cfg.Log.BlockStore.Impatient(ctx, rows.Reader.Source))
	top, err := reader.Identify(s.Root, "/")
	if err != nil {
		return err
	}
	var commits errgroup.Group
	commits.SetLimit(64)
	searched := 0
	for dir, err := range reader.OpenBeneath(top, "/") {
		searched++
		if (err != nil && !block.Unreadable(err)) || searched > maxOpenSearched {
			return errors.Join(err, commits.Wait())
		}
		if err != nil || !dir.IsDir() {
			continue
		}
		for w := range dir.Entry.Named() {
			live, err := claims.Liveness(rows)(w.Lease)
			if err != nil {
				return errors.Join(err, commits.Wait())
			}
			if copied := w.Opened != dir.Opened(dir.ID); !w.Resting && (!live || copied) {
				ref := &api.Ref{Id: dir.ID[:], Path: dir.Name, Version: s.Number}
				commits.Go(func() error { return c.abandonTask(ctx, ref, w) })
			}
		}
	}
	return commits.Wait()
}

func (g *Collector) abandonTask(ctx context.Context, dir *api.Ref, w namespace.Writer) error {
	lease := &api.Lease{Version: w.Lease.Number, Nonce: w.Lease.Nonce}
	task := &api.Task{Path: "/", Name: w.Name, Step: api.Task_ABANDON, Lease: lease}
	stage := &api.Remove{Path: "/" + api.StageName(w.Name), Recursive: true, Force: true}
	abandon := &api.Op{Base: dir, Op: &api.Op_Task{Task: task}}
	_, err := g.cfg.Commit(ctx, nil, abandon, &api.Op{Base: dir, Op: &api.Op_Remove{Remove: stage}})
	if errors.Is(err, api.Code_NOT_FOUND) {
		_, err = g.cfg.Commit(ctx, nil, abandon)
	}
	return err
}
