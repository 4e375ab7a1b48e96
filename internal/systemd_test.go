//go:build linux

package internal_test

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

// unitSetting returns the words of all the unit's lines that set a name.
func unitSetting(t *testing.T, name string) (words []string) {
	unit, err := os.ReadFile("../deploy/coppice.service")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(unit)) {
		if value, ok := strings.CutPrefix(line, name+"="); ok {
			words = append(words, strings.Fields(value)...)
		}
	}
	return words
}

// The test runs itself as a program that panics, in the unit's environment.
func TestTheUnitRestartsAServerThatPanics(t *testing.T) {
	if os.Getenv("COPPICE_TEST_PANIC") != "" {
		if err := syscall.Setrlimit(syscall.RLIMIT_CORE, new(syscall.Rlimit)); err != nil {
			t.Fatal(err)
		}
		panic("as was asked")
	}
	program := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	program.Env = append(unitSetting(t, "Environment"), "COPPICE_TEST_PANIC=1")
	output, _ := program.CombinedOutput()
	if !strings.Contains(string(output), "panic: as was asked") {
		t.Fatalf("it did not panic: %s", output)
	}

	final := unitSetting(t, "RestartPreventExitStatus")
	if code := program.ProcessState.ExitCode(); slices.Contains(final, strconv.Itoa(code)) {
		t.Errorf("a panic exits with %d, after which the unit leaves a server stopped", code)
	}
	if !slices.Contains(final, "2") {
		t.Error("the unit restarts a server that has a wrong setting")
	}
	if !slices.Equal(unitSetting(t, "LimitCORE"), []string{"0"}) {
		t.Error("a crash may leave a core, which holds the keys")
	}
}

// The image starts empty, and its user cannot make a directory at the top.
func TestTheImageHasEveryDirectoryThatAServerWritesIn(t *testing.T) {
	image, err := os.ReadFile("../deploy/Dockerfile")
	if err != nil {
		t.Fatal(err)
	}
	for _, dir := range []string{"/var/lib/coppice", "/tmp"} {
		if !regexp.MustCompile(`(?m)^COPY .*--chown=65532:65532 \S+ ` + dir + `$`).Match(image) {
			t.Errorf("its user has no %s", dir)
		}
	}
}
