package history

import (
	"math"
	"slices"
	"sync/atomic"

	"github.com/anishathalye/porcupine"

	"github.com/coppicefs/coppice/api"
)

// restores reports whether r brings back something old, which has no meaning without versions.
func restores(r *Record) bool {
	return slices.ContainsFunc(r.Ops, func(op *api.Op) bool { return trashID(op) != "" || op.GetCopy().GetAt() != nil })
}

// linearizable has porcupine look for an order from the times alone. Its bound
// is on work, since the clock stands still in a simulation.
func linearizable(operations []porcupine.Operation) []Violation {
	var visits atomic.Int64
	model := porcupine.NondeterministicModel{
		Init: func() []any { return []any{emptyState()} },
		Step: func(s, r, _ any) []any {
			if visits.Add(1) > maxVisits {
				return nil
			}
			return blindStep(s.(state), r.(*Record)) //nolint:forcetypeassert // as given below
		},
		Equal: func(a, b any) bool { return a.(state).hash() == b.(state).hash() }, //nolint:forcetypeassert // as given above
	}
	switch {
	case porcupine.CheckOperations(model.ToModel(), operations):
		return nil
	case visits.Load() > maxVisits:
		return []Violation{{Rule: LinearRule, Detail: "porcupine gave up"}}
	}
	return []Violation{{Rule: LinearRule, Detail: "porcupine finds no order that explains the answers"}}
}

func operations(records []*Record) (operations []porcupine.Operation) {
	for _, r := range records {
		op := porcupine.Operation{ClientId: r.Client, Input: r, Call: int64(r.Call), Return: int64(r.Return)}
		if r.unknown() {
			op.Return = math.MaxInt64
			if f := fence(records, r); f != nil {
				op.Return = int64(f.Return)
			}
		}
		// Whether a guard had to fail is a matter of versions.
		if r.unknown() || r.decided() && r.Code != api.Code_CONFLICT && r.Code != api.Code_EXPIRED || r.observes() && r.At == (At{}) {
			operations = append(operations, op)
		}
	}
	return operations
}

// following takes away every choice that an order decides. An operation keeps one instant of its
// own time, and a doubt one of its two outcomes. So whatever explains these explains the
// originals too, however wrong the order is.
func following(order []*Record, operations []porcupine.Operation) (narrowed []porcupine.Operation) {
	open := map[*Record]porcupine.Operation{}
	for _, op := range operations {
		open[op.Input.(*Record)] = op //nolint:forcetypeassert // as given above
	}
	var now int64
	for _, r := range order {
		op, found := open[r]
		if !found {
			continue
		}
		delete(open, r)
		now = min(max(now+1, op.Call), op.Return)
		if op.Call, op.Return = now, now; r.unknown() {
			op.Input = &Record{Verb: Write, Ops: r.Ops, Code: ok}
		}
		narrowed = append(narrowed, op)
	}
	for r, op := range open {
		if !r.unknown() {
			narrowed = append(narrowed, op)
		}
	}
	return narrowed
}

// blindStep returns the states that can follow r, in a model without versions.
func blindStep(s state, r *Record) []any {
	if r.Verb != Write {
		want, code := s.root.answer(r)
		if code == r.Code && slices.EqualFunc(want, r.Entries, func(want, got Entry) bool {
			got.Changed, got.Attached = 0, 0
			return want == got
		}) {
			return []any{s}
		}
		return nil
	}
	e := &edit{state: s}
	switch code := e.apply(r.Ops); {
	case r.unknown() && code == ok:
		return []any{e.state, s}
	case r.unknown() || code == r.Code && code != ok:
		return []any{s}
	case code == r.Code:
		return []any{e.state}
	}
	return nil
}
