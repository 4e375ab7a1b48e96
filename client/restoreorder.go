package client

// A restore goes in rounds. An item or a stray waits for those that belong above its place, and for strays that are in
// its way. Files come last, the newest first. So if a restore is cut short, what is left is the start of the removal,
// with no gap that a second restore would take for a pause.

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/coppicefs/coppice/api"
)

// agenda is some of the work of a restore.
type agenda struct {
	items  []*TrashItem
	strays []*stray // Their holders have come back.
}

func (a *agenda) isEmpty() bool { return len(a.items)+len(a.strays) == 0 }

// nextRound takes out what can be done now.
func (a *agenda) nextRound() (round agenda) {
	awaited, taken := map[string]bool{}, map[string]bool{}
	for _, item := range a.items {
		if isDirectory(item) {
			awaited[item.Path] = true
		}
	}
	for _, s := range a.strays {
		awaited[s.home] = true
		taken[s.at] = s.at != s.home
	}
	isFree := func(place string) bool {
		for dir := range ancestors(place) {
			if awaited[dir] || taken[dir] {
				return false
			}
		}
		return !taken[place]
	}
	for round.isEmpty() {
		round.strays = extract(&a.strays, func(s *stray) bool { return isFree(s.home) })
		round.items = extract(&a.items, func(item *TrashItem) bool { return isDirectory(item) && isFree(item.Path) })
		if round.isEmpty() {
			round.items = extract(&a.items, func(item *TrashItem) bool { return isFree(item.Path) })
		}
		clear(taken) // If all wait for one another, as after a swap, the topmost try, and find their places taken.
	}
	return round
}

func isDirectory(item *TrashItem) bool { return item.Entry.GetKind() == api.Kind_DIRECTORY }

// extract takes the wanted elements out of a list, and returns them in order.
func extract[T any](list *[]T, wanted func(T) bool) (taken []T) {
	var rest []T
	for _, each := range *list {
		if wanted(each) {
			taken = append(taken, each)
		} else {
			rest = append(rest, each)
		}
	}
	*list = rest
	return taken
}

// restoreInOrder brings back the items that a plan has chosen, and sends their strays home.
func (r *restorer) restoreInOrder(ctx context.Context, plan *restorePlan) error {
	newestFirst := func(a, b *TrashItem) int { return cmp.Compare(b.Id, a.Id) }
	todo := agenda{items: slices.SortedFunc(maps.Values(plan.chosen), newestFirst)}
	for !todo.isEmpty() {
		all := todo.strays
		round := todo.nextRound()
		for _, s := range round.strays {
			moved, err := r.sendHome(ctx, s)
			if err != nil {
				return err
			}
			if moved && s.isDirectory {
				carry(all, s.at, s.home)
			}
		}
		strays, err := r.restoreTogether(ctx, plan, round.items)
		if err != nil {
			return err
		}
		todo.strays = append(todo.strays, strays...)
	}
	return nil
}

// carry notes that a move has taken some strays along.
func carry(strays []*stray, from, to string) {
	for _, s := range strays {
		if api.Within(s.at, from) {
			s.at = to + s.at[len(from):]
		}
	}
}

// restoreTogether brings items back side by side, and returns the strays that have come with them.
func (r *restorer) restoreTogether(ctx context.Context, plan *restorePlan, items []*TrashItem) ([]*stray, error) {
	writes, strays := newManyWrites(parallelRestores), make([][]*stray, len(items))
	for i, item := range items {
		writes.start(func() error {
			version, err := r.restore(ctx, item)
			if err != nil && len(plan.chosen) == 1 {
				return err
			}
			if err == nil {
				strays[i] = plan.strays[item]
			}
			return r.note(item, version, err)
		})
	}
	if err := writes.wait(); err != nil {
		return nil, err
	}
	return r.found(ctx, slices.Concat(strays...))
}
