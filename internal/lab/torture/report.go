package torture

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/lab/history"
)

// report is the result of a run.
type report struct {
	Seed         uint64         `json:"seed"`
	Setup        setup          `json:"setup"`
	Seconds      float64        `json:"seconds"`    // under faults
	Operations   uint64         `json:"operations"` // answered and checked
	Acknowledged uint64         `json:"acknowledged_writes"`
	Unknown      uint64         `json:"unknown_outcomes"`
	Faults       map[string]int `json:"faults"`
	Violations   int            `json:"violations"`

	Histories   uint64 `json:"histories"`
	ByPorcupine uint64 `json:"histories_by_porcupine"`
	Audited     uint64 `json:"audited_entries"`
	Collections uint64 `json:"collections"`   // that freed data; those of a server's last second are not counted
	Deletes     int    `json:"store_deletes"` // requests, also of collections that were cut short
	// MountRaces were played through two mounts, and checked; none if this machine cannot mount.
	MountRaces          uint64 `json:"mount_races"`
	MountLockRaces      uint64 `json:"mount_lock_races"`  // those of them that took locks
	MountFreshRaces     uint64 `json:"mount_fresh_races"` // those that checked that one mount sees at once what the other did
	MountWholeRaces     uint64 `json:"mount_whole_races"` // those that checked that a file is whole just when it has been closed
	MountRacesUndecided uint64 `json:"mount_races_undecided"`
	// SilentSeconds had no acknowledged write, and LongestSilence is the most of them in a row.
	SilentSeconds  int     `json:"silent_seconds"`
	LongestSilence int     `json:"longest_silence_s"`
	SettleSeconds  float64 `json:"settle_s"` // from the end of the faults until all was answered and checked
	StoreMiB       int     `json:"store_mib"`

	// S3Races were played through two endpoints, and checked; none if coppice-s3 is not installed.
	S3Races          uint64 `json:"s3_races"`
	S3RacesUndecided uint64 `json:"s3_races_undecided"`

	Violation string `json:"violation,omitempty"` // the first
	Evidence  string `json:"evidence,omitempty"`
	Repeat    string `json:"repeat,omitempty"`
}

// spell is the time for which one fault did harm. It has no end while that lasts.
type spell struct {
	kind         string
	began, ended time.Time
}

// beginSpell counts a fault, and notes when it begins and ends.
func (r *run) beginSpell(kind string) (end func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.Faults[kind]++
	s := &spell{kind: kind, began: time.Now()}
	r.spells = append(r.spells, s)
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		s.ended = time.Now()
	}
}

// fail ends the run with violations, and reports whether they are its first.
// Whatever goes wrong after that is only the run being cut short.
func (r *run) fail(violations ...string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ctx.Err() != nil {
		return false
	}
	r.report.Violations, r.report.Violation = len(violations), violations[0]
	r.report.Evidence, r.report.Repeat = r.config.Dir, r.repeat
	r.log("VIOLATION %s", strings.Join(violations, "\n"))
	r.end(errors.Join(errViolation, r.leave("repeat.sh", []byte(r.report.Repeat+"\n"))))
	return true
}

func (r *run) convict(h *history.History, violations []history.Violation) {
	texts := make([]string, len(violations))
	for i, v := range violations {
		texts[i] = v.String()
	}
	if !r.fail(texts...) {
		return
	}
	if err := errors.Join(r.leave("history.txt", h.Text(violations)), r.leave("history.svg", h.Picture(violations))); err != nil {
		r.log("cannot leave the history: %v", err)
	}
}

func (r *run) leave(name string, data []byte) error {
	return os.WriteFile(filepath.Join(r.config.Dir, name), data, 0o600)
}

// gauge looks at the run once a second, while there are faults.
func (r *run) gauge() {
	began, ticker := time.Now(), time.NewTicker(time.Second)
	defer ticker.Stop()
	var operations, acknowledged uint64
	silence, collections := 0, make([]uint64, len(r.gauged))
	r.poll(collections)
	r.report.Collections = 0 // those were before the run
	for {
		select {
		case <-ticker.C:
		case <-r.faulty.Done():
			r.report.Seconds = time.Since(began).Round(time.Second).Seconds()
			return
		}
		o, a := r.load.Operations.Load(), r.load.Acknowledged.Load()
		if silence++; a > acknowledged {
			silence = 0
		}
		r.report.SilentSeconds, r.report.LongestSilence = r.report.SilentSeconds+min(silence, 1), max(r.report.LongestSilence, silence)
		r.log("%6d operations, %6d acknowledged  %s", o-operations, a-acknowledged, r.poll(collections))
		operations, acknowledged = o, a
	}
}

// poll describes the servers, and adds up their collections, whose counts start again with each incarnation.
func (r *run) poll(collections []uint64) (text string) {
	for i, server := range r.gauged {
		ctx, cancel := context.WithTimeout(r.ctx, 100*time.Millisecond)
		status, err := admin.Servers(r.client).Status(ctx, server)
		if cancel(); err != nil {
			text += " [-]"
			continue
		}
		count := status.GetCounters()["collections"]
		if count < collections[i] {
			collections[i] = 0
		}
		r.report.Collections, collections[i] = r.report.Collections+count-collections[i], count
		text += fmt.Sprintf(" [%d..%d%s]", status.GetHorizon(), status.GetVersion(), map[bool]string{true: " commits"}[status.GetCommitting()])
	}
	return text
}

func (r *run) summary() *report {
	r.mu.Lock()
	defer r.mu.Unlock()
	s, l := r.report, r.load
	s.Operations, s.Acknowledged, s.Unknown = l.Operations.Load(), l.Acknowledged.Load(), l.Unknown.Load()
	s.Histories, s.ByPorcupine, s.Audited = l.Rounds.Load(), l.Linearizable.Load(), l.Audited.Load()
	return &s
}

func (s *report) String() string {
	var faults []string
	total := 0
	for _, name := range slices.Sorted(maps.Keys(s.Faults)) {
		faults, total = append(faults, fmt.Sprint(s.Faults[name], " ", name)), total+s.Faults[name]
	}
	text := fmt.Sprintf(`seed %d, %d servers, %.0f s
operations   %d: %d acknowledged writes; %d more of unknown outcome
faults       %d: %s
checked      %d histories, %d of them by porcupine too; %d entries audited
mounts       %d races checked (%d under locks, %d of freshness), %d left undecided by faults
S3           %d races checked, %d left undecided by faults
collections  %d finished; %d requests to delete
silence      %d s without an acknowledged write, at most %d s in a row
violations   %d
`, s.Seed, s.Setup.Servers, s.Seconds, s.Operations, s.Acknowledged, s.Unknown, total, strings.Join(faults, ", "),
		s.Histories, s.ByPorcupine, s.Audited, s.MountRaces, s.MountLockRaces, s.MountFreshRaces, s.MountRacesUndecided, s.S3Races, s.S3RacesUndecided,
		s.Collections, s.Deletes, s.SilentSeconds, s.LongestSilence, s.Violations)
	if s.Violations > 0 {
		text += fmt.Sprintf("\n%s\n\nThe history, its picture and the logs are in %s. To repeat the run:\n\n    %s\n", s.Violation, s.Evidence, s.Repeat)
	}
	return text
}
