package objstore

import (
	"context"
	"errors"
	"iter"
	"testing"
	"testing/synctest"
	"time"
)

func TestLimitEndsATransferOnlyIfItNeverGetsThrough(t *testing.T) {
	for pieces := range slowPieces + 1 {
		synctest.Test(t, func(t *testing.T) {
			s := Limit(Retry(openSlow(t, pieces)), 5*time.Minute)
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Hour)
			defer cancel()
			putErr := s.Put(ctx, "key", make([]byte, slowPieces*slowPiece))
			_, getErr := s.Get(ctx, "key", Range{})
			for _, err := range []error{putErr, getErr} {
				if whole := pieces == slowPieces; whole && err != nil || !whole && !errors.Is(err, ErrUnanswered) {
					t.Errorf("after %d pieces of %d: %v", pieces, slowPieces, err)
				}
			}
		})
	}
}

// endless lists a row a second.
type endless struct{ Store }

func (endless) List(ctx context.Context, _, _ string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		for yield(Object{}, ctx.Err()) {
			time.Sleep(time.Second)
		}
	}
}

func TestLimitEndsNeitherALongListingNorOneWithASlowReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rows := 0
		for _, err := range Limit(endless{}, time.Minute).List(t.Context(), "", "") {
			if err != nil {
				t.Fatal(err)
			}
			rows++
			if rows == 100 {
				time.Sleep(time.Hour)
			}
			if rows == 200 {
				break
			}
		}
	})
}
