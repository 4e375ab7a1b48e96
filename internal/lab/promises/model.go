//go:build linux

package main

import (
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/coppicefs/coppice/api"
)

// A cell is a small directory with a quota, on which a few clients race. This is its model.
const quotaEntries, quotaBytes = 6, 200 << 10

type node struct {
	ID   string
	Dir  bool
	Size uint64
}

// tree maps paths within a cell, such as "/a/b", to what is there.
type tree map[string]node

// under returns what is at and beneath p, by paths relative to it.
func (t tree) under(p string) tree {
	sub := tree{}
	for q, n := range t {
		if q == p || strings.HasPrefix(q, p+"/") {
			sub[q[len(p):]] = n
		}
	}
	return sub
}

// with returns t with sub in place of whatever was at p.
func (t tree) with(p string, sub tree) tree {
	next := tree{}
	maps.Copy(next, t)
	for q := range t.under(p) {
		delete(next, p+q)
	}
	for q, n := range sub {
		next[p+q] = n
	}
	return next
}

func (t tree) bytes() (sum uint64) {
	for _, n := range t {
		sum += n.Size
	}
	return sum
}

// op is one call and its answer.
type op struct {
	Kind, Path, To string
	Node           node
	Replace        bool
	Saw            tree // a listing's answer, or what a guarded delete or a restore had seen
	Stale          bool // a lagging read, or one of an old version
	Code           api.Code
	Version, Floor uint64 // Floor is the newest version that the client had been told before
	Call, Return   time.Duration
}

func (o *op) isRead() bool { return o.Kind == "read" || o.Kind == "list" || o.Kind == "du" }

// effect returns the tree after a write, or else all the reasons to refuse it.
func effect(t tree, o *op) (next tree, why []api.Code) {
	refuse := func(when bool, code api.Code) {
		if when {
			why = append(why, code)
		}
	}
	reach := func(p string) (node, bool) {
		for d := path.Dir(p); d != "/"; d = path.Dir(d) {
			n, ok := t[d]
			refuse(!ok, api.Code_NOT_FOUND)
			refuse(ok && !n.Dir, api.Code_NOT_DIRECTORY)
		}
		n, ok := t[p]
		return n, ok
	}
	old, exists := reach(o.Path)
	switch o.Kind {
	case "make", "pair":
		refuse(exists && !o.Replace, api.Code_EXISTS)
		refuse(exists && old.Dir && o.Replace, api.Code_IS_DIRECTORY)
		next = t.with(o.Path, tree{"": o.Node})
	case "restore":
		refuse(exists, api.Code_EXISTS)
		next = t.with(o.Path, o.Saw)
	case "move", "copy":
		refuse(!exists, api.Code_NOT_FOUND)
		target, taken := reach(o.To)
		refuse(taken && !o.Replace, api.Code_EXISTS)
		refuse(taken && o.Replace && target.Dir && !old.Dir, api.Code_IS_DIRECTORY)
		refuse(taken && o.Replace && !target.Dir && old.Dir, api.Code_NOT_DIRECTORY)
		refuse(len(t.under(o.To)) > 1, api.Code_NOT_EMPTY)
		if next = t; o.Kind == "move" {
			refuse(old.Dir && strings.HasPrefix(o.To, o.Path+"/"), api.Code_CYCLE)
			next = t.with(o.Path, nil)
		}
		next = next.with(o.To, t.under(o.Path))
	case "remove":
		refuse(!exists, api.Code_NOT_FOUND)
		refuse(len(t.under(o.Path)) > 1, api.Code_NOT_EMPTY)
		next = t.with(o.Path, nil)
	case "removeAll": // it may take only what its caller saw
		refuse(!exists, api.Code_NOT_FOUND)
		refuse(!maps.Equal(t.under(o.Path), o.Saw), api.Code_CONFLICT)
		next = t.with(o.Path, nil)
	}
	refuse(len(next) > quotaEntries || next.bytes() > quotaBytes, api.Code_OVER_QUOTA)
	if o.Kind == "pair" && why == nil { // a transaction of two puts
		return effect(next, &op{Kind: "make", Path: o.To, Node: o.Node, Replace: o.Replace})
	}
	return next, why
}

func step(t tree, o *op) (bool, tree) {
	switch n, exists := t[o.Path]; o.Kind {
	case "list":
		return maps.Equal(t, o.Saw), t
	case "du":
		return o.Node.Size == t.bytes() && o.Node.ID == fmt.Sprint(len(t)), t
	case "read":
		return o.Code == api.Code_OK && n == o.Node || o.Code == api.Code_IS_DIRECTORY && n.Dir ||
			(o.Code == api.Code_NOT_FOUND || o.Code == api.Code_NOT_DIRECTORY) && !exists, t
	}
	next, why := effect(t, o)
	switch {
	case o.Code == api.Code_OK, o.Code == api.Code_UNKNOWN && why == nil:
		return why == nil, next
	case o.Code == api.Code_UNKNOWN, o.Kind == "removeAll" && o.Code == api.Code_CONFLICT:
		return true, t // a guard may also fail for a change that has been undone
	}
	return slices.Contains(why, o.Code), t
}

var cellModel = porcupine.Model{
	Init:  func() any { return tree{} },
	Step:  func(state, in, _ any) (bool, any) { return step(state.(tree), in.(*op)) },
	Equal: func(a, b any) bool { return maps.Equal(a.(tree), b.(tree)) },
}

// judge searches twice for an order: by the clock alone, which believes no version number,
// and by version numbers alone, which also places lagging reads and those of old versions.
// A write of unknown outcome never returns, so it may land at any time, or after all else.
func judge(ops []*op) (problem string) {
	var byClock, byVersion []porcupine.Operation
	for _, o := range ops {
		at := int64(2 * o.Version)
		if o.isRead() {
			at++
		}
		timed := porcupine.Operation{Input: o, Call: int64(o.Call), Return: int64(o.Return)}
		numbered := porcupine.Operation{Input: o, Call: at, Return: at}
		if o.Code == api.Code_UNKNOWN {
			timed.Return, numbered.Call, numbered.Return = math.MaxInt64, int64(2*o.Floor+2), math.MaxInt64
		}
		if byVersion = append(byVersion, numbered); !o.Stale {
			byClock = append(byClock, timed)
		}
	}
	if v := porcupine.CheckOperationsTimeout(cellModel, byClock, time.Minute); v != porcupine.Ok {
		return fmt.Sprint("no order in real time explains the answers: ", v)
	}
	if v := porcupine.CheckOperationsTimeout(cellModel, byVersion, time.Minute); v != porcupine.Ok {
		return fmt.Sprint("the answers are not those of whole versions: ", v)
	}
	return ""
}
