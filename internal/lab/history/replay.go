package history

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"

	"github.com/coppicefs/coppice/api"
)

// maxVisits bounds a search. One that runs out has failed.
const maxVisits = 1 << 20

// replay is a depth-first search for an order of writes that explains every answer.
type replay struct {
	steps   []*step
	trash   map[string]subject
	visited map[visit]bool
	order   []*Record // that explains everything, gathered last first as the search returns

	// The furthest that any order got, and what stopped it there.
	furthest int
	obstacle func() Violation
}

// position is how far an order has got.
type position struct {
	step   int
	done   uint64 // a bit for each write of the step that has had its turn
	landed uint64 // the open doubts that have been applied
	events int    // of the step, that have been explained
}

type visit struct {
	position
	state uint64
}

// replayed returns an order of the writes that landed and of the reads, or why there is none.
func replayed(records []*Record, rules *rules) ([]*Record, []Violation) {
	r := &replay{visited: map[visit]bool{}}
	r.steps, r.trash = makePlan(records, rules)
	// Any order that explains the history will do, and a few doubts that stay open for
	// a hundred versions have too many. So look first where the history hints at one.
	for _, g := range []guess{allWereSeen, someWereNotSeen, updatesLeftNoStamp} {
		hinted := &replay{steps: narrow(r.steps, records, g), trash: r.trash, visited: map[visit]bool{}}
		if hinted.steps != nil && hinted.search(position{}, emptyState()) {
			return hinted.found(), nil
		}
	}
	switch {
	case r.search(position{}, emptyState()):
		return r.found(), nil
	case len(r.visited) >= maxVisits:
		v := r.obstacle()
		v.Detail = "the search gave up; the furthest that it got: " + v.Detail
		return nil, []Violation{v}
	}
	return nil, []Violation{r.obstacle()}
}

func (r *replay) found() []*Record {
	slices.Reverse(r.order)
	return r.order
}

func (r *replay) search(at position, s state) bool {
	if at.step == len(r.steps) {
		return true
	}
	here := visit{at, s.hash()}
	if r.visited[here] || len(r.visited) >= maxVisits {
		return false
	}
	r.visited[here] = true
	step := r.steps[at.step]
	if bits.OnesCount64(at.done) == len(step.writes) && r.finish(at, s) {
		r.order = append(r.order, slices.SortedFunc(slices.Values(step.reads), laterFirst)...)
		return true
	}
	for i, w := range step.writes {
		next := at
		if next.done |= 1 << i; next != at && r.try(next, s, w) {
			r.order = append(r.order, w)
			return true
		}
	}
	for _, d := range step.doubts {
		next := at
		if next.landed |= d.bit; next != at && !d.unlikely && r.try(next, s, d.Record) {
			r.order = append(r.order, d.Record)
			return true
		}
	}
	return false
}

func laterFirst(a, b *Record) int { return cmp.Compare(b.Call, a.Call) }

// try gives w its turn, and searches on.
func (r *replay) try(at position, s state, w *Record) bool {
	step := r.steps[at.step]
	e := &edit{state: s, version: step.version, trash: r.trash}
	switch code := e.apply(w.Ops); {
	case w.unknown() && code != ok:
		return false
	case w.decided() && code != w.Code:
		return r.stop(at, 0, w, ruleOf(code), func() string { return "the model answers " + code.String() })
	case code != ok:
		return r.search(at, s)
	}
	if step.watch != nil {
		told := step.events[at.events:min(len(step.events), at.events+len(e.events))]
		if !slices.Equal(told, e.events) {
			return w.decided() && r.stop(at, 0, w, WatchRule, func() string { return fmt.Sprintf("the watch told %v, not %v", told, e.events) })
		}
		at.events += len(told)
	}
	return r.search(at, e.state)
}

func ruleOf(refusal api.Code) Rule {
	switch refusal {
	case api.Code_CYCLE:
		return CycleRule
	case api.Code_CONFLICT:
		return GuardRule
	}
	return OutcomeRule
}

// finish compares the end of a version with all that was seen of it, and searches on.
func (r *replay) finish(at position, s state) bool {
	step := r.steps[at.step]
	if at.events < len(step.events) {
		return r.stop(at, 1, step.watch, WatchRule, func() string { return fmt.Sprintf("no write explains %v", step.events[at.events]) })
	}
	for _, read := range step.reads {
		if want, code := s.root.answer(read); code != read.Code || !slices.Equal(want, read.Entries) {
			return r.stop(at, 2, read, ReadRule, func() string { return difference(want, code, read) })
		}
	}
	for _, item := range step.trash {
		if !s.discarded(item) {
			return r.stop(at, 3, nil, TrashRule, func() string { return fmt.Sprintf("no write put %+v in the trash", item) })
		}
	}
	if step.source {
		s = s.noting(subject{version: step.version}, s.root)
	}
	next := position{step: at.step + 1}
	for _, d := range step.doubts {
		if d.last > step.version {
			next.landed |= at.landed & d.bit
		}
	}
	return r.search(next, s)
}

// discarded looks at every note, as one version may discard the same path twice.
func (s state) discarded(item Trashed) bool {
	for n := s.notes; n != nil; n = n.older {
		if n.subject == (subject{trashed: item.Path, version: item.Version}) && n.node != nil && n.node.Entry == item.Entry {
			return true
		}
	}
	return false
}

// stop ends one order, and remembers why if none got further.
func (r *replay) stop(at position, stage int, culprit *Record, rule Rule, detail func() string) bool {
	if reached := at.step<<8 + bits.OnesCount64(at.done) + stage; reached > r.furthest {
		r.furthest, r.obstacle = reached, func() Violation { return Violation{rule, culprit, detail()} }
	}
	return false
}

func difference(want []Entry, code api.Code, read *Record) string {
	if code != read.Code {
		return "the model answers " + code.String()
	}
	i := 0
	for i < min(len(want), len(read.Entries)) && want[i] == read.Entries[i] {
		i++
	}
	return fmt.Sprintf("entry %d is %+v, and in the model %+v", i, read.Entries[i:min(i+1, len(read.Entries))], want[i:min(i+1, len(want))])
}
