package recovery

import (
	"context"
	"reflect"
	"slices"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// maxListings is how often the bucket may change before it is clear that someone is writing to it.
const maxListings = 6

// listing is the commits that the bucket shows of one tree. There may be millions, in a few long runs.
type listing struct {
	tree   block.Layout
	epochs []commitlog.Epoch // in order
	runs   map[commitlog.Epoch][]run
}

type run struct{ first, last uint64 }

func (l *listing) has(id commitlog.ID) bool {
	return slices.ContainsFunc(l.runs[id.Epoch], func(r run) bool { return r.first <= id.Number && id.Number <= r.last })
}

// add relies on the order of the log's keys: by epoch, and then by number.
func (l *listing) add(id commitlog.ID) {
	runs := l.runs[id.Epoch]
	if len(runs) == 0 {
		l.epochs = append(l.epochs, id.Epoch)
	} else if last := &runs[len(runs)-1]; last.last+1 == id.Number {
		last.last++
		return
	}
	l.runs[id.Epoch] = append(runs, run{id.Number, id.Number})
}

// settled returns a listing that was the same when it was taken again, cfg.Settle later.
func settled(ctx context.Context, cfg Config) (*listing, error) {
	var last *listing
	for range maxListings {
		cfg.Progress("listing the bucket")
		now, err := list(ctx, cfg)
		switch same := reflect.DeepEqual(now, last); {
		case err != nil:
			return nil, err
		case same && len(now.epochs) == 0:
			return nil, api.Errorf(api.Code_NOT_FOUND, "", "the bucket has no commits")
		case same:
			return now, nil
		}
		cfg.Progress("waiting " + cfg.Settle.String() + " to see whether the listing has settled")
		if !retry.Sleep(ctx, cfg.Settle) {
			return nil, ctx.Err()
		}
		last = now
	}
	return nil, api.Errorf(api.Code_CONFLICT, "", "the bucket keeps changing: stop every server of the old register first")
}

func list(ctx context.Context, cfg Config) (l *listing, err error) {
	l = &listing{tree: cfg.Tree, runs: map[commitlog.Epoch][]run{}}
	if l.tree == "" {
		if l.tree, err = onlyTree(ctx, cfg.Store); err != nil || l.tree == "" {
			return l, err
		}
	}
	for object, err := range cfg.Store.List(ctx, l.tree.LogPrefix(), "") {
		if err != nil {
			return nil, err
		}
		if pack, ok := l.tree.ParsePack(object.Key); ok {
			l.add(commitlog.IDOf(pack))
		}
	}
	return l, nil
}

// onlyTree returns the tree that has commits in the bucket, if any has.
func onlyTree(ctx context.Context, store objstore.Store) (block.Layout, error) {
	const maxShown = 8
	logs := strings.TrimSuffix(block.Layout("").LogPrefix(), "/")
	var trees []string
	for after, more := "", true; more && len(trees) < maxShown; {
		more = false
		for object, err := range store.List(ctx, logs, after) {
			if err != nil {
				return "", err
			}
			tree, _, _ := strings.Cut(object.Key[len(logs):], "/")
			trees, after, more = append(trees, tree), logs+tree+"/~", true // past all of its keys
			break
		}
	}
	if len(trees) > 1 {
		return "", api.Errorf(api.Code_INVALID, "", "the bucket holds several trees, so say which: %s", strings.Join(trees, ", "))
	}
	return block.Layout(strings.Join(trees, "")), nil
}
