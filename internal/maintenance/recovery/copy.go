package recovery

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// maxFindings bounds what is said of an incomplete copy.
const maxFindings = 100

// CheckCopy refuses cfg.Store as the new place of a running tree, unless it has the version at root's head, and
// belongs to no backup and no other register. It returns the parts whose check ran out of time.
// The place need not have the commits in cfg.Disks. If it passes, they are stored there. Otherwise nothing is changed.
//
// The store may hide what has just been copied, so something is missing only if it still is after cfg.Settle.
func CheckCopy(ctx context.Context, cfg Config, root commitlog.Root) (unchecked []string, err error) {
	cfg = cfg.withDefaults()
	if err := backup.WantNoBackups(ctx, cfg.Store); err != nil {
		return nil, err
	}
	if err := wantOneRegister(ctx, bucketLog{cfg.Store, root.Tree}, root.Epoch); err != nil {
		return nil, err
	}
	if root.Head.Number == 1 { // Version 1 has no objects.
		return nil, nil
	}
	carried, err := salvage(root.Tree, 0, cfg.Disks)
	if err != nil {
		return nil, err
	}
	log := bucketLog{cfg.Store, root.Tree}
	cfg.Store = overlay{log.store, log.tree, carried}
	unchecked, err = awaitCopy(ctx, cfg, root)
	if err != nil {
		return nil, err
	}
	_, err = log.withSalvaged(ctx, cfg, carried)
	return unchecked, err
}

// awaitCopy checks the new place until it is complete, or cfg.Settle has passed.
func awaitCopy(ctx context.Context, cfg Config, root commitlog.Root) (unchecked []string, err error) {
	for start := time.Now(); ; {
		settled := time.Since(start) >= cfg.Settle
		var findings []*api.Damage
		unchecked, err = checkCopyOnce(ctx, cfg, root, func(d *api.Damage) {
			if !d.GetSpared() && len(findings) < maxFindings {
				findings = append(findings, d)
			}
		})
		incomplete := errors.Is(err, api.Code_NOT_FOUND) || err == nil && len(findings) > 0
		if incomplete && !settled && retry.Sleep(ctx, min(cfg.Settle, time.Second)) {
			continue
		}
		for _, d := range findings {
			cfg.Damage(d)
		}
		if err == nil && len(findings) > 0 && !cfg.AcceptLoss {
			return nil, fmt.Errorf("%w in the new place", ErrLoss)
		}
		return unchecked, err
	}
}

func checkCopyOnce(ctx context.Context, cfg Config, root commitlog.Root, found func(*api.Damage)) ([]string, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	log := bucketLog{cfg.Store, root.Tree}
	loader := log.loader(ctx)
	state, err := loader.StateAt(ctx, nil, root.Head)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if errors.Is(err, objstore.ErrUnanswered) {
		return nil, err
	}
	if err != nil {
		return nil, api.Errorf(api.Code_NOT_FOUND, "", "the new place does not have version %d of tree %s: %s", root.Head.Number, root.Tree, api.AsError(err).GetDetail())
	}
	loader.BlockStore.Guide(state.Number, state.Catalog, state.CatalogSince)
	if err := wantNoOtherRestore(ctx, log, loader.Catalog(ctx, state)); err != nil {
		return nil, err
	}
	return cfg.check(ctx, loader, state, found)
}

func errTwin(evidence string) error {
	return api.Errorf(api.Code_EXISTS, "", "another cluster of this tree, such as a restored backup, has used the new place (%s), "+
		"and each would collect the other's objects: choose an empty place", evidence)
}

// wantOneRegister refuses epochs that the register cannot have given out, which is now at newest. It uses each number once.
// An earlier register may have used one twice, by starting on old disks. So may a twin, but the marker of that era stops it.
func wantOneRegister(ctx context.Context, log bucketLog, newest commitlog.Epoch) error {
	epochs, _, err := log.listEpochs(ctx)
	if err != nil {
		return err
	}
	nonces := map[uint32]uint64{newest.Number: newest.Nonce}
	for e := range epochs {
		nonce, met := nonces[e.Number]
		recovery := e.StartsEra() // Each try at a recovery makes one.
		twice := met && nonce != e.Nonce && !recovery
		if twice && e.Era() < newest.Era() {
			stopped, err := log.readsMarker(ctx, log.tree.StopMarker(e.Era()))
			if err != nil {
				return err
			}
			twice = !stopped
		}
		if e.Number > newest.Number || twice {
			return errTwin(fmt.Sprint("epoch ", e.Number))
		}
		nonces[e.Number] = e.Nonce
	}
	return nil
}

// wantNoOtherRestore refuses the marker of any restore but the one that the tree itself came from.
func wantNoOtherRestore(ctx context.Context, log bucketLog, b catalog.Catalog) error {
	from, err := catalog.Settings.Get(b, catalog.RestoredFromKey)
	if err != nil {
		return err
	}
	for object, err := range log.store.List(ctx, backup.RestoredPrefix(log.tree), "") {
		if err != nil {
			return err
		}
		if object.Key != backup.RestoredMarker(log.tree, from.Value.GetValue()) {
			return errTwin(object.Key)
		}
	}
	return nil
}
