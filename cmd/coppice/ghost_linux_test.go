package main

import (
	"encoding/json"
	"errors"
	"os/exec"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/internal/lab/bench"
	"github.com/coppicefs/coppice/internal/lab/cluster"
)

func TestBenchThroughMountsThatFail(t *testing.T) {
	t.Parallel()
	for _, flags := range []string{
		"--via ghost --frontends 20 --failing-mounts 200 --kill-committer --allow-other",
		"--via ghost --frontends 20 --fault mounts-die",
		"--via mount --frontends 4 --failing-mounts 1000 --allow-other",
	} {
		t.Run(flags, func(t *testing.T) {
			if strings.Contains(flags, "--via mount") && !cluster.SurelyMayMount(t.TempDir()) {
				t.Skip("this process may not mount")
			}
			out := output(t, `"$0" bench lab --duration 6s --rtt 4ms `+flags+smallBench+` && test -z "$(ls "$TMPDIR")"`)
			checkReport(t, out)
			var r bench.Report
			if err := json.Unmarshal(out, &r); err != nil {
				t.Fatal(err)
			}
			if min(r.ReadsPerOp, r.PollsPerOp, r.WritesPerOp, r.MountCPUUSPerOp, r.RTTMS) <= 0 {
				t.Errorf("a figure of the mounts is missing: %s", out)
			}
			if r.FailedMounts.Killed == 0 || (r.FailedMounts.Frozen > 0) != strings.Contains(flags, "--failing-mounts") {
				t.Errorf("of the mounts, %v", r.FailedMounts)
			}
		})
	}
}

func TestBenchRefusesWhatItCannotDoToMounts(t *testing.T) {
	t.Parallel()
	for _, command := range []string{
		`"$0" bench lab --failing-mounts 1`,
		`"$0" bench lab --fault mounts-die`,
		`"$0" bench lab --via ghost --failing-mounts -1`,
		`"$0" bench lab --via ghost --kernel-names`,
		`"$0" bench lab --rtt -1ms`,
		`"$0" bench handover --via ghost`,
	} {
		out, err := shell(t, command+" 2>&1").Output()
		if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 2 {
			t.Errorf("%s ended with %v: %s", command, err, out)
		}
	}
}
