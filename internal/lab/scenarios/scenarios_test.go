//go:build scenarios && linux

// Package scenarios runs the scripts in .ci/scenarios, each as a test of its own. They drive real
// processes and mounts, and need root and the packages that .ci/scripts installs.
package scenarios

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/lab/known"
)

const (
	limit = 10 * time.Minute
	// mark is the line by which a script calls known.Bug.
	mark = "\n# known.Bug\n"
)

func TestScenarios(t *testing.T) {
	folder, err := filepath.Abs("../../../.ci/scenarios")
	if err != nil {
		t.Fatal(err)
	}
	programs := publicDir(t)
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-o", programs+"/", "../../../cmd/...").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	library := filepath.Join(folder, "lib.sh")
	env := slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return strings.HasPrefix(variable, "COPPICE_") || strings.HasPrefix(variable, "AWS_")
	})
	env = append(env, "AWS_EC2_METADATA_DISABLED=true", "REPRO_LIB="+library, "PATH="+programs+":"+os.Getenv("PATH"))
	scripts, _ := filepath.Glob(folder + "/*/check")
	for _, script := range scripts {
		t.Run(filepath.Base(filepath.Dir(script)), func(t *testing.T) {
			text, err := os.ReadFile(script)
			if err != nil {
				t.Fatal(err)
			}
			if bytes.Contains(text, []byte(mark)) {
				known.Bug(t)
			}
			t.Parallel()
			play(t, script, env)
		})
	}
}

// publicDir returns a directory that other users can enter. Unlike a test's own, its path is short enough for a socket.
func publicDir(t *testing.T) string {
	dir, err := os.MkdirTemp("", "scenario")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	if err := os.Chmod(dir, 0o755); err != nil {
		t.Fatal(err)
	}
	return dir
}

func play(t *testing.T, script string, env []string) {
	scratch := publicDir(t)
	defer unmountUnder(scratch)
	output, err := os.Create(filepath.Join(scratch, "output"))
	if err != nil {
		t.Fatal(err)
	}
	defer output.Close()
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	cmd := exec.CommandContext(ctx, "bash", script)
	cmd.Dir = filepath.Join(filepath.Dir(script), "../../..")
	cmd.Env = slices.Concat(env, []string{"TMPDIR=" + scratch})
	cmd.Stdout, cmd.Stderr = output, output
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	err = cmd.Wait()
	_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // It fails if the script has left nothing running.
	if err != nil {
		said, _ := os.ReadFile(output.Name())
		t.Errorf("%v:\n%s", err, said)
	}
}

func unmountUnder(dir string) {
	mounts, _ := os.ReadFile("/proc/mounts")
	for line := range strings.Lines(string(mounts)) {
		if point := strings.Fields(line)[1]; strings.HasPrefix(point, dir+"/") {
			_ = syscall.Unmount(point, syscall.MNT_DETACH) // It may have gone meanwhile.
		}
	}
}
