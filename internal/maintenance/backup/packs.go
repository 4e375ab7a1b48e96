package backup

import (
	"context"
	"errors"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/counts"
	"github.com/coppicefs/coppice/internal/maintenance/packs"
	"github.com/coppicefs/coppice/internal/storage/objstore"
	"github.com/coppicefs/coppice/internal/storage/stored"
)

// Packs implements fsck.Taker. A backup has every pack of its catalog.
func (t *taking) Packs(ctx context.Context) (some []string, all bool, err error) {
	if err := t.count(ctx); err != nil || t.base == nil {
		return nil, true, err
	}
	added, removed, err := t.changedPacks(ctx)
	if err != nil {
		return nil, false, unlessUnanswered(err)
	}
	var keys []string
	for _, name := range slices.Concat(removed, t.base.head.Flawed) {
		id, _ := block.ParsePackID(name)
		keys = append(keys, t.manifest.Tree.Copies(id)...)
	}
	if err := t.index.remove(ctx, keys); err != nil {
		return nil, false, err
	}
	again := slices.DeleteFunc(slices.Clone(t.base.head.Flawed), func(name string) bool {
		_, gone := slices.BinarySearch(removed, name)
		return gone
	})
	some = slices.Concat(again, added)
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(packs.ReadAhead)
	for i, name := range some {
		g.Go(func() error { return t.checkUnwalked(ctx, name, i < len(again)) })
	}
	return some, false, g.Wait()
}

// changedPacks compares catalog.Packs with the base's, and returns keys of it, in order.
func (t *taking) changedPacks(ctx context.Context) (added, removed []string, err error) {
	both := catalog.Open(t.bothCatalogs(ctx), catalog.Tree{}).Reader
	for differ := both.DiffPrefix(t.base.catalog.Tree, t.catalog.Tree, catalog.Packs.Key("")); ; {
		pair, more, err := differ.Next()
		if !more {
			return added, removed, err
		}
		switch name := strings.TrimPrefix(pair.Key, catalog.Packs.Key("")); {
		case pair.Before.Value == "":
			added = append(added, strings.Clone(name))
		case pair.After.Value == "":
			removed = append(removed, strings.Clone(name))
		}
	}
}

// bothCatalogs yields the blocks of the base's catalog from the base, and the newer ones from the tree.
func (t *taking) bothCatalogs(ctx context.Context) block.Source {
	both := newNodeCache(ctx)
	both.home = func(id block.PackID) (objstore.Store, string) {
		if id.Number <= t.base.checkpoint {
			return t.base.store, t.manifest.Tree.Pack(id)
		}
		return t.from, t.manifest.Tree.Pack(id)
	}
	both.careful = func(ref *block.Ref, decode block.Decoder) (any, error) {
		if ref.Pack.Number <= t.base.checkpoint {
			return t.base.catalog.Reader.Source.Load(ref, decode)
		}
		return t.catalog.Reader.Source.Load(ref, decode)
	}
	return both
}

// tenant is the counted blocks that a pack has in some object.
type tenant struct {
	forward *catalog.Forward
	stripes []*counts.Stripe
}

// checkUnwalked checks a pack that is about to be copied, if it has blocks that the walk has passed over: those that
// compaction has moved there, or all of one that is tried again. The counts have the sums of their hashes.
// If no copy passes, only a full backup can say what is lost.
func (t *taking) checkUnwalked(ctx context.Context, name string, again bool) error {
	row, err := catalog.Packs.Get(t.catalog, name)
	if err != nil {
		return unlessUnanswered(err)
	}
	names := row.Value.GetTenants()
	switch compacted := row.Value.GetOldest() != 0; {
	case compacted && len(names) == 0: // It is from before format 6.
		return errNoBase
	case !compacted && again:
		names = []string{name}
	case !compacted:
		return nil
	}
	id, _ := block.ParsePackID(name)
	keys := t.manifest.Tree.Copies(id)
	if !t.index.head.Counted {
		t.doubt(keys...)
		return nil
	}
	tenants, err := t.tenantsOf(id, names)
	if err != nil || len(tenants) == 0 {
		return err
	}
	var failures []error
	for _, key := range keys {
		object := stored.Object{Keys: []string{key}}
		object.Check = func(data []byte) error { return checkTenants(data, tenants) }
		_, err := stored.Reader{Store: patient(t.from)}.Read(ctx, object)
		switch {
		case err == nil:
			t.relied.Store(key, true)
		case errors.Is(err, api.Code_CORRUPT), errors.Is(err, objstore.ErrUnanswered):
			t.doubt(key)
			failures = append(failures, err)
		default:
			return err
		}
	}
	if len(failures) == len(keys) {
		return unlessUnanswered(errors.Join(failures...))
	}
	return nil
}

func (t *taking) doubt(keys ...string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, key := range keys {
		t.doubted[key] = true
	}
}

// tenantsOf returns those of some packs that have counted blocks in an object.
func (t *taking) tenantsOf(object block.PackID, names []string) (tenants []tenant, err error) {
	for _, name := range names {
		id, _ := block.ParsePackID(name)
		home, forward, err := t.catalog.Home(id)
		if err != nil {
			return nil, unlessUnanswered(err)
		}
		stripes, err := t.index.Stripes(id)
		if err != nil {
			return nil, err
		}
		if home == object && len(stripes) > 0 {
			tenants = append(tenants, tenant{forward, stripes})
		}
	}
	return tenants, nil
}

func checkTenants(data []byte, tenants []tenant) error {
	for _, t := range tenants {
		src := packs.Source{Data: data, Forward: t.forward}
		for _, stripe := range t.stripes {
			if _, err := src.Refs(stripe); err != nil {
				return err
			}
		}
	}
	return nil
}
