// Package internal_test guards the direction of imports.
package internal_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/coppicefs/coppice/"

// layers lists the product's packages from the bottom up. Each may import only those on earlier lines.
var layers = [][]string{
	{"api", "ahead", "wire", "planted", "outbox", "bare", "heap", "objstore", "register/registerpb"},
	{"retry"},
	{"block", "register", "client", "metrics"},
	{"tree", "diskcache"},
	{"namespace"},
	{"books"},
	{"depot"},
	{"chain"},
	{"replica", "access"},
	{"commit"},
	{"gc", "fsck", "ingest", "recovery", "peer"},
	{"server"},
	waysIn,
	{"cli"},
}

// waysIn have no more than any other client has.
var waysIn = []string{"mount", "s3api", "console", "mirror", "health"}

// core has no network, clock or disk.
var core = []string{"wire", "block", "tree", "namespace", "books"}

func layerOf(pkg string) int {
	return slices.IndexFunc(layers, func(layer []string) bool { return slices.Contains(layer, pkg) })
}

// scaffolding may import anything, and only scaffolding may import it.
func scaffolding(pkg string) bool {
	return strings.HasPrefix(pkg, "lab/") || strings.HasPrefix(pkg, "cmd/") || strings.HasPrefix(pkg, "examples/") ||
		strings.HasSuffix(pkg, "test") || pkg == "internal"
}

func TestImportsPointDown(t *testing.T) {
	listing, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, module+"...").Output()
	if err != nil {
		t.Fatal(err)
	}
	short := func(path string) string { return strings.TrimPrefix(strings.TrimPrefix(path, module), "internal/") }
	for line := range strings.Lines(string(listing)) {
		fields := strings.Fields(line)
		pkg := short(fields[0])
		if scaffolding(pkg) {
			continue
		}
		if layerOf(pkg) < 0 {
			t.Errorf("%s is in no layer", pkg)
		}
		for _, path := range fields[1:] {
			used, ours := short(path), strings.HasPrefix(path, module)
			switch {
			case !ours && slices.Contains(core, pkg) && slices.Contains([]string{"net", "os", "time"}, path):
				t.Errorf("%s is part of the core, and imports %s", pkg, path)
			case ours && (scaffolding(used) || layerOf(used) >= layerOf(pkg)) && !(slices.Contains(waysIn, pkg) && used == "health"):
				t.Errorf("%s imports %s, which is not below it", pkg, used)
			case ours && slices.Contains(waysIn, pkg) && layerOf(used) > layerOf("client") && used != "health":
				t.Errorf("%s imports %s, and so goes round the SDK", pkg, used)
			}
		}
	}
}
