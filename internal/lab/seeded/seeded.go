// Package seeded builds tests on a Go runtime in which a seed decides all that happens in a testing/synctest bubble.
//
// A bubble's clock is simulated already. What Go still leaves to chance is taken over by edits (edits.go) to a few files
// of the installed Go, which `go test -overlay` lays over the originals:
//
//	which goroutine runs next, which case of a select, which of two equal timers ─▶ drawn from the seed
//	math/rand/v2, and where a map's iteration begins                             ─▶ drawn from the seed
//	the hashes of maps, also of keys that are addresses                          ─▶ fixed
//	preemption by the real clock                                                 ─▶ none
//	garbage collection                                                           ─▶ only while the whole bubble is blocked
//
// A run repeats if its code is the same, and reads nothing of the real machine that varies.
// Any change to the code makes each seed a new trial.
// Goroutines take turns only where they block or yield, so a data race is left to the race detector.
package seeded

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
)

// Env is the environment that a seeded program needs. Its memory limit stops a bubble that allocates and never blocks.
var Env = []string{"GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT=4GiB", "GODEBUG=gcshrinkstackoff=1,adaptivestackstart=0"}

//go:embed added
var added embed.FS

// Build compiles the tests of the package in the current directory, and returns the program, which it puts in dir.
func Build(ctx context.Context, dir string, race bool, tags ...string) (string, error) {
	if !strings.HasPrefix(runtime.Version(), release) {
		return "", fmt.Errorf("internal/lab/seeded/edits.go is for %s, and this is %s", release, runtime.Version())
	}
	output, err := exec.CommandContext(ctx, "go", "env", "GOROOT", "GOMODCACHE").Output()
	if err != nil {
		return "", fmt.Errorf("go env: %w", err)
	}
	root, moduleCache, _ := strings.Cut(strings.TrimSpace(string(output)), "\n")
	if strings.HasPrefix(root, moduleCache+string(filepath.Separator)) {
		return "", errors.New("this Go is in the module cache, where nothing may be overlaid")
	}
	overlay, err := writeOverlay(filepath.Join(root, "src"), dir)
	if err != nil {
		return "", err
	}
	program := filepath.Join(dir, "seeded.test")
	build := exec.CommandContext(ctx, "go", "test", "-c", "-vet=off", "-o", program, "-overlay", overlay,
		fmt.Sprint("-race=", race), "-tags", strings.Join(slices.Concat(tags, []string{"seeded"}), ","))
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building on a seeded runtime: %w\n%s", err, output)
	}
	return program, nil
}

// writeOverlay writes the edited and the added files to dir, and returns the file that lists them.
func writeOverlay(source, dir string) (string, error) {
	files, err := editedFiles(source)
	if err != nil {
		return "", err
	}
	for path, name := range additions {
		text, err := added.ReadFile(name)
		if err != nil {
			return "", err
		}
		files[filepath.Join(source, path)] = string(text)
	}
	replace := map[string]string{}
	for path, text := range files {
		replace[path] = filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		if err := os.WriteFile(replace[path], []byte(text), 0o644); err != nil {
			return "", err
		}
	}
	list, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	overlay := filepath.Join(dir, "overlay.json")
	return overlay, os.WriteFile(overlay, list, 0o644)
}

// editedFiles returns the text of each file that an edit changes, by its path.
func editedFiles(source string) (map[string]string, error) {
	files := map[string]string{}
	for _, e := range edits {
		paths, err := filepath.Glob(filepath.Join(source, e.files))
		if err != nil {
			return nil, err
		}
		found := false
		for _, path := range paths {
			text, edited := files[path]
			if !edited {
				original, err := os.ReadFile(path)
				if err != nil {
					return nil, err
				}
				text = string(original)
			}
			if strings.Contains(text, e.old) {
				files[path], found = strings.ReplaceAll(text, e.old, e.new), true
			}
		}
		if !found {
			return nil, fmt.Errorf("this Go has no %q in %s: bring internal/lab/seeded/edits.go up to date", e.old, e.files)
		}
	}
	return files, nil
}
