// Package stage is a trial: it logs how long the stages of a request take, into $STAGE_DIR.
package stage

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"time"
)

var (
	mu  sync.Mutex
	buf []byte
	dir = os.Getenv("STAGE_DIR")
)

func init() {
	if dir == "" {
		return
	}
	go func() {
		f, _ := os.Create(fmt.Sprint(dir, "/", os.Getpid()))
		for range time.Tick(500 * time.Millisecond) {
			mu.Lock()
			b := buf
			buf = nil
			mu.Unlock()
			f.Write(b)
		}
	}()
}

// Knob reads a setting of the trial.
func Knob(name string, def int) int {
	if n, err := strconv.Atoi(os.Getenv("K_" + name)); err == nil {
		return n
	}
	return def
}

// Pick is true for one call in four.
func Pick() bool { return dir != "" && rand.Uint32()%4 == 0 }

// Note logs one duration.
func Note(name string, d time.Duration) {
	if dir == "" {
		return
	}
	now := time.Now().UnixMilli()
	mu.Lock()
	buf = append(strconv.AppendInt(buf, now, 10), ' ')
	buf = append(append(buf, name...), ' ')
	buf = append(strconv.AppendInt(buf, d.Microseconds(), 10), '\n')
	mu.Unlock()
}

// Since logs the time since t, and returns the present.
func Since(name string, t time.Time) time.Time {
	now := time.Now()
	Note(name, now.Sub(t))
	return now
}

// Some is Since for one call in four.
func Some(name string, t time.Time) {
	if Pick() {
		Since(name, t)
	}
}
