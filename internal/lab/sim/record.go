package sim

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"runtime/pprof"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/history"
	"github.com/coppicefs/coppice/internal/lab/race"
	"github.com/coppicefs/coppice/internal/server"
)

// Tally counts what a schedule reached, before the power cut that begins its audit.
type Tally map[string]uint64

// serverCounters are those of a server's counters that a Tally adds up.
var serverCounters = []string{
	"epochs", "commits", "checkpoints", "writes_rechecked", "writes_parked", "block_reads", "peer_reads",
	"collections", "collections_failed", "gc_copied_bytes", "gc_deleted_objects",
}

// record is what a schedule has to tell when it ends.
type record struct {
	logger *slog.Logger
	start  time.Time
	log    bytes.Buffer // the logger guards it

	mu       sync.Mutex
	tally    Tally
	stocked  bool // servers are no longer counted
	failures []string
	evidence []byte       // the first history that broke a rule
	stacks   bytes.Buffer // if a step was stuck
}

func newRecord() *record {
	r := &record{start: time.Now(), tally: Tally{}}
	r.logger = slog.New(slog.NewTextHandler(&r.log, &slog.HandlerOptions{ReplaceAttr: r.inspect}))
	return r
}

// inspect shortens the log, and fails the schedule if a server believes the tree
// to be corrupt, which a client might never hear of.
func (r *record) inspect(_ []string, a slog.Attr) slog.Attr {
	switch a.Key {
	case slog.LevelKey:
		return slog.Attr{}
	case slog.TimeKey:
		return slog.String("t", fmt.Sprintf("%.3f", time.Since(r.start).Seconds()))
	case "error":
		if err, _ := a.Value.Any().(error); errors.Is(err, api.Code_CORRUPT) {
			r.fail(fmt.Sprintf("%s: a server met: %v", history.ErrorRule, err))
		}
	}
	return a
}

func (r *record) fail(why string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failures = append(r.failures, why)
}

func (r *record) violated(h *history.History, violations []history.Violation) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, v := range violations {
		r.failures = append(r.failures, v.String())
	}
	if r.evidence == nil {
		r.evidence = h.Text(violations)
	}
}

// photograph notes what every goroutine is waiting for.
func (r *record) photograph() {
	r.mu.Lock()
	defer r.mu.Unlock()
	_ = pprof.Lookup("goroutine").WriteTo(&r.stacks, 1) // a buffer takes all
}

func (r *record) count(what string, n uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.tally[what] += n
}

func (r *record) countServer(s *server.Server) {
	counters := s.Counters()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, name := range serverCounters {
		if !r.stocked {
			r.tally[name] += counters[name]
		}
	}
}

// takeStock adds up the load and the servers that still run.
func (w *world) takeStock(load *race.Load) {
	for _, m := range w.machines {
		w.countServer(m.running().server)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stocked = true
	maps.Copy(w.tally, Tally{
		"operations": load.Operations.Load(), "writes acknowledged": load.Acknowledged.Load(), "writes unknown": load.Unknown.Load(),
		"rounds": load.Rounds.Load(), "rounds linearized": load.Linearizable.Load(),
		"failovers": max(w.tally["epochs"], 1) - 1,
	})
	w.tally["failover, checkpoint and collection"] = min(1, w.tally["failovers"], w.tally["checkpoints"], w.tally["collections"])
}

// conclude tells t all that there is to know of a failure.
func (r *record) conclude(t *testing.T) Tally {
	const shown = 5
	if len(r.failures) > 0 {
		t.Errorf("broken: %s\n\n%s\n%s\n%s", strings.Join(r.failures[:min(shown, len(r.failures))], "\n"), &r.log, r.evidence, &r.stacks)
	} else if testing.Verbose() {
		t.Log(&r.log)
	}
	return r.tally
}
