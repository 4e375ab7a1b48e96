package gc

import (
	"context"
	"fmt"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/coppicefs/coppice/internal/lab/known"
)

// The tree has many times the chunks that one trace can mark, as the lab's has after some months, and one trace of it takes
// about two minutes. While all of it is being collected, what dies young must still go.
func TestYoungGarbageDoesNotWaitForTheOldestGeneration(t *testing.T) {
	known.Bug(t)
	inWorld(t, func(w *world) {
		const days, chunksADay = 120, 8
		for day := range days {
			dir := fmt.Sprint("/", day)
			w.fill(40, dir)
			places := make([]uint64, chunksADay)
			for i := range places {
				places[i] = uint64(i)
			}
			w.write(dir+"/large", places...)
			time.Sleep(checkpointEvery + time.Second)
		}
		w.age()
		whole, err := w.gc.Collect(w.ctx, Request{DryRun: true})
		w.must(err)

		const oneTrace = 2 * time.Minute
		speed := int(float64(whole.GetTracedBytes()) / oneTrace.Seconds())
		w.gc.cfg.Rate, w.gc.bytes = speed, rate.NewLimiter(rate.Limit(speed), speed)
		w.gc.maxMarks = chunksADay * 3 / 2
		tracing := make(chan struct{}, 1)
		w.gc.cfg.AtPoint = func(_ context.Context, p Point) {
			if p == BeforeTrace && len(tracing) == 0 {
				tracing <- struct{}{}
			}
		}
		w.running() // The first collection takes in all generations.
		<-tracing

		young := w.write("/scratch", 0)[0]
		version := w.do(unlink("/scratch"))
		start := time.Now()
		for w.stored(young) && time.Since(start) < 24*time.Hour {
			time.Sleep(time.Minute)
		}
		if waited := time.Since(start); waited > 15*oneTrace {
			t.Errorf("with %v of history, a chunk that died in version %d stayed for %v, which is %d traces of the whole tree",
				history, version, waited.Round(time.Minute), waited/oneTrace)
		}
	})
}
