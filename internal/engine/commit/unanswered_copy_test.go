package commit_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// harmedGets gives a GET the error that harm returns for its key, if any.
type harmedGets struct {
	objstore.Store
	harm func(ctx context.Context, key string) error
}

func (s harmedGets) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	if err := s.harm(ctx, key); err != nil {
		return nil, err
	}
	return s.Store.Get(ctx, key, r)
}

func TestACopyThatIsNeverAnsweredDoesNotStopAStart(t *testing.T) {
	// Each is told how long ago the start began.
	type answer func(context.Context, time.Duration) error
	good := func(context.Context, time.Duration) error { return nil }
	failing := func(context.Context, time.Duration) error { return errors.New("500 Internal Server Error") }
	hanging := func(ctx context.Context, _ time.Duration) error {
		<-ctx.Done()
		return ctx.Err()
	}
	hidden := func(_ context.Context, age time.Duration) error {
		if age < 8*time.Second {
			return objstore.ErrMissing
		}
		return nil
	}
	for name, copies := range map[string]struct{ first, spare answer }{
		"the first hangs":                          {hanging, good},
		"the first fails":                          {failing, good},
		"the first hangs, and the spare is hidden": {hanging, hidden},
		"the first is hidden, and the spare hangs": {hidden, hanging},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *Cluster) {
				a := c.Lead("a", commit.Options{})
				a.Do("put /first")
				Checkpoint()
				a.Do("put /second")
				s, tree := a.Latest(), c.Register.Root().Tree
				a.Kill()
				Pass(time.Minute)
				began := time.Now()
				c.Store = objstore.Retry(harmedGets{c.Store, func(ctx context.Context, key string) error {
					first, isSpare := strings.CutSuffix(key, "-spare")
					switch {
					case first != tree.Pack(s.Head.Pack()) && first != tree.Pack(s.Checkpoint.Catalog.Pack):
						return nil
					case isSpare:
						return copies.spare(ctx, time.Since(began))
					}
					return copies.first(ctx, time.Since(began))
				}})
				b := wantStart(t, c)
				wantCode(t, b.Send(Write("put /third")), api.Code_OK)
				wantPaths(t, b, "/first", "/second", "/third")
			})
		})
	}
}
