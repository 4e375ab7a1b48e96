package mirror

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// Ctrl-C reaches both ends of a pipeline, and the producer's death may be seen before the signal.
func TestTheEndOfAStreamCountsOnlyIfNoInterruptFollowsAtOnce(t *testing.T) {
	for delay, want := range map[time.Duration]error{20 * time.Millisecond: context.Canceled, time.Second: nil} {
		synctest.Test(t, func(t *testing.T) {
			ctx, interrupt := context.WithCancel(t.Context())
			defer time.AfterFunc(delay, interrupt).Stop()
			stream := interruptible(ctx, strings.NewReader("the first half"))
			defer stream.Close()
			if _, err := io.ReadAll(stream); !errors.Is(err, want) {
				t.Errorf("with an interrupt after %v, the stream ended with %v", delay, err)
			}
		})
	}
}
