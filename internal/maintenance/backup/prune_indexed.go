package backup

// Whatever only deleted backups have is in one of them and not in the backup after it. Two such indexes share all the
// nodes in which they do not differ, so comparing them costs what had changed.
//
// That misses what no index lists: the work of a backup that was cut short, or what a prune left when it was. So each
// prune also lists a share of the place, from where the last stopped.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/counts"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// searchKey holds a search. It is overwritten, and any value of it is safe.
const searchKey = "prune-search"

// searchPage is how many listed objects are judged at a time. Each prune takes at least one page of each kind.
var searchPage = 250

// search is how far prunes have come in listing the place.
type search struct {
	Newest string            `json:"newest"` // This is the ID of the newest backup that the last prune knew.
	After  map[string]string `json:"after"`  // It has the last key that was judged, by prefix.
}

// byIndex is a method whose work follows what changed between the backups that it deletes.
type byIndex struct{ *pruner }

// eachChange compares each backup that is not kept with the one after it. Heir is the first kept backup after it.
func (p *byIndex) eachChange(visit func(heir int, key, before, after string) error) error {
	var later *index
	heir := -1
	for _, m := range slices.Backward(p.all) {
		if p.keeps(m) {
			heir++
			later = p.indexes[heir]
			continue
		}
		x, err := p.source.open(m)
		if errors.Is(err, api.Code_CORRUPT) {
			return fmt.Errorf("%w: %s", counts.ErrLost, err.Error())
		}
		if err != nil {
			return err
		}
		err = x.DiffNotes(later.Table, func(key, before, after string) error { return visit(heir, key, before, after) })
		if err != nil {
			return err
		}
		later = x
	}
	return nil
}

// check reads each object that an heir has, and that a backup before it does not.
// If any other is missing, the backups that go cannot be restored either, so nothing is lost with them.
func (p *byIndex) check(ctx context.Context) error {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(parallelCopies)
	err := p.eachChange(func(heir int, key, _, after string) error {
		if after == "" {
			return ctx.Err()
		}
		value, err := p.indexes[heir].Note(key)
		if value != "" {
			m, it := p.kept[len(p.kept)-1-heir], itemOf(counts.Note{Key: key, Value: value})
			g.Go(func() error { return p.wantSound(ctx, m, it) })
		}
		return cmp.Or(err, ctx.Err())
	})
	return cmp.Or(g.Wait(), err)
}

func (p *byIndex) sweep(ctx context.Context) error {
	if err := p.searchOn(ctx); err != nil {
		return err
	}
	var dropped []item
	judge := func() error {
		unneeded, err := unlistedIn(p.indexes, dropped)
		if err != nil {
			return err
		}
		dropped = nil
		for _, it := range unneeded {
			if err := p.doomWithSum(ctx, it); err != nil {
				return err
			}
		}
		return nil
	}
	err := p.eachChange(func(_ int, key, before, _ string) error {
		if it := itemOf(counts.Note{Key: key, Value: before}); before != "" && !it.Aside {
			dropped = append(dropped, it)
		}
		if len(dropped) < notesAtOnce {
			return nil
		}
		return judge()
	})
	if err != nil {
		return err
	}
	return judge()
}

func (p *byIndex) doomWithSum(ctx context.Context, it item) error {
	if err := p.doom(ctx, it); err != nil || !strings.HasPrefix(it.Key, p.all[0].Tree.PackPrefix()) {
		return err
	}
	return p.doom(ctx, item{Key: sumPrefix + it.Key})
}

// unlistedIn returns those of some objects that none of the indexes has. A pack's hash counts as the pack.
func unlistedIn(indexes []*index, items []item) ([]item, error) {
	for _, x := range indexes {
		keys := make([]string, len(items))
		for i, it := range items {
			keys[i] = strings.TrimPrefix(it.Key, sumPrefix)
		}
		if len(keys) == 0 {
			break
		}
		if err := x.PrefetchNotes(keys); err != nil {
			return nil, err
		}
		var rest []item
		for i, key := range keys {
			value, err := x.Note(key)
			if err != nil {
				return nil, err
			}
			if value == "" {
				rest = append(rest, items[i])
			}
		}
		items = rest
	}
	return items, nil
}

// searchOn dooms what no index lists, in a share of the place. That is twice what has been added since the last
// prune, so that the search overtakes the place's growth.
func (p *byIndex) searchOn(ctx context.Context) error {
	data, err := patient(p.store).Get(ctx, searchKey, objstore.Range{})
	if err != nil && !errors.Is(err, objstore.ErrMissing) {
		return err
	}
	var last search
	_ = json.Unmarshal(data, &last) // Without it, the search starts again.
	budget, indexes := searchPage, slices.Clone(p.indexes)
	for _, m := range p.all {
		if m.ID > last.Newest && last.Newest != "" {
			budget += 2 * int(m.Added)
		}
		if p.keeps(m) {
			continue
		}
		x, err := p.source.open(m)
		if err != nil {
			return err
		}
		indexes = append(indexes, x)
	}
	next := search{Newest: p.all[len(p.all)-1].ID, After: map[string]string{}}
	for _, prefix := range p.objectPrefixes() {
		next.After[prefix], err = p.searchUnder(ctx, indexes, prefix, last.After[prefix], budget)
		if err != nil {
			return err
		}
	}
	data, err = json.Marshal(next)
	if err != nil || p.dryRun {
		return err
	}
	return put(ctx, p.store, searchKey, data)
}

// searchUnder goes on until it has passed budget objects that stay. It returns the key after which to go on next time.
func (p *byIndex) searchUnder(ctx context.Context, indexes []*index, prefix, after string, budget int) (string, error) {
	var page []item
	judge := func() error {
		strays, err := unlistedIn(indexes, page)
		if err != nil {
			return err
		}
		budget -= len(page) - len(strays)
		page = nil
		for _, it := range strays {
			if err := p.doom(ctx, it); err != nil {
				return err
			}
		}
		return nil
	}
	for object, err := range patient(p.store).List(ctx, prefix, after) {
		if err != nil {
			return "", err
		}
		if !object.Modified.After(p.cutoff) {
			page = append(page, item{Key: object.Key, Size: uint64(object.Size)})
		}
		if len(page) < searchPage {
			continue
		}
		if err := judge(); err != nil || budget <= 0 {
			return object.Key, err
		}
	}
	return "", judge()
}
