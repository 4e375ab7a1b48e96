package register_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/coppicefs/coppice/internal/register"
)

// operation is a read that returned next, or a swap and its error. No two swaps
// offer the same value.
type operation struct {
	swap      bool
	old, next string
	err       error
}

var registerModel = porcupine.Model{
	Init: func() any { return "0" },
	Step: func(state, input, _ any) (bool, any) {
		switch op := input.(operation); {
		case !op.swap:
			return state == op.next, state
		case errors.Is(op.err, register.ErrConflict):
			return state != op.old, state
		default:
			return state == op.old, op.next
		}
	},
	DescribeOperation: func(input, _ any) string { return fmt.Sprintf("%+v", input) },
}

// history records what clients asked and were told.
type history struct {
	mu         sync.Mutex
	events     int64 // orders calls and returns, as simulated time stands still too often to
	operations []porcupine.Operation
	seen       map[string]bool // values that a read or a view has shown
}

func (h *history) now() int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.events++
	return h.events
}

func (h *history) add(call int64, op operation) {
	end := h.now()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.operations = append(h.operations, porcupine.Operation{Input: op, Call: call, Return: end})
}

func (h *history) saw(value []byte) string {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.seen[string(value)] = true
	return string(value)
}

func (h *history) read(ctx context.Context, r register.Register) (string, error) {
	call := h.now()
	value, err := r.Read(ctx)
	if err == nil {
		h.add(call, operation{next: h.saw(value)})
	}
	return string(value), err
}

// parcelsFor returns the parcels that go with a value. The first has none, like a third of the others.
func parcelsFor(value string) (parcels [][]byte) {
	for i := range value[len(value)-1] % 3 {
		parcels = append(parcels, fmt.Append(nil, value, " ", i))
	}
	return parcels
}

func (h *history) swap(ctx context.Context, r register.Register, old string) (string, error) {
	call := h.now()
	next := fmt.Sprint(call)
	cargo := register.Cargo{Drop: len(parcelsFor(old)), Add: parcelsFor(next)}
	err := r.SwapCarrying(ctx, []byte(old), []byte(next), cargo)
	h.add(call, operation{swap: true, old: old, next: next, err: err})
	return next, err
}

// check wants a history that ends with a read. Clients build only on values that
// were shown to them, so a swap of unknown outcome took effect before that read
// exactly if its value was seen. That leaves the search nothing to guess.
func (h *history) check() error {
	var certain []porcupine.Operation
	for _, o := range h.operations {
		op := o.Input.(operation)
		switch refused := errors.Is(op.err, register.ErrUnavailable); {
		case h.seen[op.next] && (refused || errors.Is(op.err, register.ErrConflict)):
			return fmt.Errorf("a refused swap took effect: %+v", op)
		case op.err == nil || errors.Is(op.err, register.ErrConflict):
			certain = append(certain, o)
		case !refused && !errors.Is(op.err, register.ErrUnknown):
			return fmt.Errorf("a swap failed with an error of no kind: %w", op.err)
		case h.seen[op.next]:
			o.Return = math.MaxInt64
			certain = append(certain, o)
		}
	}
	if result := porcupine.CheckOperationsTimeout(registerModel, certain, time.Minute); result != porcupine.Ok {
		return fmt.Errorf("linearizability of %d operations: %s", len(certain), result)
	}
	return nil
}
