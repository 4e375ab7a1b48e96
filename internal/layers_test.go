// Package internal_test guards the direction of imports.
package internal_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/coppicefs/coppice/"

// layers lists the product's folders from the bottom up. A package may import
// from its own folder and from earlier ones.
var layers = []string{"api", "base", "sdk", "client", "core", "register", "storage", "engine", "maintenance", "server", "frontend", "cli"}

// belowSDK are the only other folders that the front ends may use, so that they can do no more than any client can.
var belowSDK = []string{"api", "base", "sdk", "client"}

// effects are the standard packages that reach the network, the disk or the clock.
var effects = []string{"net", "os", "time"}

// ordered lists, from the bottom up, the packages of each folder that may use one another.
// Each may import only those before it, and a package that is not listed imports none of its neighbours.
var ordered = map[string][][]string{
	"base":        {{"retry", "sockets", "textfile"}, {"uplink", "framing", "cabundle"}},
	"sdk":         {{"conn", "privacy"}, {"transfer", "lease"}, {"read"}, {"write"}},
	"client":      {{""}, {"admin"}},
	"core":        {{"codec"}, {"block"}, {"btree", "extent"}, {"namespace"}, {"catalog", "trash", "plan"}, {"counts", "claims"}},
	"register":    {{"registerpb"}, {""}, {"memofile"}},
	"storage":     {{"objstore"}, {"diskcache", "segment", "stored"}, {"blockstore"}, {"spill"}},
	"engine":      {{"commitlog"}, {"replica", "access", "stopmarker", "rollback", "leases"}, {"announce"}, {"commit"}},
	"maintenance": {{"fsck", "packs"}, {"backup", "gc", "mend"}, {"recovery"}},
	"server":      {{"crowd", "handover", "metrics", "peer"}, {""}},
	"frontend":    {{"health", "fusedev", "sweep"}, {"kernelnames"}, {"mount", "s3api", "console", "mirror"}, {"workspace", "bridge"}},
}

// scaffolding may import anything, and only scaffolding may import it.
func scaffolding(pkg string) bool {
	folder, _, _ := strings.Cut(pkg, "/")
	return slices.Contains([]string{"lab", "cmd", "examples", "internal"}, folder) || strings.HasSuffix(pkg, "test")
}

// rank returns a package's place in its folder's order, or -1 if it has none.
func rank(folder, name string) int {
	return slices.IndexFunc(ordered[folder], func(names []string) bool { return slices.Contains(names, name) })
}

// objection says why pkg may not import used, or returns "" if it may.
func objection(pkg, used string) string {
	folder, name, _ := strings.Cut(pkg, "/")
	usedFolder, usedName, _ := strings.Cut(used, "/")
	switch {
	case scaffolding(used):
		return "is only for tests and experiments"
	case usedFolder == folder:
		below := rank(folder, usedName)
		if below < 0 || below >= rank(folder, name) {
			return "is not below it in their folder"
		}
	case slices.Index(layers, usedFolder) > slices.Index(layers, folder):
		return "is in a higher layer"
	case folder == "frontend" && !slices.Contains(belowSDK, usedFolder):
		return "goes round the SDK"
	case folder == "core" && (usedFolder == "client" || usedFolder == "sdk"):
		return "does I/O"
	}
	return ""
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
		folder, _, _ := strings.Cut(pkg, "/")
		if !slices.Contains(layers, folder) {
			t.Errorf("%s is in no layer", pkg)
		}
		for _, path := range fields[1:] {
			if folder == "core" && slices.Contains(effects, path) {
				t.Errorf("%s is part of the core, and imports %s", pkg, path)
			}
			if !strings.HasPrefix(path, module) {
				continue
			}
			if why := objection(pkg, short(path)); why != "" {
				t.Errorf("%s imports %s, which %s", pkg, short(path), why)
			}
		}
	}
}

// Under the race detector, a package that uses simulated time gets one thread (see .ci/run).
// Servers on real sockets would starve there, so their tests go in a package of their own.
func TestSimulatedTimeAndRealSocketsAreApart(t *testing.T) {
	const format = `{{.ImportPath}} {{join .TestImports " "}} {{join .XTestImports " "}}`
	listing, err := exec.CommandContext(t.Context(), "go", "list", "-f", format, module+"...").Output()
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(listing)) {
		fields := strings.Fields(line)
		if !slices.Contains(fields, "testing/synctest") {
			continue
		}
		for _, sockets := range []string{"server/servertest", "lab/fakestore/fakestoretest", "lab/ports"} {
			if slices.Contains(fields[1:], module+"internal/"+sockets) {
				t.Errorf("the tests of %s use both testing/synctest and %s", fields[0], sockets)
			}
		}
	}
}
