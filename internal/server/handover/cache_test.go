package handover

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
)

func TestAHeavyWriterPushesOutOnlyItsOwnCopies(t *testing.T) {
	const limit = 16 << 20
	c := newCache(limit)
	random := rand.New(rand.NewPCG(1, 1))
	begin := func(key, token string, size uint64) {
		t.Helper()
		if _, err := c.begin(key, token, size, time.Time{}); err != nil {
			t.Fatal(err)
		}
		if c.held() > limit || c.shares[token].used > limit/4*3 {
			t.Fatalf("%d bytes are held, and %d of them for %s", c.held(), c.shares[token].used, token)
		}
	}
	begin("light", "light", 1<<20)
	for _, tokens := range []int{1, 3} {
		for i := range 1000 {
			key := fmt.Sprint(tokens, "/", i)
			begin(key, fmt.Sprint("heavy", i%tokens), random.Uint64N(2<<20))
			if c.entries["light"] == nil || c.entries[key] == nil {
				t.Fatalf("%s pushed out the wrong copy", key)
			}
		}
	}
	for _, size := range []uint64{limit / 4 * 3, 1<<64 - 1} {
		if _, err := c.begin("huge", "light", size, time.Time{}); !errors.Is(err, api.Code_OVERLOADED) {
			t.Fatalf("a copy of %d bytes: %v", size, err)
		}
	}
}

func TestAnUnfinishedCopyGrowsOld(t *testing.T) {
	c := newCache(16 << 20)
	start := time.Unix(1000, 0)
	stalled, _ := c.begin("old", "a", 1<<20, start)
	young, _ := c.begin("young", "a", 5, start.Add(time.Minute))
	frame := make([]byte, api.CopyFrameSize)
	if err := errors.Join(c.extend(stalled, frame), c.extend(young, []byte("young"))); err != nil {
		t.Fatal(err)
	}
	c.dropBefore(start.Add(time.Second))
	if c.read("old", 0) != nil || stalled.frames != nil || c.extend(stalled, frame) == nil {
		t.Error("the old copy is still held")
	}
	if got := c.read("young", 2); string(got) != "ung" {
		t.Errorf("the young copy reads as %q", got)
	}
	c.dropBefore(start.Add(time.Hour))
	if c.held() != 0 || len(c.entries) != 0 || len(c.shares) != 0 {
		t.Errorf("%d bytes, %d copies and %d shares are left", c.held(), len(c.entries), len(c.shares))
	}
}
