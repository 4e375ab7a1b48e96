package server

import (
	"context"
	"errors"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/claims"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/maintenance/fsck"
)

// maxListedLosses keeps the answer to a discard within one message.
const maxListedLosses = 1000

// Discard implements api.AdminServer.
func (s *Server) Discard(ctx context.Context, req *api.DiscardRequest) (*api.Discarded, error) {
	t, err := s.ready()
	if err != nil {
		return nil, err
	}
	path := req.GetPath()
	if err := api.CheckPath(path); err != nil {
		return nil, err
	}
	v, err := t.resolve(ctx, nil, "/")
	if err != nil {
		return nil, err
	}
	stored := fsck.Source(ctx, s.checkConfig(ctx, t), req.GetTimeoutMs())
	r := t.recaller(ctx, t.rescuer(ctx, stored))
	r.confirm = func(missing []block.Ref) error { return wantLost(stored, missing) }
	salvaged, report, err := t.salvage(ctx, stored, r, v, path)
	if err != nil {
		return nil, err
	}
	if v.Damage != nil && report.GetBlocks() > 0 {
		// What v lacks was found by a replay some seconds ago, before any wait for the store. A block may have come back since.
		mended, err := t.log.Mend(ctx, t.replica.Current())
		if err != nil {
			return nil, err
		}
		v = &mended.Version
		salvaged, report, err = t.salvage(ctx, stored, r, v, path)
		if err != nil {
			return nil, err
		}
	}
	if report.GetBlocks() == 0 && report.GetRescued() == 0 || req.GetDryRun() {
		return report, nil
	}
	if err := t.checkNotWritten(ctx, stored, v, path); err != nil {
		return nil, err
	}
	ctx, cancel := s.whileThereIsRoom(ctx)
	defer cancel()
	report.Version, err = t.replaceDirectory(ctx, v, path, salvaged, r.names)
	if err != nil && ctx.Err() != nil {
		return nil, api.Errorf(api.Code_UNKNOWN, path, "%v", context.Cause(ctx))
	}
	if err != nil {
		return nil, err
	}
	return report, nil
}

// whileThereIsRoom returns a context that ends if the bucket is full, and the work has had time to use what room is left.
func (s *Server) whileThereIsRoom(ctx context.Context) (context.Context, context.CancelFunc) {
	const enough = 20 * time.Second
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for retry.Sleep(ctx, enough) {
			if s.full.Load() {
				cancel(errors.New("the bucket is full, and has no room even for a discard"))
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// checkNotWritten fails as BUSY if a file beneath a directory is being written, unless that file is lost.
// The committer cannot check this, since it would need the lost blocks.
func (t *core) checkNotWritten(ctx context.Context, stored block.Source, v *commitlog.Version, path string) error {
	rows, reader := t.log.Catalog(ctx, t.replica.Current()), namespace.NewReader(t.rescuer(ctx, stored))
	for open, err := range claims.Writers(rows, reader, v.Root, path) {
		if err == nil {
			return api.Errorf(api.Code_BUSY, path, "%s is being written", open.Path)
		}
		if !block.Unreadable(err) {
			return err
		}
	}
	return nil
}

// salvage returns the directory at path in v without what is lost, and says what that is.
func (t *core) salvage(
	ctx context.Context, stored block.Source, r *recaller, v *commitlog.Version, path string,
) (*namespace.Entry, *api.Discarded, error) {
	dir, err := t.streamingReader(ctx).Lookup(v.Root, path)
	if err != nil {
		return nil, nil, err
	}
	if !dir.IsDir() {
		return nil, nil, api.Errorf(api.Code_NOT_DIRECTORY, path, "a damaged file is removed like any other")
	}
	if err := wantLost(stored, v.Missing); err != nil {
		return nil, nil, err
	}
	source := t.rescuer(ctx, stored)
	salvaged, err := namespace.NewReader(source).Salvage(dir.Entry, r.recall)
	if err != nil {
		return nil, nil, t.replica.Explain(ctx, v.Number, err)
	}
	losses := salvaged.Losses
	report := &api.Discarded{
		Blocks: uint64(len(losses)), Bytes: dir.Size - salvaged.Size, Files: dir.Files - salvaged.Files, Directories: dir.Dirs - salvaged.Dirs,
		Rescued: source.count + uint64(salvaged.Recalled),
	}
	for _, loss := range losses[:min(len(losses), maxListedLosses)] {
		lost := "what was written to a damaged or missing block, or taken from one, since the last checkpoint"
		if loss.Placeholder != nil {
			lost = "the writes that are kept by the version " + commitlog.SkippedName(loss.Placeholder.Version)
		} else if loss.Ref != nil {
			lost = loss.Ref.String()
		}
		report.Losses = append(report.Losses, &api.Loss{Block: lost, From: loss.From, Before: loss.Before})
	}
	return salvaged.Entry, report, nil
}

// wantLost gives the store its chance to show the blocks that a replay has not waited for.
func wantLost(stored block.Source, missing []block.Ref) error {
	for _, ref := range missing {
		_, err := block.Bytes(stored, &ref)
		if err == nil {
			return api.Errorf(api.Code_CONFLICT, "", "pack %s is back, and the writes that needed it are being replayed: look again in a minute", ref.Pack)
		}
		if !ref.Blamed(err) {
			return err
		}
	}
	return nil
}

// rescuer reads blocks from the store, as a check does. One that the store has lost it takes from any server that still has it.
type rescuer struct {
	block.Source
	elsewhere func(*block.Ref) (string, bool)
	last      *block.Ref // This is the block that was rescued last.
	count     uint64
}

func (t *core) rescuer(ctx context.Context, stored block.Source) *rescuer {
	return &rescuer{
		Source:    stored,
		elsewhere: func(ref *block.Ref) (string, bool) { return t.log.BlockStore.Rescue(ctx, ref) },
	}
}

func (r *rescuer) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	value, err := r.Source.Load(ref, decode)
	if !ref.Blamed(err) {
		return value, err
	}
	data, ok := r.elsewhere(ref)
	if !ok {
		return nil, err
	}
	r.last = ref
	r.count++
	return ref.Parse(data, decode)
}

// Rescued implements btree.Rescuer.
func (r *rescuer) Rescued(ref *block.Ref) bool { return ref == r.last }

// replaceDirectory puts dir, which was made from the one at path in version v, in its place.
// It is refused if that has changed since, or if one of some rows is not as expected.
func (t *core) replaceDirectory(ctx context.Context, v *commitlog.Version, path string, dir *namespace.Entry, expect []catalog.Change) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, externalLease*time.Second)
	defer cancel()
	external := &commit.ExternalSubtree{Version: v.Number, Base: v.Base}
	if err := t.checkpointExternal(ctx, commit.Discarder, dir, external); err != nil {
		return 0, err
	}
	replace := &api.Copy{From: path, To: path, At: &api.At{Which: &api.At_Number{Number: v.Number}}, Replace: true, Seen: v.Number}
	replace.Force = true // No writer was there in version v, and a new one would have changed it.
	req := &commit.Request{Who: commit.Discarder, Externals: []*commit.ExternalSubtree{external}}
	if len(expect) > 0 {
		req.Amendment = &commit.Amendment{Expect: commit.RowsOf(expect...)}
	}
	return t.insist(ctx, req, &api.Op{Op: &api.Op_Copy{Copy: replace}})
}
