package history

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/coppicefs/coppice/api"
)

// restores reports whether r brings back something old, which has no meaning without versions.
func restores(r *Record) bool {
	return slices.ContainsFunc(r.Ops, func(op *api.Op) bool { return trashID(op) != "" || op.GetCopy().GetAt() != nil })
}

// Porcupine wants every operation to take effect, and a doubt may not have. If it had two
// outcomes, eight at once would have more sets of outcomes than can be tried. So it has one:
// it lands if its turn comes before its deadline, and is dropped if that comes after.
type (
	// deadline is an operation too, which takes no time. No doubt that it ends can land after it.
	deadline time.Duration
	// doubtful is a write of unknown outcome.
	doubtful struct {
		*Record
		deadline deadline
	}
	// blind is the state of a model without versions.
	blind struct {
		state
		passed deadline // the latest
	}
)

// linearizable has porcupine look for an order from the times alone. Its bound
// is on work, since the clock stands still in a simulation.
func linearizable(records []*Record) []Violation {
	var visits atomic.Int64
	model := porcupine.Model{
		Init: func() any { return blind{state: emptyState()} },
		Step: func(s, op, _ any) (bool, any) {
			next, possible := s.(blind).step(op) //nolint:forcetypeassert // as given above
			return visits.Add(1) <= maxVisits && possible, next
		},
		// It compares only states that follow the same operations, and so the same deadlines.
		Equal: func(a, b any) bool { return a.(blind).hash() == b.(blind).hash() }, //nolint:forcetypeassert // as given above
	}
	switch {
	case porcupine.CheckOperations(model, operations(records)):
		return nil
	case visits.Load() > maxVisits:
		return []Violation{{Rule: LinearRule, Detail: "porcupine gave up"}}
	}
	return []Violation{{Rule: LinearRule, Detail: "porcupine finds no order that explains the answers"}}
}

func operations(records []*Record) (operations []porcupine.Operation) {
	for _, r := range records {
		switch {
		case r.unknown():
			end := int64(math.MaxInt64 - 1)
			if f := fence(records, r); f != nil {
				end = int64(f.Return)
			}
			operations = append(operations,
				porcupine.Operation{Input: doubtful{r, deadline(end)}, Call: int64(r.Call), Return: end + 1},
				porcupine.Operation{Input: deadline(end), Call: end, Return: end})
		// Whether a guard had to fail is a matter of versions.
		case r.decided() && r.Code != api.Code_CONFLICT && r.Code != api.Code_EXPIRED, r.observes() && r.At == (At{}):
			operations = append(operations, porcupine.Operation{Input: r, Call: int64(r.Call), Return: int64(r.Return)})
		}
	}
	return operations
}

// step returns the state after an operation, and whether that can have its turn now.
func (s blind) step(op any) (blind, bool) {
	switch op := op.(type) {
	case deadline:
		return blind{s.state, max(s.passed, op)}, true
	case doubtful:
		if s.passed >= op.deadline {
			return s, true
		}
		next, code := s.apply(op.Ops)
		return next, code == ok && next.hash() != s.hash() // if it changes nothing, it may as well be dropped
	case *Record:
		if op.Verb != Write {
			return s, s.shows(op)
		}
		next, code := s.apply(op.Ops)
		return next, code == op.Code
	}
	return s, false
}

func (s blind) apply(ops []*api.Op) (blind, api.Code) {
	e := &edit{state: s.state}
	code := e.apply(ops)
	if code == ok {
		s.state = e.state
	}
	return s, code
}

func (s blind) shows(read *Record) bool {
	want, code := s.root.answer(read)
	return code == read.Code && slices.EqualFunc(want, read.Entries, func(want, got Entry) bool {
		got.Changed, got.Attached = 0, 0
		return want == got
	})
}
