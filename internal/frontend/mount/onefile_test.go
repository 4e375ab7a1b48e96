//go:build linux

package mount

import (
	"flag"
	"hash/fnv"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/lab/onefile"
)

var (
	deeper    = flag.Int("deeper", 0, "TestEveryShortStory takes so many more steps; each costs about 8 times as much")
	onlyStory = flag.String("story", "", "TestEveryShortStory plays only this story, and logs each call")
	wanders   = flag.Uint64("wanders", 60, "TestLongStoriesAtRandom plays so many")
	firstSeed = flag.Uint64("wander-seed", 1, "TestLongStoriesAtRandom begins with this seed")
)

// The beginnings of the scopes spend no depth on what nearly every story needs. A step can be several calls.
var storyScopes = []struct {
	name      string
	beginning onefile.Story
	depth     int
	steps     [][]onefile.Story
}{
	{"anything", "c put", 2, anySteps},
	{"anything-beside-a-job", "a1 trunc write sync", 2, anySteps},
	{"rivals", "a1 trunc; b1 trunc", 3, [][]onefile.Story{
		onefile.Steps("a1 b1", "header", "write", "at1 sync", "at0 sync", "close"),
	}},
	{"lockers-that-empty", "a1 trunc; b1 trunc", 3, [][]onefile.Story{
		onefile.Steps("a1 b1", "lock write", "lock write write close", "write sync", "unlock", "close"),
	}},
	{"ranks", "a1 trunc; b1 trunc; a1 header at1 sync", 2, [][]onefile.Story{
		onefile.Steps("a1 b1", "header", "at2", "at0 sync", "cut", "lock", "close"),
	}},
	{"rewrites", "a1 trunc write sync", 3, [][]onefile.Story{
		onefile.Steps("a1", "write sync"),
		onefile.Steps("a2", "read lock close", "log write"),
		onefile.Steps("b1", "trunc write close", "open empty write close"),
		onefile.Steps("b", "truncate"),
		onefile.Steps("c1", "open empty write close"),
	}},
	{"one-mount", "c put; a1 open; b1 trunc write close", 3, [][]onefile.Story{
		onefile.Steps("a1", "lock", "at1", "close"),
		onefile.Steps("a2", "open", "trunc", "lock", "at2", "close"),
		onefile.Steps("a", "cat"),
	}},
	{"removals", "c put; a1 open; b1 open", 3, [][]onefile.Story{
		onefile.Steps("a1", "at0 sync", "close"),
		onefile.Steps("b1", "at1 sync", "at2 close"),
		onefile.Steps("c", "rm", "rmdir", "restore", "put"),
	}},
	{"removed-rivals", "a1 trunc; b1 trunc", 3, [][]onefile.Story{
		onefile.Steps("a1 b1", "header at1 sync", "write sync"),
		onefile.Steps("b1", "empty", "close"),
		onefile.Steps("c", "rm", "rmdir", "restore"),
	}},
	{"logs", "a1 log write sync; b1 log", 3, [][]onefile.Story{
		onefile.Steps("a1 b1", "write sync", "close"),
		onefile.Steps("a", "deaf", "rm", "truncate"),
	}},
	{"short-appends", "c put; a1 log", 3, [][]onefile.Story{
		onefile.Steps("a1", "write", "exit"),
		onefile.Steps("b", "cat"),
		onefile.Steps("c", "wait", "tidy", "rm"),
	}},
	{"outages", "a1 trunc", 3, [][]onefile.Story{
		onefile.Steps("a1", "write", "write close"),
		onefile.Steps("a", "away", "doubt", "kill"),
		onefile.Steps("b1", "trunc write write close"),
		onefile.Steps("c1", "open empty write close"),
	}},
	{"expiry", "a1 trunc write sync; a away", 2, [][]onefile.Story{
		onefile.Steps("a1", "write"),
		onefile.Steps("c", "put age", "rm age", "mv age restart"),
	}},
	{"sparse-outputs", "a1 trunc at1 sync; b1 trunc close", 2, [][]onefile.Story{
		onefile.Steps("a1", "at0 sync", "at1 sync"),
		onefile.Steps("c", "age"),
	}},
	{"lost-locks", "a hold; a1 trunc write sync", 2, [][]onefile.Story{
		onefile.Steps("a1", "write", "lock", "close"),
		onefile.Steps("a", "away back"),
		onefile.Steps("c", "rm"),
	}},
}

var anySteps = [][]onefile.Story{
	onefile.Steps("a1 a2 b1 b2", "trunc", "open", "log", "read"),
	onefile.Steps("a1 a2 b1 b2", "write", "at0", "at2", "empty", "cut", "sync", "flush", "close", "exit", "lock", "unlock"),
	onefile.Steps("c1", "open", "append", "at0", "empty", "sync", "close"),
	onefile.Steps("a", "cat", "rm", "mv", "truncate", "deaf", "doubt", "away", "back", "kill"),
	onefile.Steps("c", "put", "rm", "rmdir", "tidy", "mv", "restore", "revert", "wait"),
}

// TestEveryShortStory needs no FUSE. It is not parallel: see onefile.NewStage.
func TestEveryShortStory(t *testing.T) {
	if testing.Short() {
		t.Skip("-short leaves out long tests")
	}
	if *onlyStory != "" {
		keepsPromises(t, onefile.Story(*onlyStory))
		return
	}
	for _, s := range storyScopes {
		t.Run(s.name, func(t *testing.T) {
			scope := onefile.Scope{Beginning: s.beginning, Steps: slices.Concat(s.steps...), Depth: s.depth + *deeper}
			if detectsRaces() { // Each story then costs about as much as a step more would.
				scope.Depth--
			}
			searchStories(t, scope)
		})
	}
}

func TestStoriesThatHaveBrokenAPromise(t *testing.T) {
	for name, story := range map[string]onefile.Story{
		"appender beside a rewrite":                             "c put; a1 open at2 sync; a2 log; b1 trunc; a2 write sync; a1 at0",
		"two ranks on the surviving mount":                      "a1 trunc; b1 trunc; b2 trunc; a1 at0; b2 at1",
		"shared file removed":                                   "c put; a1 open; b1 open at1 sync; a1 at0 sync; c rm",
		"shared file replaced":                                  "a1 open; b1 open; c put; b1 write",
		"restored while open":                                   "a1 trunc write sync; c rm restore",
		"removed without bytes":                                 "a1 trunc; c rm",
		"directory removed before a save":                       "c put; a1 open; c rmdir; a1 write",
		"replaced and removed":                                  "a1 trunc write sync; c put rm",
		"old move":                                              "a1 trunc write sync; a away; c mv age restart",
		"closed after a lost lock":                              "a hold; a1 trunc; a away",
		"removal after a short append":                          "c put; a1 log write exit; c tidy",
		"rewrites in turn":                                      "a1 trunc; b1 open; c1 open empty sync; a1 at0 sync; b1 at0 sync; a1 at0 sync",
		"a rival that wins a shared file back":                  "a1 trunc; b1 trunc at0 at1 close; c put; a1 at2 sync at0",
		"one header in the trash":                               "a1 trunc; b1 trunc; a1 header at1; c rm; b1 header at2",
		"a rival's own bytes in the trash":                      "a1 trunc; b1 trunc; a1 header; c rmdir wait; a1 at0",
		"a writer that never emptied the file":                  "c put; b1 log; c wait; a1 open empty; b1 write write sync; a1 at1",
		"rivals of an earlier content":                          "b1 trunc; a1 trunc write sync; a2 trunc; b2 log write write sync; a1 at1",
		"rivals that part in the trash":                         "a1 trunc; b1 trunc; c rm; b1 write; a1 at0",
		"a rival that starts again":                             "a1 trunc; b1 trunc; a1 header sync; a2 trunc; b1 at2",
		"a rewrite in place that is removed":                    "a1 trunc write sync; c1 open empty write close; a rm",
		"another rewriter's lock":                               "a1 trunc; b1 trunc at0; a2 trunc; b1 at1 sync; a2 lock; a1 at0",
		"emptied in the trash":                                  "c put; b1 open; c rmdir; b1 empty at0",
		"ranks that are restored":                               "a1 trunc; b1 trunc; a1 at2 header; c rmdir; b1 header; c restore",
		"rivals that are removed twice":                         "a1 trunc; b1 trunc; c rm restore rm; b1 at0 sync; a1 at0",
		"a rival in the trash":                                  "a1 trunc; b1 trunc at0 at1 close; c rm; a1 at2 sync",
		"two logs in the trash":                                 "a1 log write sync; b1 log; c rm; a1 write sync; b1 write sync; a1 write sync; b1 write",
		"restored after a save to the trash":                    "a1 log write sync; c rm; a1 write sync; c restore; a1 write sync write",
		"a shared file that is won back":                        "c put; a1 open at0 sync; b1 open at1 sync; c put; b1 at2 close",
		"an emptier beside a lock":                              "c put; a1 open; b1 open; a2 trunc; b1 at2 close; a1 lock; a2 at2",
		"an emptier beside a locker's edit":                     "a1 open; a2 trunc; c put; a1 lock at2; a2 write",
		"an emptier beside an appender":                         "a1 trunc; a2 log; c put; a2 write sync; a1 write",
		"a removed output with a hole":                          "a1 trunc at2; c put; a1 lock; c rmdir",
		"old move of a successor":                               "a1 trunc write sync; a away; c put mv age restart",
		"a parted rival that is restored":                       "a1 trunc; b1 trunc; c rm; b1 write sync; a1 write sync; c restore",
		"a parted rival before a later file":                    "a1 trunc write sync; b truncate; c rm; b1 open write close; c rm",
		"a restored scratch file":                               "a1 open; a rm",
		"emptied in the trash, and restored":                    "a1 trunc; b1 trunc; c rmdir; a1 empty write sync at0; c restore",
		"rivals that part after a restore":                      "a1 trunc; b1 trunc; c rm; a1 write sync; b1 at1 sync; c restore; a1 write",
		"a locker that is restored":                             "a1 open lock; c rmdir; a1 at2; c restore",
		"a lock after a restore":                                "a1 trunc; c rm restore; a1 lock write",
		"restored beside an unrelated lock":                     "a hold; a1 trunc write sync; c rm; a1 at0; c restore",
		"a locker that is removed twice":                        "a1 trunc; c rm restore; a1 lock write; c rmdir",
		"a rival that parts as it follows a restore":            "a1 trunc; b1 trunc write; c rm restore; a1 write",
		"old move of a restored file":                           "a1 trunc; a away; c mv age rm restore",
		"a winner that is rewritten in place":                   "a1 trunc write; b1 trunc write close; a1 cut; c1 open empty write close; a1 write",
		"a rival that wins after a restore":                     "a1 trunc; b1 trunc; c rmdir; a1 write; c restore; b1 header sync",
		"a rival without bytes leaves the trash":                "a1 trunc; b1 trunc at0; a1 cut header; a rm; b1 close",
		"an idle locker that has missed a change":               "a1 open; b1 open; a1 at0; a2 open; b1 at1 sync; c rm; a2 lock; c restore",
		"rewritten in place during an outage":                   "a1 trunc write sync; c1 open empty write close; a away",
		"a job's append in a removed rewrite":                   "a1 trunc write sync; c1 open empty write close; a2 log write; c rm",
		"killed after the close of a removed file":              "a1 trunc; c rmdir; a1 at0 exit; a away kill",
		"rivals that differ after a hole":                       "a1 trunc; b1 trunc; a rm; a1 at1; b1 write write",
		"an old restore that was undone":                        "a1 trunc; c rm restore rm age",
		"a rotated job that appends, and is rewritten":          "a1 trunc write sync; a2 log write; b truncate; a2 exit; c1 open empty write close; a1 write",
		"an abandoned edit without bytes":                       "a1 open; b1 open; a1 cut; a2 trunc; b1 at2",
		"an abandoned edit that is overwritten":                 "a1 open; b1 open; a1 at1 sync; a2 trunc; b1 at1 sync",
		"the header of a closed output":                         "a1 trunc; b1 trunc; a1 header at1 sync; b1 header close; a1 at0 sync",
		"a late finish before a guard":                          "a1 trunc write sync exit; c put tidy",
		"a job that appends first, and is rewritten":            "a1 trunc; a2 log write sync; c1 open empty write write close; a1 write",
		"a job that overwrites its own bytes":                   "a1 trunc; b1 trunc; a1 at0 sync; b1 at1 sync at1 sync; a1 write",
		"unsaved at the old move of a successor":                "a1 trunc write; a away; c put mv age restart",
		"an abandoned edit beside another":                      "a1 open; b1 open; a1 at0 sync; a2 trunc; b1 at2",
		"a header that one job changes":                         "a1 trunc; b1 trunc; a1 header at1 sync; b1 header sync; a1 at0 sync",
		"a job that overwrites all of a rank":                   "a1 trunc; b1 trunc at0 sync; a1 at1 sync; b1 write",
		"a locker beside a displaced job":                       "a1 trunc; b1 trunc; a1 header sync; b1 at2 lock; a1 at2; b1 header",
		"a displaced job beside its mount's rerun":              "a1 trunc at1 sync; b1 trunc; a2 trunc; a1 at0; a2 at2",
		"an append after copytruncate":                          "a1 trunc write sync; b truncate; b1 log write close; a1 write",
		"an idle writer empties a removed file":                 "a1 log; b1 log; a2 open; a rm; b1 write sync; a2 empty",
		"an empty scratch file after an outage":                 "a1 open; a rm away",
		"an old move of a file that is removed twice":           "a1 trunc; c mv rm age restore rm",
		"an unnamed writer of a file that was removed long ago": "a1 trunc; a away; b1 open; c rm age; b1 write",
		"an empty file that is restored after an outage":        "a1 trunc; c rm; a away back; c restore",
		"a successor with a displaced job's appends is removed": "a1 trunc; a2 log write; c put; a1 flush; c rm",
		"killed after a close that had no answer":               "a hold; a1 open; a away back away; a1 close; a kill",
		"killed after a close whose answer was lost":            "a hold; a1 open; a away back doubt; a1 close; a kill",
		"a locker whose restored file another has changed":      "a1 open lock; c rm restore; b1 open at0 close; a1 at2 close",
		"a shared file that is emptied in the trash":            "c put; a1 open at0 sync; b1 open at1 sync; c rm; a1 empty close; b1 close; c restore",
		"emptied just after another's close":                    "a1 open; b1 open at1 sync; a1 exit; b1 empty at2 close",
		"an emptier's lock in a removed file":                   "a1 trunc; b1 trunc; a1 lock; b1 close; c rmdir; a1 write",
		"a reader's lock of a removed file that was closed":     "a1 open; a2 read; a1 at1; c rmdir; a1 exit; a2 lock",
		"an appender beside a later opener":                     "a1 log; b truncate; a2 open; a1 write sync; a2 at1",
		"a restored file beside a later opener":                 "a1 trunc write sync; c rm restore; a2 open; a1 write sync; a2 at2",
		"a displaced file is no scratch file":                   "a1 open; b1 trunc write close; a rm; a1 at0",
	} {
		t.Run(name, func(t *testing.T) { keepsPromises(t, story) })
	}
}

func searchStories(t *testing.T, scope onefile.Scope) {
	const maxReports = 3 // There are so many for each kind of breach.
	played, digest := 0, fnv.New32()
	reports := map[onefile.Breach]int{}
	for result := range newStage(t).Search(scope) {
		played++
		digest.Write([]byte(result.String()))
		violations := result.Violations
		if len(violations) == 0 {
			continue
		}
		breach := violations[0].Breach
		reports[breach]++
		if reports[breach] <= maxReports {
			t.Error(result)
		}
	}
	if played == 0 {
		t.Error("the scope has no story")
	}
	t.Logf("%d stories, whose results have the digest %08x", played, digest.Sum32())
}

func TestStoryOfARemovedFileThatALockerEmpties(t *testing.T) {
	known.Bug(t)
	keepsPromises(t, "a1 trunc; b1 trunc close; b2 trunc; a1 lock; c rm; a1 empty; b2 close; a1 write")
}

func TestStoryOfALockAfterTwoRestores(t *testing.T) {
	known.Bug(t)
	keepsPromises(t, "c put; a1 open; c rm restore revert; a1 at0 lock")
}

func TestStoryOfARemovedFileThatIsRewrittenBesideAnotherWriter(t *testing.T) {
	known.Bug(t)
	keepsPromises(t, "a1 trunc; b1 trunc cut; a2 open; a rm; a2 empty at0")
}

// TestLongStoriesAtRandom goes deeper than the search. More seeds are for finding leads: see journal/every-short-story.md.
func TestLongStoriesAtRandom(t *testing.T) {
	if testing.Short() {
		t.Skip("-short leaves out long tests")
	}
	if detectsRaces() {
		t.Skip("the short stories run the same code, and these would take minutes")
	}
	stage := newStage(t)
	broken := func(r onefile.Result) bool { return len(r.Violations) > 0 }
	for seed := *firstSeed; seed < *firstSeed+*wanders; seed++ {
		s := storyScopes[seed%uint64(len(storyScopes))]
		steps := slices.Concat(slices.Concat(anySteps, slices.Repeat(s.steps, 3))...)
		result := stage.Wander(onefile.Scope{Beginning: s.beginning, Steps: steps, Depth: 10}, seed)
		if broken(result) {
			t.Errorf("seed %d: %v", seed, stage.Shorten(result, broken))
		}
	}
}

func detectsRaces() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func keepsPromises(t *testing.T, story onefile.Story) {
	t.Helper()
	result, ok := newStage(t).Play(story)
	if !ok {
		t.Fatalf("%s: one of its calls cannot be made", story)
	}
	t.Log(result)
	if len(result.Violations) > 0 {
		t.Fail()
	}
}
