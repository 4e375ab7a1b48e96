package recovery

import (
	"context"
	"errors"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/engine/stopmarker"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// Admits reports whether a root that an earlier recovery made can stand in for the one that Root would make now.
// The bucket may have gained or lost objects since, and a commit's number does not say which commit it is.
func (p *Plan) Admits(ctx context.Context, store objstore.Store, root commitlog.Root) (bool, error) {
	if p.Growing || root.Tree != p.Tree || root.Head.Number <= p.Head.Number {
		return false, nil
	}
	store = patient(store)
	voided, err := stopmarker.Exists(ctx, store, p.Tree.StopMarker(root.Epoch.Era()))
	if voided || err != nil {
		return false, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	log := bucketLog{store, p.Tree}.loader(ctx)
	c, err := log.Commit(ctx, root.Head)
	if errors.Is(err, block.ErrMissing) || errors.Is(err, api.Code_CORRUPT) {
		return false, nil
	}
	if err != nil || c.Parent != p.Head {
		return false, err
	}
	if !p.rebuilds {
		return true, nil
	}
	state, err := loadPastDamage(ctx, log, root.Head)
	if err != nil {
		return false, err
	}
	err = readRoot(ctx, log, state.Root)
	if errors.Is(err, objstore.ErrUnanswered) {
		return false, err
	}
	return !block.Unreadable(err), ctx.Err()
}
