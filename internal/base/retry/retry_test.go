package retry_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
)

func TestSleepEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
		defer cancel()
		if !retry.Sleep(ctx, time.Minute) || time.Since(start) != time.Minute {
			t.Errorf("the first minute was cut short, at %v", time.Since(start))
		}
		if retry.Sleep(ctx, time.Minute) || time.Since(start) != 90*time.Second {
			t.Errorf("the second minute outlived its context, to %v", time.Since(start))
		}
		if retry.Sleep(ctx, 0) {
			t.Error("a sleep of no time overlooks that the context has ended")
		}
	})
}

func TestDamageIsBelievedOnlyAfterEveryCopy(t *testing.T) {
	for name, test := range map[string]struct {
		damaged, reads int
		then, want     error
	}{
		"sound":                 {0, 1, nil, nil},
		"damaged on the way":    {retry.MaxDamaged - 1, retry.MaxDamaged, nil, nil},
		"damaged in the store":  {retry.MaxDamaged, retry.MaxDamaged, nil, api.Code_CORRUPT},
		"damaged, and then cut": {1, 2, api.Code_UNAVAILABLE, api.Code_UNAVAILABLE},
	} {
		reads := 0
		err := retry.WhileDamaged(func() error {
			if reads++; reads <= test.damaged {
				return api.Errorf(api.Code_CORRUPT, "", "copy %d", reads)
			}
			return test.then
		})
		if !errors.Is(err, test.want) || reads != test.reads {
			t.Errorf("%s: %v after %d reads, want %v after %d", name, err, reads, test.want, test.reads)
		}
	}
}
