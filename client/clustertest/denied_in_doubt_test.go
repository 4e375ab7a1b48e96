package clustertest

import (
	"context"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// One server takes a write, and another denies its repeat, as two that disagree about a right might.
func TestARepeatThatIsDeniedSaysWhatBecameOfTheFirstAttempt(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	s := saboteur{path: "/somewhere"}
	c := dialWith(t, cluster, s.use)
	mkdir := func(ctx context.Context, path string) error { return second(c.Mkdir(ctx, path, client.MkdirOptions{})) }

	s.arm(false)
	ok(t, mkdir(ctx, "/applied"))

	s.arm(true)
	wantCode(t, mkdir(ctx, "/late"), client.ErrDenied)
	s.deliver(t, cluster)
	wantCode(t, second(c.Stat(ctx, "/late")), client.ErrNotFound)

	s.arm(false)
	s.answerLater(client.ErrDenied)
	wantCode(t, mkdir(ctx, "/unasked"), client.ErrUnknown)
}
