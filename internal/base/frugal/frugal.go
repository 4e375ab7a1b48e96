//go:build unix

// Package frugal sizes the Go runtime of a process that mostly passes small messages on, such as a mount.
//
// With a spare processor, the runtime wakes a second thread for nearly every goroutine that becomes ready, and that
// thread spins before it sleeps again. That costs more than the work itself. So the process runs on one processor until
// it keeps that busy. See journal/the-number-through-mounts.md and journal/a-thin-mounts-processor.md.
package frugal

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// The process looks at itself so often while it has work, and so often while it has none.
	busyPause, idlePause = 40 * time.Millisecond, 200 * time.Millisecond
	// If it also has only one processor, it rests for this long, or until it has moved stirBytes.
	restPause, stirBytes = 2 * time.Second, 256 << 10
	// Beneath this share of a processor it has none.
	idle = 0.02
	// It takes four times the processors when it uses this share of those that it has.
	crowded = 0.85
	// It gives half of them up once the rest would have been this busy at most, in so many looks in a row.
	roomy, calmLooks = 0.8, 10
	// It goes by the average of about usualLooks, except for bulkLooks after it has moved bulkBytes between two.
	usualLooks, bulkLooks, bulkBytes = 8, 50, 1 << 20
	// While it has work, it lets this much garbage gather even if its heap is small.
	headroom = 64 << 20
)

// Start sizes the runtime until stop is called. It leaves alone what GOMAXPROCS and GOGC set.
func Start() (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	go run(ctx)
	return stop
}

func run(ctx context.Context) {
	s := sizer{most: runtime.GOMAXPROCS(0), processors: 1}
	percent := 100
	for busy := 1.0; ctx.Err() == nil; {
		if os.Getenv("GOMAXPROCS") == "" && s.processors != runtime.GOMAXPROCS(0) {
			runtime.GOMAXPROCS(s.processors)
		}
		if wanted := gcPercent(busy); os.Getenv("GOGC") == "" && wanted != percent {
			percent = wanted
			debug.SetGCPercent(percent)
		}
		busy = s.watch(busy, workTime)
		s.note(busy, moved.Swap(0) > bulkBytes)
	}
}

// watch waits for the next look, and returns how many processors were busy meanwhile. Before is the last such figure.
func (s *sizer) watch(before float64, work func() time.Duration) float64 {
	began, used := time.Now(), work()
	switch {
	case before >= idle:
		time.Sleep(busyPause)
	case s.processors > 1:
		time.Sleep(idlePause)
	case rest():
		began, used = time.Now(), work()
		time.Sleep(busyPause)
	}
	return float64(work()-used) / float64(time.Since(began))
}

// rest reports whether it has been ended early, by bytes that were moved.
func rest() bool {
	select {
	case <-stirred:
		return true
	case <-time.After(restPause):
		return false
	}
}

var (
	moved   atomic.Int64 // This many bytes have passed since the last look.
	stirred = make(chan struct{}, 1)
)

// Moved counts bytes that have passed through the process. While there are many, it takes processors without delay.
func Moved(bytes int) {
	if total := moved.Add(int64(bytes)); total < stirBytes || total-int64(bytes) >= stirBytes {
		return
	}
	select {
	case stirred <- struct{}{}:
	default:
	}
}

// sizer chooses the number of processors.
type sizer struct {
	most, processors int
	calm             int     // This many looks in a row have found room for fewer.
	usual            float64 // This many processors have been busy of late.
	bulk             int     // For this many more looks, the process counts as moving much data.
}

// note takes how many processors were busy since the last look.
func (s *sizer) note(busy float64, bulk bool) {
	s.usual += (busy - s.usual) / usualLooks
	s.bulk = max(s.bulk-1, 0)
	if bulk {
		s.bulk = bulkLooks
	}
	room := roomy
	if s.bulk == 0 {
		// Small messages come in bursts, which pass. They also cost less once there are fewer processors.
		busy, room = s.usual, 1
	}
	switch {
	case busy > crowded*float64(s.processors):
		s.processors = min(4*s.processors, s.most)
		s.calm = 0
	case busy > room*float64(s.processors/2):
		s.calm = 0
	case s.calm < calmLooks:
		s.calm++
	default:
		s.processors = max(s.processors/2, 1)
		s.usual = min(s.usual, roomy*float64(s.processors))
		s.calm = 0
	}
}

func gcPercent(busy float64) int {
	if busy < idle {
		return 100
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	return 100 * int(min(1+headroom/max(live[0].Value.Uint64(), 1), 8))
}

// workTime is the processor time that the process has taken, other than for spinning.
func workTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // The arguments are valid.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano() - spun.Load())
}
