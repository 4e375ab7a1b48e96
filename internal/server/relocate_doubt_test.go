package server_test

import (
	"context"
	"errors"
	"iter"
	"testing"

	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// swapInDoubt is a register whose swap is still on its way, and a store that does not answer from then on.
type swapInDoubt struct {
	register.Register
	objstore.Store
	root commitlog.Root
	sent bool
}

func (s *swapInDoubt) Read(context.Context) ([]byte, error) { return s.root.Encode(), nil }

func (s *swapInDoubt) Swap(context.Context, []byte, []byte) error {
	s.sent = true
	return register.ErrUnknown
}

func (s *swapInDoubt) List(_ context.Context, prefix, _ string) iter.Seq2[objstore.Object, error] {
	return func(yield func(objstore.Object, error) bool) {
		if s.sent {
			yield(objstore.Object{}, context.DeadlineExceeded)
			return
		}
		yield(objstore.Object{Key: prefix + "commit"}, nil)
	}
}

func TestARelocationInDoubtStaysSoIfItsNextTryFails(t *testing.T) {
	both := &swapInDoubt{root: commitlog.NewRoot()}
	both.root.Head.Number = 2
	err := server.Relocate(t.Context(), both, both, commitlog.NewLocation(nil, "new", "tree"))
	if !errors.Is(err, register.ErrUnknown) {
		t.Errorf("it ended with %v", err)
	}
}
