package server

// A checkpoint may have placeholders for writes that a replay has skipped: see engine/commitlog/skipped.go. Once the
// block that those needed is back, a discard of their directory brings them back, and so gives up nothing.
// The committer's server makes such discards by itself.

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/trash"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

const (
	// refillEvery is the least time between two rounds of the directories that wait.
	refillEvery = 10 * time.Second
	// replayStall is how long the replay of a kept version first waits for a block.
	replayStall = 5 * time.Second
	// keptTailFor is how long the commits of a kept version stay in memory.
	keptTailFor = 10 * time.Minute
)

// keptTails remembers the commits of the kept version that was needed last. There may be thousands.
type keptTails struct{ last atomic.Pointer[keptTail] }

type keptTail struct {
	*commitlog.KeptTail
	version uint64
}

func (k *keptTails) get(ctx context.Context, log commitlog.Log, s *commitlog.State, version uint64) (*commitlog.KeptTail, error) {
	if last := k.last.Load(); last != nil && last.version == version {
		return last.KeptTail, nil
	}
	tail, err := log.KeptTail(ctx, s, version)
	if err != nil {
		return nil, err
	}
	last := &keptTail{tail, version}
	k.last.Store(last)
	time.AfterFunc(keptTailFor, func() { k.last.Store(nil) })
	return tail, nil
}

// recaller looks up what placeholders stand for, on behalf of one piece of work.
type recaller struct {
	*core
	ctx    context.Context
	source block.Source
	// confirm, if it is set, must agree that the blocks which a replay has not waited for are lost.
	confirm func(missing []block.Ref) error

	replayed map[uint64]*commitlog.State
	names    []catalog.Change // What has been recalled is safe from collection while these rows stand.
}

func (t *core) recaller(ctx context.Context, source block.Source) *recaller {
	return &recaller{core: t, ctx: ctx, source: source, replayed: map[uint64]*commitlog.State{}}
}

// recall is a namespace.Recall. It fails with p itself if that can never be recalled.
func (r *recaller) recall(p *btree.Placeholder) (*namespace.Entry, error) {
	s, err := r.replay(p)
	if err != nil {
		return nil, err
	}
	top, path := s.Root, p.Path
	if id, rest, _ := strings.Cut(path, "/"); id != "" {
		item, err := trash.NewReader(r.source).Get(s.Trash, trash.IDOf(id))
		if err != nil || item.Entry == nil || item.Entry.Unknown() != nil {
			return nil, errors.Join(err, p)
		}
		top, path = item.Entry, "/"+rest
	}
	found, err := namespace.NewReader(r.source).Lookup(top, path)
	return found.Entry, err
}

func (r *recaller) replay(p *btree.Placeholder) (*commitlog.State, error) {
	if p.Path == "" {
		return nil, p
	}
	if s := r.replayed[p.Version]; s != nil {
		return s, nil
	}
	now := r.replica.Current()
	name, err := catalog.Names.Get(r.log.Catalog(r.ctx, now), commitlog.SkippedName(p.Version))
	if err != nil {
		return nil, err
	}
	if name.Value.GetVersion() != p.Version || name.Value.GetPath() != "" {
		return nil, p
	}
	tail, err := r.keptTails.get(r.ctx, r.log, now, p.Version)
	if err != nil {
		return nil, err
	}
	s, err := r.replayTail(tail)
	if err != nil {
		return nil, err
	}
	if r.confirm != nil {
		if err := r.confirm(s.Missing); err != nil {
			return nil, err
		}
	}
	r.replayed[p.Version] = s
	r.names = append(r.names, catalog.Names.AsIs(name.Key, name))
	return s, nil
}

// replayTail begins again when it stalls, since a replay passes over only a pack that was missed long before it asks.
func (r *recaller) replayTail(tail *commitlog.KeptTail) (*commitlog.State, error) {
	for stall := replayStall; ; stall *= 2 {
		ctx, cancel := retry.WhileProgressing(r.ctx, stall)
		s, err := r.log.Replay(ctx, tail)
		stalled := ctx.Err() != nil
		cancel()
		if err == nil || !stalled || r.ctx.Err() != nil {
			return s, err
		}
	}
}

// knownItem returns an item of the trash with its entry, even if a placeholder stands for all of that.
func (r *recaller) knownItem(item trash.Item) (trash.Item, error) {
	if item.Entry == nil || item.Entry.Unknown() == nil {
		return item, nil
	}
	_, err := namespace.NewReader(r.source).Root(item.Entry.Children)
	if p := btree.AsPlaceholder(err); p != nil {
		item.Entry, err = r.recall(p)
	}
	return item, err
}

// skippedName returns a name that keeps a version for placeholders, or "".
func skippedName(b catalog.Catalog) (string, error) {
	for name, err := range catalog.Names.Scan(b, commitlog.SkippedPrefix) {
		if err != nil || !strings.HasPrefix(name.Key, commitlog.SkippedPrefix) {
			return "", err
		}
		if name.Key == commitlog.SkippedName(name.Value.GetVersion()) {
			return name.Key, nil
		}
	}
	return "", nil
}

// keepRefilling fills in the directories that wait, until ctx ends. It rests for as long as it has worked.
func (s *Server) keepRefilling(ctx context.Context, t *core) {
	whole := map[namespace.ID]bool{}
	for pause := refillEvery; retry.Sleep(ctx, pause); {
		began := time.Now()
		if t.committer.Accepting() && t.replica.Current() != nil {
			whole = s.refillAll(ctx, t, whole)
		}
		pause = max(refillEvery, time.Since(began))
	}
}

// refillAll makes one round, which passes over the directories that the last one found whole. It returns those that are now.
// A row stays until the versions are released, since a restore may bring its placeholders back.
func (s *Server) refillAll(ctx context.Context, t *core, wereWhole map[namespace.ID]bool) map[namespace.ID]bool {
	whole := map[namespace.ID]bool{}
	ctx, cancel := context.WithTimeout(ctx, externalLease*time.Second)
	defer cancel()
	rows := t.log.Catalog(ctx, t.replica.Current())
	name, err := skippedName(rows)
	released := name == "" && err == nil
	r := t.recaller(ctx, t.log.BlockStore.Impatient(ctx, t.log.BlockStore.Scan(ctx, readTimeout)))
	for row, err := range catalog.Waiting.Scan(rows, "") {
		if err != nil {
			break
		}
		if released {
			_, err = t.commit(ctx, commit.Discarder, &commit.Amendment{Change: commit.RowsOf(catalog.Waiting.Delete(row.Key))})
		} else {
			err = t.refill(ctx, r, row.Value, wereWhole, whole)
		}
		if err != nil && !block.Unreadable(err) && !namespace.Absent(err) {
			s.cfg.Logger.Warn("skipped writes cannot be brought back yet", "directory", row.Value.GetPath(), "error", err)
		}
	}
	return whole
}

// refill replaces the placeholders of a directory, if that gives up nothing, and then adds it to whole.
func (t *core) refill(ctx context.Context, r *recaller, ref *api.Ref, wereWhole, whole map[namespace.ID]bool) (err error) {
	const tries = 10 // A change anywhere beneath the directory refuses one.
	for range tries {
		err = t.refillOnce(ctx, r, ref, wereWhole, whole)
		if !errors.Is(err, api.Code_CONFLICT) {
			break
		}
	}
	return err
}

func (t *core) refillOnce(ctx context.Context, r *recaller, ref *api.Ref, wereWhole, whole map[namespace.ID]bool) error {
	v := &t.replica.Current().Version
	path, err := t.replica.Locate(ctx, v, ref)
	if errors.Is(err, api.Code_STALE) {
		path = ref.GetPath() // It may have been restored there, with another id.
	} else if err != nil {
		return err
	}
	reader := namespace.NewReader(r.source)
	dir, err := reader.Identify(v.Root, path)
	if err != nil || !dir.IsDir() {
		return err
	}
	if wereWhole[dir.Seed] {
		whole[dir.Seed] = true
		return nil
	}
	salvaged, err := reader.Salvage(dir.Entry, r.recall)
	if err != nil || len(salvaged.Losses) > 0 || salvaged.Totals() != dir.Totals() {
		return err
	}
	if salvaged.Recalled > 0 {
		_, err = t.replaceDirectory(ctx, v, path, salvaged.Entry, r.names)
	}
	whole[dir.Seed] = err == nil
	return err
}
