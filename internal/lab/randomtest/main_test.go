// Package randomtest holds real servers to a model, under random requests. Each test does a fixed amount of work, and
// judges nothing by how long it takes. For other and longer runs:
//
//	go test ./internal/lab/randomtest -seed 7 -rounds 20
package randomtest

import (
	"flag"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/coppicefs/coppice/internal/base/shrink"
	"github.com/coppicefs/coppice/internal/cli"
)

var (
	seed   = flag.Uint64("seed", 3, "the seed; unless it is a multiple of 3, it also shrinks some limits")
	rounds = flag.Int("rounds", 1, "how many times the usual work each test does")
)

func TestMain(m *testing.M) {
	os.Setenv("GORACE", os.Getenv("GORACE")+" atexit_sleep_ms=0")
	testscript.Main(shrinking{m}, map[string]func(){"coppice": func() { os.Exit(cli.Main()) }})
}

// shrinking sets the limits once, before any server runs.
type shrinking struct{ *testing.M }

func (m shrinking) Run() int {
	flag.Parse()
	if *seed%3 != 0 {
		shrink.Some(*seed)
	}
	return m.M.Run()
}

// dice is one stream of random choices.
type dice struct{ *rand.Rand }

func newDice(stream int) dice { return dice{rand.New(rand.NewPCG(*seed, uint64(stream)))} }

func (d dice) oneIn(n int) bool { return d.IntN(n) == 0 }

func pick[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
