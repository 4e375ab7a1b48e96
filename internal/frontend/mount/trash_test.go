//go:build linux

package mount

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/coppicefs/coppice/client"
)

func TestARecursiveRemovalCanBeUndoneWhole(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	describe := func() (lines []string) {
		for e, err := range r.other.Walk(t.Context(), "/p") {
			r.ok(err)
			lines = append(lines, fmt.Sprint(e.GetName(), e.GetKind(), e.GetSize(), e.GetMode()))
		}
		return lines
	}
	// An earlier directory of the same name, and a file that was replaced, are no part of the removal.
	r.ok(os.MkdirAll(m.at("p/run"), 0o755))
	r.write(m.at("p/run/earlier"), "x")
	r.ok(os.RemoveAll(m.at("p/run")))
	r.ok(os.MkdirAll(m.at("p/run/a/b"), 0o750))
	r.ok(os.Mkdir(m.at("p/run/empty"), 0o700))
	r.write(m.at("p/run/tmp"), "first")
	r.write(m.at("p/run/tmp"), "the second")
	r.ok(os.Rename(m.at("p/run/tmp"), m.at("p/run/a/b/result")))
	r.ok(os.Symlink("a/b/result", m.at("p/run/link")))
	want := describe()

	r.ok(os.RemoveAll(m.at("p/run")))
	r.ok(os.Remove(m.at("p")))
	done, err := r.other.RestorePath(t.Context(), "/p/run", client.RestoreOptions{})
	r.ok(err)
	if got := describe(); !slices.Equal(got, want) || done.Items != 6 {
		t.Errorf("%d items came back, as %q; want %q", done.Items, got, want)
	}
}
