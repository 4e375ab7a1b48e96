package peer

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
)

func TestACommitterGivesWayOnlyToAMemberWithAMuchFasterPathToTheStore(t *testing.T) {
	const ms, never = time.Millisecond, time.Hour
	for name, c := range map[string]struct {
		a, b, c time.Duration // The store takes so long to answer each member, during the fault. A commits.
		lasts   time.Duration
		heir    string
	}{
		"its path is 1 s slower":       {1025 * ms, 30 * ms, 25 * ms, never, "c"},
		"it is 0.3 s slower":           {325 * ms, 25 * ms, 30 * ms, never, "b"},
		"it is cut":                    {never, 25 * ms, never, never, "b"},
		"it is slow for a moment":      {1025 * ms, 25 * ms, 25 * ms, 2 * time.Second, ""},
		"the store is slow for all":    {900 * ms, 250 * ms, 400 * ms, never, ""},
		"the store is out":             {never, never, never, never, ""},
		"the store is out for a while": {never, never, never, 7 * time.Second, ""},
		"a follower's path is slow":    {25 * ms, 1025 * ms, 25 * ms, never, ""},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				start, heir := time.Now(), ""
				delay := func(address string) time.Duration {
					if time.Since(start) > c.lasts {
						return 25 * ms
					}
					return map[string]time.Duration{"a": c.a, "b": c.b, "c": c.c}[address]
				}
				PathJudge{
					Self:    "a",
					Waiting: func() time.Duration { return min(delay("a"), time.Since(start)) },
					Heirs:   func(context.Context) []string { return []string{"b", "c"} },
					Timed:   func(time.Duration) {},
					Touch: func(ctx context.Context, address string) error {
						retry.Sleep(ctx, delay(address))
						return ctx.Err()
					},
					GiveWay: func(_ context.Context, to, _ string) {
						heir = to
						cancel()
					},
				}.Run(ctx)
				if heir != c.heir || heir != "" && time.Since(start) > 5*time.Second {
					t.Errorf("it gave way to %q after %v, want %q", heir, time.Since(start), c.heir)
				}
			})
		})
	}
}
