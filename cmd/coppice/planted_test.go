//go:build planted

package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/internal/base/planted"
)

// A server that skips work must not get a figure. See .ci/planted.
func TestBenchCatchesEachShortcut(t *testing.T) {
	for _, c := range []struct {
		bug          planted.Bug
		flags, shows string
	}{
		// No wait would bring this tree back, so a short one loses nothing.
		{planted.StoreNothing, " --restart-timeout 10s", "the tree did not come back"},
		{planted.SkipExistsCheck, "", "a create of a name that is taken got success"},
		{planted.SkipCycleCheck, "", "a move of a directory into itself got success"},
		{planted.SkipRecall, " --via ghost --frontends 4 --duration 8s", "a mount shows this directory, after it was moved"},
	} {
		t.Run(string(c.bug), func(t *testing.T) {
			t.Parallel()
			cmd := shell(t, "COPPICE_PLANTED="+string(c.bug)+` "$0" bench lab --store calm --duration 1s`+smallBench+c.flags+" 2>&1")
			out, _ := cmd.Output()
			if cmd.ProcessState.ExitCode() != 1 || !strings.Contains(string(out), c.shows) {
				t.Errorf("it was not caught (%v): %s", cmd.ProcessState, out)
			}
		})
	}
}

// Each bug meets the faults that bring it out, and the ordinary load and checks.
// A run ends at its first violation. See .ci/planted.
func TestTortureCatchesEachPlantedBug(t *testing.T) {
	// Only one bug shows as silence. For the others, a slow machine must not pass for a catch.
	const wrongAnswer = "^(real time|read your writes|outcome|cycle|guard|read|watch|trash|hold|expiry|error|linearizability):"
	for _, c := range []struct {
		bug          planted.Bug
		flags, shows string
	}{
		{planted.AnswerBeforeSwing, "--faults partition", wrongAnswer},
		{planted.RefuseEarly, "--faults partition", wrongAnswer},
		{planted.SkipRecheck, "--faults two-committers", wrongAnswer},
		{planted.SkipCycleCheck, "--faults none", wrongAnswer},
		{planted.DropDeleteGuard, "--faults none", wrongAnswer},
		{planted.ApplyRetryTwice, "--faults lost-answers", wrongAnswer},
		{planted.IgnorePins, "--faults none --store calm --duration 40s", "^(audit|hold|progress):"},
		{planted.VoteFromOldDisk, "--faults old-disk-in-quorum", wrongAnswer},
		{planted.ReadWhenDeposed, "--faults partition", wrongAnswer},
		{planted.MissingIsEmpty, "--faults kill,store-404-minute", wrongAnswer},
	} {
		t.Run(string(c.bug), func(t *testing.T) {
			t.Parallel()
			const torture = ` "$0" torture --json --seed 1 --rate 0 --tracks 8 --mounts=false --duration 3m --timeout 40s `
			out, err := shell(t, "COPPICE_PLANTED="+string(c.bug)+torture+c.flags).Output()
			v := parseVerdict(t, out)
			if t.Log(v.Violation); err == nil || !regexp.MustCompile(c.shows).MatchString(v.Violation) {
				t.Fatalf("it was not caught: %s", out)
			}
			for _, name := range []string{"history.txt", "history.svg", "repeat.sh"} {
				if _, err := os.Stat(filepath.Join(v.Evidence, name)); err != nil {
					t.Error(err)
				}
			}
		})
	}
}
