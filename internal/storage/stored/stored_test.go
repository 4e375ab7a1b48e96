package stored_test

import (
	"cmp"
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/storage/objstore"
	"github.com/coppicefs/coppice/internal/storage/stored"
)

// scripted is a store in which each key says how it behaves.
type scripted struct {
	objstore.Store
	began time.Time
	reads int
}

func (s *scripted) Get(_ context.Context, key string, _ objstore.Range) ([]byte, error) {
	s.reads++
	switch {
	case key == "missing", key == "late" && time.Since(s.began) < 10*time.Second:
		return nil, objstore.ErrMissing
	case key == "late", key == "garbled" && s.reads > 3:
		return []byte("good"), nil
	case key == "short":
		return nil, objstore.ErrRange
	case key == "silent":
		return nil, objstore.Unanswered("no answer")
	}
	return []byte(key), nil
}

func check(data []byte) error {
	switch string(data) {
	case "good":
		return nil
	case "new":
		return codec.ErrTooNew
	}
	return api.Errorf(api.Code_CORRUPT, "", "the bytes are wrong")
}

func TestVerdicts(t *testing.T) {
	for _, test := range []struct {
		keys       string
		limit, due time.Duration // The caller waits for limit, and the verdict is due after that long.
		want       stored.Verdict
		blamed     string
	}{
		{keys: "good"},
		{keys: "garbled"},
		{keys: "missing good"},
		{keys: "bad good"},
		{keys: "silent good"},
		{keys: "bad late", due: 10 * time.Second},
		{keys: "silent late", due: 10 * time.Second},
		{keys: "bad new", want: stored.TooNew},
		{keys: "bad silent", want: stored.Unknown},
		{keys: "short bad", want: stored.Damaged, blamed: "short"},
		{keys: "missing bad", due: stored.DefaultDelay, want: stored.Damaged, blamed: "bad"},
		{keys: "missing", due: stored.DefaultDelay, want: stored.Lost, blamed: "missing"},
		{keys: "bad missing", limit: 1100 * time.Millisecond, due: 1100 * time.Millisecond, want: stored.Hidden},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), cmp.Or(test.limit, time.Hour))
			defer cancel()
			store := &scripted{began: time.Now()}
			data, err := stored.Reader{Store: store}.Read(ctx,
				stored.Object{Keys: strings.Fields(test.keys), Check: check})
			if got := stored.VerdictOf(err); got != test.want || stored.Blamed(err) != test.blamed {
				t.Errorf("%+v: the verdict is %d on %q: %v", test, got, stored.Blamed(err), err)
			}
			if (string(data) == "good") != (err == nil) || block.Unreadable(err) != (test.blamed != "") {
				t.Errorf("%+v: it returned %q, %v", test, data, err)
			}
			if took := time.Since(store.began); took != test.due {
				t.Errorf("%+v: it took %v", test, took)
			}
		})
	}
}
