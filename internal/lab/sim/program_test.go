package sim_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/seeded"
)

var (
	buildTags []string // These are the ones that this program was built with.
	buildDir  string   // It holds the seeded program, once that is needed.

	sayUnseeded sync.Once
)

func TestMain(m *testing.M) {
	m.Run()
	os.RemoveAll(buildDir)
}

// seededProgram is this program on a seeded runtime.
var seededProgram = sync.OnceValues(func() (program string, err error) {
	if seeded.On {
		return os.Args[0], nil
	}
	buildDir, err = os.MkdirTemp("", "coppice-seeded-")
	if err != nil {
		return "", err
	}
	return seeded.Build(context.Background(), buildDir, raceDetector, buildTags...)
})

// program returns what runs schedules, and whether they repeat there. Only CI demands that they do.
func program(t *testing.T) (path string, repeats bool) {
	if *unseeded {
		return os.Args[0], false
	}
	path, err := seededProgram()
	if err == nil {
		return path, true
	}
	if os.Getenv("COPPICE_MUST_REPEAT") != "" {
		t.Fatal(err)
	}
	sayUnseeded.Do(func() { fmt.Println("Schedules run on Go's own runtime, and will not repeat:", err) })
	return os.Args[0], false
}

// command returns a process that runs some schedules on one core.
func command(ctx context.Context, t *testing.T, first, count uint64, fanout int, harsh bool, ack api.Ack) *exec.Cmd {
	path, repeats := program(t)
	cmd := exec.CommandContext(ctx, path, "-test.run=^TestSeed$", fmt.Sprint("-unseeded=", !repeats),
		fmt.Sprint("-seed=", first), fmt.Sprint("-schedules=", count), fmt.Sprint("-interleaving=", *order),
		fmt.Sprint("-fanout=", fanout), fmt.Sprint("-harsh=", harsh), "-ack="+string(ack))
	// A timeout of its own would never end a loop that does not block, since nothing preempts that.
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGQUIT) }
	env := seeded.Env
	if !repeats {
		env = []string{"GOMAXPROCS=1", "GOGC=400", "GODEBUG=gcshrinkstackoff=1"}
	}
	cmd.Env = slices.Concat(os.Environ(), env)
	return cmd
}

// untilDeadline is how long a process may run. At idle priority it may get no processor for minutes, so only the test's
// own limit is one. It ends a little sooner, to have its stacks reported.
func untilDeadline(t *testing.T) context.Context {
	deadline, bounded := t.Deadline()
	if !bounded {
		return t.Context()
	}
	ctx, cancel := context.WithDeadline(t.Context(), deadline.Add(-10*time.Second))
	t.Cleanup(cancel)
	return ctx
}
