package server

// A checkpoint may have placeholders for writes that a replay has skipped: see engine/commitlog/skipped.go.
// This file looks up what they stand for.

import (
	"cmp"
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
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

const (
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
	if !keepsSkipped(name) {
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

// impatient returns a source that does not wait again for a pack which has long been missing.
func (t *core) impatient(ctx context.Context) block.Source {
	return t.log.BlockStore.Impatient(ctx, t.log.BlockStore.Scan(ctx, readTimeout))
}

// keepsSkipped reports whether a name keeps a version for placeholders.
func keepsSkipped(name catalog.Item[*catalog.Name]) bool {
	return name.Value != nil && name.Key == commitlog.SkippedName(name.Value.GetVersion()) && name.Value.GetPath() == ""
}

// oldestSkipped returns the first version that is kept for placeholders, or 0.
func oldestSkipped(b catalog.Catalog) (oldest uint64, _ error) {
	for name, err := range catalog.Names.Scan(b, api.SkippedPrefix) {
		if err != nil || !strings.HasPrefix(name.Key, api.SkippedPrefix) {
			return oldest, err
		}
		if version := name.Value.GetVersion(); keepsSkipped(name) {
			oldest = min(cmp.Or(oldest, version), version)
		}
	}
	return oldest, nil
}
