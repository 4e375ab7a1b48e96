package workload

import (
	"errors"
	"math"
	"sync/atomic"

	"github.com/coppicefs/coppice/api"
)

// event is the version at which a write took effect, a moment (via.go), or one of these.
type event uint64

const (
	never   event = 0              // it was not sent, or certainly had no effect
	inDoubt event = math.MaxUint64 // it is unanswered, or its outcome is unknown
	// removedOpen is a create whose file was removed before its close. Earlier versions may show it, but only as unfinished.
	removedOpen = inDoubt - 1
)

func (a answer) event() event {
	switch {
	case a.ok() && a.acknowledged != never:
		return a.acknowledged
	case a.ok():
		return event(a.version)
	case a.code == api.Code_UNKNOWN:
		return inDoubt
	case errors.Is(a.err, ErrRemovedOpen):
		return removedOpen
	}
	return never
}

// record is an event that one client sets while others look.
type record struct{ v atomic.Uint64 }

func (r *record) get() event  { return event(r.v.Load()) }
func (r *record) set(e event) { r.v.Store(uint64(e)) }

// track records a write, which is in doubt from before it is sent.
func (r *record) track(write func() answer) answer {
	r.set(inDoubt)
	a := write()
	r.set(a.event())
	return a
}

// view is what a listing shows: all writes up to one version, and none after
// another. They differ only for a clone, which is made midway through a version.
type view struct {
	all, some uint64
	asked     event // It shows all unversioned writes that were acknowledged before this moment, and may show any other.
}

func (v view) mustShow(e event) bool {
	if e.isUnversioned() {
		return e < v.asked
	}
	return e != never && uint64(e) <= v.all
}

func (v view) mayShow(e event) bool {
	return e == inDoubt || e.isUnversioned() || e != never && uint64(e) <= v.some
}

// allows reports whether it is right for the effect of e to be shown, or not to be.
func (v view) allows(e event, shown bool) bool {
	if shown {
		return v.mayShow(e)
	}
	return !v.mustShow(e)
}
