//go:build linux

package onefile

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

const stuckAfter = 5 * time.Minute

// Stage plays stories, one at a time.
type Stage struct {
	t       *testing.T
	mounter Mounter
	scratch string
}

// NewStage leaves the process one thread until the test ends, so the test must not be parallel.
// The race detector needs that of simulated time (see .ci/run), and it is no slower.
func NewStage(t *testing.T, mounter Mounter) *Stage {
	threads := runtime.GOMAXPROCS(1)
	t.Cleanup(func() { runtime.GOMAXPROCS(threads) })
	scratch, err := os.MkdirTemp("/dev/shm", "coppice-stories-") // On a disk, the spools' syncs would take most of the time.
	if err != nil {
		scratch = t.TempDir()
	}
	t.Cleanup(func() { _ = os.RemoveAll(scratch) })
	return &Stage{t, mounter, scratch}
}

// Result is a story that has been played.
type Result struct {
	Story      Story
	Violations []Violation
	record     *record
}

// String shows what the tree had after each call. A dot is a zero, and a question mark follows an unfinished file.
func (r Result) String() string {
	var text strings.Builder
	fmt.Fprintln(&text, r.Story)
	for _, v := range r.Violations {
		fmt.Fprintf(&text, "\t%s: %s\n", v.Breach, v.Detail)
	}
	return text.String() + r.record.String()
}

// Play reports false if one of the story's calls cannot be made.
func (s *Stage) Play(story Story) (Result, bool) {
	r := s.record(story)
	if r == nil {
		return Result{}, false
	}
	result := Result{story, r.violations(), r}
	// Calls take time, so where timers fire, one call more can change their order.
	// A truncation by name acts on whatever its mount has seen.
	if !story.Has("cat", "deaf") || story.Has("wait", "age", "restart", "away", "doubt", "kill", "truncate") {
		return result, true
	}
	calm := s.record(storyOf(slices.DeleteFunc(story.Calls(), func(c Call) bool { return c.Is("cat", "deaf") })))
	if calm != nil && calm.final.bytes != r.final.bytes {
		result.Violations = append(result.Violations, Violation{Disturbed, fmt.Sprintf("%v, and not %v", r.final, calm.final)})
	}
	return result, true
}

func (s *Stage) record(story Story) (r *record) {
	if !story.wellFormed() {
		return nil
	}
	scratch, err := os.MkdirTemp(s.scratch, "")
	if err != nil {
		s.t.Fatal(err)
	}
	defer os.RemoveAll(scratch)
	// Simulated time stands still while a goroutine waits for a sync.Mutex, so no timeout in the bubble would end that.
	stuck := time.AfterFunc(stuckAfter, func() {
		debug.SetTraceback("all")
		panic(fmt.Sprintf("the story %q is stuck; a sync.Mutex may be held while time must pass", story))
	})
	defer stuck.Stop()
	synctest.Test(s.t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), storyTimeout)
		p := &player{ctx: ctx, mounter: s.mounter, scratch: scratch}
		err = p.play(story)
		r = new(p.record)
		cancel()
		time.Sleep(time.Minute) // Whatever outlives this has leaked, and synctest says so.
	})
	if errors.Is(err, errPointless) {
		return nil
	}
	if err != nil {
		s.t.Fatalf("%s: %v\n%v", story, err, r)
	}
	return r
}

// Scope is all the stories that have one beginning, and then up to Depth of some steps, in any order and with repeats.
type Scope struct {
	Beginning Story
	Steps     []Story
	Depth     int
}

// Search plays the stories of a scope, the shortest first. It does not go on from one that breaks a promise.
func (s *Stage) Search(scope Scope) iter.Seq[Result] {
	return func(yield func(Result) bool) {
		played := map[Story]bool{}
		level := []Story{scope.Beginning}
		for depth := 0; len(level) > 0; depth++ {
			var next []Story
			for _, story := range level {
				if played[story] {
					continue
				}
				played[story] = true
				result, ok := s.Play(story)
				if ok && !yield(result) {
					return
				}
				if !ok || len(result.Violations) > 0 || depth == scope.Depth {
					continue
				}
				for _, step := range scope.Steps {
					next = append(next, story.then(step))
				}
			}
			level = next
		}
	}
}

// Wander is for a scope that is too large to search. It adds steps at random, until one breaks a promise.
func (s *Stage) Wander(scope Scope, seed uint64) Result {
	random := rand.New(rand.NewPCG(seed, 0))
	result := Result{Story: scope.Beginning}
	for depth := 0; depth < scope.Depth && len(result.Violations) == 0; depth++ {
		for _, i := range random.Perm(len(scope.Steps)) {
			if longer, ok := s.Play(result.Story.then(scope.Steps[i])); ok {
				result = longer
				break
			}
		}
	}
	return result
}

// Shorten leaves calls out of a story, for as long as its result is still of some sort.
func (s *Stage) Shorten(r Result, sort func(Result) bool) Result {
	calls := r.Story.Calls()
	for _, count := range []int{4, 3, 2, 1} {
		for i := len(calls) - count; i >= 0; i-- {
			shorter, ok := s.Play(storyOf(slices.Concat(calls[:i], calls[i+count:])))
			if ok && sort(shorter) {
				return s.Shorten(shorter, sort)
			}
		}
	}
	return r
}
