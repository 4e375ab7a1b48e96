//go:build linux

package mount

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// Each story is steps on one file, by programs that each have a mount of their own. A step that ends in "!" must fail
// with EIO. A "." is a zero, and "?" follows a result that is unfinished.
var rivalStories = map[string]struct{ steps, tree, inTrash string }{
	"ranks with one header": {
		"a trunc; b trunc; c trunc; a 0 HH; a 2 00; a sync; b 0 HH; b 4 11; b sync; c 0 HH; c 6 22; c close; b close; a close",
		"HH001122", "",
	},
	"ranks in reverse, and the header changed by its writer": {
		"a trunc; b trunc; b 0 HH; b 4 11; b sync; a 0 HH00; a sync; a 0 GG; a close; b close", "GG0011", "",
	},
	"ranks that each set the size": {
		"a trunc; a size 4; b trunc; b size 4; b 2 11; b close; a 0 00; a close", "0011", "",
	},
	"ranks of which one empties an old file": {
		"c put old; a open; b open; a size 0; a size 4; a 0 00; a close; b 1 111; b close", "0111", "",
	},
	"a rank overwrites one that did not empty the file": {
		"a trunc; b open; b 0 1111; b close; a 1 0; a close", "1011", "",
	},
	"ranks with two headers": {
		"a trunc; b trunc; a 0 HH00; a close; b 0 GG; b 4 11; b close!", "GG..11?", "HH00",
	},
	"a rank that opens after another's save": {
		"a trunc; a 2 11; a sync; b trunc; b 0 00; b close; a 4 1; a close!", "..111?", "00",
	},
	"a rank that cuts off another's part": {
		"a trunc; b open; a 0 00; a sync; b size 0; b 2 11; b close!; a close", "..11?", "00",
	},
	"two sparse outputs": {
		"a trunc; b trunc; a 0 A; a 3 A; a close; b 0 B; b 3 B; b close", "B..B", "A..A",
	},
	"the header last": {"a trunc; b trunc; a 0 aaAAAA; a close; b 2 BB; b sync; b 0 bb; b close", "bbBB", "aaAAAA"},
	"the header last, of a longer output": {
		"a trunc; b trunc; a 0 aa; a close; b 3 BB; b sync; b 0 bbb; b close", "bbbBB", "aa",
	},
	"one header and two bodies": {"a trunc; b trunc; b 0 H; b sync; a 0 HAAA; a close; b 1 B; b close", "HB", "HAAA"},
	"two outputs in turns": {
		"a trunc; b trunc; a 0 A; a sync; b 1 BB; b sync; a 1 A; a sync; b 0 B; b close; a close", "BBB", "AA",
	},
	"a cut into the other's bytes": {"a trunc; b trunc; a 0 AAAA; a close; b size 2; b 0 BB; b close", "BB", "AAAA"},
	"a maker and a rewriter":       {"a open; b trunc; b 0 BBB; b close; a 0 A; a close", "A", "BBB"},
	"a rerun beside a dead writer": {"a trunc; a dies; b trunc; b 0 BBB; b close; a 0 A; a close", "A", "BBB"},
	"a dead writer before its rerun": {
		"a trunc; a dies; b trunc; a 0 AAA; a close; b 0 B; b close", "B", "AAA",
	},
	"a rival that dies": {"a trunc; b trunc; b 0 BBB; b close; a dies; c finish; a 0 A; a close", "A", "BBB"},
	"a rewrite by ftruncate": {
		"a trunc; a 0 AA; a sync; b open; b size 0; b 0 B; b close; a 2 AA; a close", "AAAA", "B",
	},
	"a rewrite by ftruncate, and a look": {
		"a trunc; a 0 AA; a sync; b open; b size 0; b 0 B; b close; a cat; a 2 AA; a close", "AAAA", "B",
	},
	"a rewrite by ftruncate, a look and a third": {
		"a trunc; a 0 AA; a sync; b open; b size 0; b 0 B; b close; a cat; c put C; a 2 AA; a close", "AAAA", "C",
	},
	"a rewrite by ftruncate before the close": {
		"a trunc; a 0 AA; a sync; b open; b size 0; b 0 B; b close; a close", "B", "AA",
	},
	"a save between the ftruncate and the rewrite": {
		"a trunc; a 0 AA; a sync; b open; b size 0; a 2 AA; a close; b 0 B; b close", "B", "",
	},
	"a save between the ftruncate and the rewrite, and one after": {
		"a trunc; a 0 AA; a sync; b open; b size 0; a 2 A; a sync; b 0 B; b close; a 3 A; a close!", "..AA?", "B",
	},
	"a rewrite after a truncation": {
		"a trunc; a 0 AA; a sync; b empty; b trunc; b 0 BBB; b close; a 2 AA; a close", "AAAA", "BBB",
	},
	"copytruncate": {"a trunc; a 0 AA; a sync; b empty; a 2 A; a sync; b empty; a 3 A; a close", "...A", ""},
	"copytruncate that is slow to close": {
		"a trunc; a 0 AA; a sync; b open; b size 0; a 2 AA; a close; b close", "..AA", "",
	},
	"a reader's lock after a rewrite": {
		"a trunc; a 0 A; a sync; b trunc; b 0 BBB; b close; a lockedcat; a 1 A; a close", "AA", "BBB",
	},
	"a reader's lock before the first byte": {
		"a trunc; b trunc; b 0 BBB; b close; a lockedcat; a 0 A; a close", "A", "BBB",
	},
	"a reader's lock beside an edit": {
		"c put old; a open; a 0 A; a sync; b trunc; b 0 BBBB; b close; a lockedcat; a 1 A; a close", "AAd", "BBBB",
	},
	"a sparse output that loses before its close": {
		"a trunc; b trunc; a 0 A; a 2 A; a sync; b 0 B; b close; a close", "B", "A.A",
	},
	"a rank that overwrites another's part": {"a trunc; b trunc; b 0 B; b sync; a 1 A; a close; b 1 B; b close", "BB", "BA?"},
	"a job that also appends": {
		"a trunc; a 0 A; a sync; a log; a append a; a sync; b open; b size 0; b 0 BBB; b close; a 2 A; a close", "AaA", "BBB",
	},
	"a job whose append goes on to its rerun": {
		"a trunc; a 0 A; a sync; a log; a append a; b trunc; b 0 B; b close; a 1 A; a close", "AA", "Ba?",
	},
	"a job whose append goes on to a rewrite by ftruncate": {
		"a trunc; a 0 A; a sync; a log; a append a; b open; b size 0; b 0 B; b close; a 1 A; a close", "AA", "Ba",
	},
	"copytruncate of a job that also appends": {
		"a trunc; a 0 AA; a sync; b empty; a log; a append a; a sync; a 2 A; a close", "a.A", "",
	},
	"two outputs that begin alike": {
		"a trunc; b trunc; a 0 --; a sync; b 0 --; b sync; a 0 A; a sync; b 0 BB; b close; a 1 A; a close", "AA", "BB",
	},
	"two outputs that differ in their last header": {
		"a trunc; b trunc; b 0 -; b sync; a 0 -xx; a sync; a 0 A; a close; b 1 x; b sync; b 0 B; b close", "Bx", "",
	},
	"an output that ends in an append": {"a trunc; b trunc; a log; b 0 BBB; b close; a 0 A; a append a; a close", "Aa", "BBB"},
	"copytruncate of a log that another has added to": {
		"a trunc; a 0 A; a sync; b open; b log; b append b; b close; a empty; a 1 A; a close", ".A", "",
	},
	"a rank that only made the file": {"b open; a trunc; a 0 hA; a close; b 2 B; b sync; b 0 H; b close", "HAB", ""},
	"a rank that reads the header first": {
		"b trunc; a trunc; a 0 hA; a close; b 2 B; b sync; b read; b 0 H; b close", "HAB", "",
	},
	"a rank that reserves room": {"a trunc; b trunc; a reserve 2; a sync; a 0 A; b 1 B; a close; b close", "AB", ""},
	"a lock beside another opener": {
		"a trunc; a waits; b trunc; b 0 B; b close; b trunc; b 0 B; b close; a lock; a 0 A; a close", "A", "",
	},
	"an emptier beside a lock": {"a open; a waits; b trunc; b 0 B; b close; c put CCC; a lock; a append A; a close", "A", "CCC"},
	"an emptier with a size beside an appender": {
		"a trunc; a size 2; a log; c put CCC; a append a; a sync; a 0 A; a close!", "A.?", "CCCa?",
	},
	"a close between the ftruncate and the rewrite": {
		"a trunc; a 0 AA; a sync; b open; b size 0; a close; b 0 B; b close", "B", "AA",
	},
	"a maker with O_TRUNC that begins beside the other's bytes": {
		"a trunc; b trunc; b 1 BB; b sync; a 0 A; a sync; a 1 A; a close; b close!", "AA", ".BB?",
	},
	"a sparse rewrite after another's finish": {
		"a trunc; a 0 AA; a sync; b open; a close; b size 0; b size 2; b close", "..", "",
	},
	"ranks that are removed":                                  {"a trunc; b open; a 0 A; a sync; a rm; b 1 B; b sync; a 0 C; a sync; b 2 B; b sync; a close; c restore; b close", "CBB", ""},
	"an old write is not made again in the trash":             {"c put old; a open; b open; a 0 A; a rm; a sync; b 0 B; b sync; a 1 A; a close; c restore; b close", "BAd", ""},
	"a removed log that is cut":                               {"a trunc; a log; a append aa; a sync; a rm; a append bb; a sync; a size 3; a append c; a close; c restore", "aabc", ""},
	"a job that is restored, and read":                        {"a trunc; a 0 A; a sync; b rm; a 1 B; a sync; b restore; a 2 C; a sync; a read; a cat; a 0 D; a close", "DBC", ""},
	"a lock's holder leaves a restored file alone":            {"c put old; a open; a lock; a rm; c restore; b open; b lock; b 0 B; b close; a 3 A; a sync; a 0 A; a close", "Bld", "AldA"},
	"a restore of the first item":                             {"a trunc; b open; a 0 A; a sync; a rm; a 1 A; a sync; b 3 B; b sync; c item 0; a 2 A; a close; b close", "AAAB", ""},
	"a restore of a superseded item":                          {"a trunc; a log; a rm; a append a; a sync; a append b; a sync; c item 1; a close", "ab", ""},
	"copytruncate of a restored log":                          {"c put old; a open; a log; a append a; a sync; b rm; b restore; b empty; a append b; a close", "b", ""},
	"a rewrite of a restored output":                          {"a trunc; a 0 AA; a sync; b rm; b restore; b open; b size 0; b 0 B; b close; a 2 A; a close", "AAA", "B"},
	"a locker's append leaves a restored file alone":          {"c put old; a open; a lock; a log; a rm; c restore; b open; b lock; a append a; a close; b close", "old", "olda"},
	"a lock follows its restored file":                        {"c put old; a open; a lock; a log; b rm; c restore; a append a; a sync; b open; b busy; a close; b lock; b close", "olda", ""},
	"a lock from after the removal follows":                   {"c put old; a open; b rm; a lock; a 0 A; a sync; c restore; a 1 A; a sync; b open; b busy; a unlock; b lock; a busy; b close; a close", "AAd", ""},
	"a released lock is not taken again on the old file":      {"c put old; a open; a lock; a 0 A; a unlock; b rm; c restore; a 1 A; a sync; b open; b lock; a busy; b close; a close", "AAd", ""},
	"a lock after a restore shows the newest bytes":           {"c put old; a open; b open; b 0 B; b close; b rm; c restore; a lock; a 1 A; b open; b busy; a close; b close", "BAd", ""},
	"a lock that has missed a change stays in the trash":      {"c put old; a open; b open; b 0 B; b close; b rm; a lock; c restore; a 0 A; a sync; a unlock; b open; b lock; b close", "Bld", "Ald?"},
	"a write that has outlived its lock stays in the trash":   {"c put old; a open; a rm; a lock; a 0 A; a unlock; c restore; a close", "old", "Ald"},
	"a log that was locked is restored":                       {"c put old; a open; a log; a lock; a append a; a unlock; b rm; a append b; a sync; c restore; a close", "oldab", ""},
	"a maker that locks through a second descriptor":          {"a open; a twin; c put CCC; a lock; a append A; a close", "ACC", ""},
	"an emptier that reads through a second descriptor":       {"a trunc; a twin; c put CCC; a lock; a read; a append A; a close", "ACC", ""},
	"a rotated log that its maker cuts":                       {"a newlog; c put C; a writes aa; a sync; a size 2; a close", "Ca", ""},
	"a rank that is overwritten is told":                      {"a trunc; b trunc; a 0 A; a sync; b 1 BB; b sync; a 1 A; a close; b close!", "AA", ".BB?"},
	"a rank that drops a closed one is told":                  {"a trunc; b trunc; a 0 A; a sync; b 1 BB; b close; a 1 A; a close!", "AA?", "ABB?"},
	"a rank that wins back from a closed one is told":         {"a trunc; b trunc; a 0 -; a sync; b 2 B; b 0 H; b close; a 1 A; a close!", "-A?", "H.B"},
	"a rank that wins back by its header is told":             {"a trunc; b trunc; a 0 -; a sync; b 0 H; b sync; b 2 B; b close; a 0 G; a sync; a 1 A; a close!", "GA?", "H.B"},
	"a rank that wins back before the other's finish is told": {"a trunc; b trunc; a 0 -; a sync; b 2 B; b 0 H; b sync; a 1 A; a close!", "-A?", "H.B?"},
	"a job that wins back from one with zeros":                {"a trunc; b trunc; a 0 A; a sync; b 0 B.B; b close; a 1 A; a close", "AA", "B.B"},
	"a job that wins back from a sparse one":                  {"a trunc; b trunc; a 0 A; a sync; b 0 B; b 2 B; b close; a 1 A; a sync; a 2 A; a close", "AAA", "B.B"},
	"a job that wins back from one that filled its gap":       {"a trunc; b trunc; a 0 A; a sync; b 0 B; b 2 B; b sync; b 1 B; b close; a 1 A; a close", "AA", "BBB"},
	"a job that wins back from a sparse rerun":                {"a trunc; a 0 A; a sync; b trunc; b 2 B; b close; a 1 A; a close", "AA", "..B"},
	"a maker that locks through a later descriptor":           {"a open; c put CCC; a twin; a lock; a append A; a close", "ACC", ""},
	"a second restore of the first item":                      {"a trunc; a 0 A; a sync; a rm; a 1 A; a sync; c item 0; b rm; c item 1; a 2 A; a close", "AAA", ""},
	"the bytes of a third writer":                             {"a trunc; b trunc; c open; c 0 CC; c close; a 1 A; a close; b close", "CA", ""},
	"the bytes of a third writer, and then of a rival":        {"a trunc; b trunc; c open; c 1 C; c close; a 0 A; a close; b 0 BB; b close", "BB", "AC"},
	"a closed output before a rival's bytes":                  {"a trunc; b trunc; b 1 B; b sync; a 0 A; a close; b 2 B; b sync; b 0 B; b close", "BBB", "A"},
	"an unlock's save follows a restore":                      {"c put old; a open; a lock; b rm; a 0 A; a sync; c restore; a 1 A; a unlock; b open; b lock; b 2 B; b close; a close", "AAB", ""},
	"an unlock's save leaves another holder alone":            {"c put old; a open; a lock; b rm; a 0 A; a sync; c restore; b open; b lock; a 1 A; a unlock; b 2 B; b close", "AlB?", "AAd?"},
	"a rival's zeros":                                         {"a trunc; b trunc; a 0 ..AA; a close; b 0 B; b close", "B", "..AA"},
	"a rival's zeros after one header":                        {"a trunc; b trunc; a 0 H.A; a close; b 0 H; b sync; b 1 B; b close", "HB", "H.A"},
	"a rival's zeros, and a finish by hand":                   {"a trunc; b trunc; a 0 ..AA; a close; b dies; c finish; b 0 B; b close", "B", "..AA"},
	"a hole in place of a rival's zeros":                      {"a trunc; b trunc; a 0 A.A; a close; b 0 B; b sync; b 2 B; b sync; b 1 B; b close", "BBB", "A.A"},
	"a rank that reaches its filler in a later save":          {"a trunc; b trunc; a reserve 2; a 2 A; a sync; b 0 B; b sync; b 1 B; a close; b close", "BBA", ""},
	"the header of a closed output":                           {"a trunc; b trunc; a 0 H; a sync; b 0 HBB; b close; a 0 G; a close", "G", "HBB"},
	"the header of a closed output, and then its body":        {"a trunc; b trunc; a 0 H; a sync; b 0 HB; b close; a 0 G; a sync; a 1 A; a close", "GA", "HB"},
	"the header of a closed rank is written again":            {"a trunc; b trunc; a 0 H; a sync; b 0 HB; b close; a 0 H; a 2 A; a close", "HBA", ""},
	"a log's maker is no rank":                                {"a newlog; b trunc; b 0 B; b sync; a writes aa; a close; b 1 B; b close", "BB", "Baa?"},
	"a log's maker beside a sparse job":                       {"a newlog; b trunc; b 1 B; b sync; a writes aa; a close; b 0 BBB; b close", "BBB", ".Baa?"},
	"ranks beside a lock file are removed twice":              {"c put ..; a holds; a open; b open; c rm; c restore; c rm; b 1 B; b sync; a 0 A; a sync; c restore; a close; b close", "AB", ""},
	"a sparse output that has looked at its rewrite":          {"b trunc; a trunc; b close; a 1 A; a sync; b open; b size 0; b 0 BB; b close; a cat; c put C; a close", "C", ".A"},
	"a maker's second descriptor locks a rival's bytes":       {"a open; a twin; b trunc; b 0 BBB; b close; a lock; a append A; a close", "ABB", ""},
	"a writer's own lock":                                     {"a trunc; b trunc; b 0 BBB; b close; a lock; a 0 A; a close", "ABB", ""},
}

func TestWritersShareAFileUntilOneChangesAnothersBytes(t *testing.T) {
	t.Parallel()
	for name, want := range rivalStories {
		for _, scale := range []int{1, 70_000} { // The larger bytes are in chunks.
			t.Run(fmt.Sprint(name, "/", scale), func(t *testing.T) {
				s := story{rig: newRig(t), scale: scale, machines: map[string]mounted{}, files: map[string]*os.File{}}
				for step := range strings.SplitSeq(want.steps, "; ") {
					t.Log(step)
					if step, fails := strings.CutSuffix(step, "!"); fails {
						s.fails(s.do(strings.Fields(step)), syscall.EIO)
					} else {
						s.ok(s.do(strings.Fields(step)))
					}
					s.settle()
				}
				if got := s.result("/f"); got != want.tree {
					t.Errorf("the tree has %q, not %q", got, want.tree)
				}
				if got := s.trashResults(); want.inTrash != "" && !slices.Contains(got, want.inTrash) {
					t.Errorf("the trash has %q, and not %q", got, want.inTrash)
				}
			})
		}
	}
}

func TestNoPartOfRanksThatAreRemovedPassesForWhole(t *testing.T) {
	for _, order := range []string{"a sync; b sync", "b sync; a sync"} {
		t.Run(order, func(t *testing.T) {
			s := story{rig: newRig(t), scale: 70_000, machines: map[string]mounted{}, files: map[string]*os.File{}}
			for step := range strings.SplitSeq("a trunc; b trunc; c rm; a 0 HA; b 0 H; b 2 B; "+order, "; ") {
				s.ok(s.do(strings.Fields(step)))
			}
			s.fails(s.files["b"].Close(), syscall.ESTALE)
			s.fails(s.files["a"].Close(), syscall.ESTALE)
			s.settle()
			for _, item := range s.trashResults() {
				if !strings.HasSuffix(item, "?") && item != "HAB" {
					t.Errorf("%q passes for whole", item)
				}
			}
		})
	}
}

func TestARankThatALockKeepsFromItsRestoredFileLeavesNoWholePart(t *testing.T) {
	s := story{rig: newRig(t), scale: 1, machines: map[string]mounted{}, files: map[string]*os.File{}}
	for step := range strings.SplitSeq("c put ..; a holds; a open; b open; c rm; c restore; b 1 B; b close; a 0 A", "; ") {
		s.ok(s.do(strings.Fields(step)))
	}
	s.fails(s.files["a"].Close(), syscall.ESTALE)
	s.settle()
	if got := s.trashResults(); slices.Contains(got, "A.") || !slices.Contains(got, "A.?") {
		t.Errorf("the trash has %q", got)
	}
}

func TestARanksHeaderOverReservedZerosPartsNobody(t *testing.T) {
	s := story{rig: newRig(t), scale: 512, machines: map[string]mounted{}, files: map[string]*os.File{}}
	for step := range strings.SplitSeq("a trunc; b trunc; a 0 .; a sync; b 2 B; b 0 H; b close; a 1 A; a close", "; ") {
		s.ok(s.do(strings.Fields(step)))
		s.settle()
	}
	s.holds("/f", string(s.bytes("HAB")))
}

// A job that leaves gaps makes the same calls as a rank, for which the other's zeros only keep a place.
func TestAJobThatWritesOnlyOverARivalsZerosIsNotMixedWithIt(t *testing.T) {
	known.Bug(t)
	s := story{rig: newRig(t), scale: 1, machines: map[string]mounted{}, files: map[string]*os.File{}}
	for step := range strings.SplitSeq("a trunc; b trunc; a 0 H.A; a close; b 1 B; b sync; b 0 H; b close", "; ") {
		s.ok(s.do(strings.Fields(step)))
		s.settle()
	}
	s.holds("/f", "HB")
}

func TestALockBesideAWriterOfReplacedBytesIsRefused(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.openSynced(m, "f", "old")
	locker := r.open(m.at("f"), 0, "")
	r.ok(os.WriteFile(r.mount(Config{}).at("f"), []byte("new"), 0o644))
	r.fails(flock(locker, syscall.LOCK_EX), syscall.ESTALE)
	r.ok(flock(r.open(m.at("f"), 0, ""), syscall.LOCK_EX))
}

func TestZerosWithinARivalsBytesAreNoFiller(t *testing.T) {
	r := newRig(t)
	a, b := r.open(r.mount(Config{}).at("f"), os.O_CREATE|os.O_TRUNC, ""), r.open(r.mount(Config{}).at("f"), os.O_TRUNC, "")
	half := strings.Repeat("B", 70_000)
	r.more(b, half+"\x00\x00\x00\x00"+half)
	r.ok(b.Close())
	r.settle()
	_, err := a.WriteAt([]byte("AAAA"), int64(len(half)))
	r.ok(err)
	r.fails(a.Close(), syscall.EIO)
}

// story is a rig in which each byte of a step stands for scale bytes.
type story struct {
	*rig
	scale    int
	machines map[string]mounted
	files    map[string]*os.File
}

func (s story) do(words []string) (err error) {
	who, last := words[0], words[len(words)-1]
	if _, known := s.machines[who]; !known {
		s.machines[who] = s.mount(Config{})
	}
	path, file := s.machines[who].at("f"), s.files[who]
	switch words[1] {
	case "open":
		s.files[who] = s.open(path, os.O_CREATE, "")
	case "trunc":
		s.files[who] = s.open(path, os.O_CREATE|os.O_TRUNC, "")
	case "log":
		s.files[who+" too"] = s.open(path, os.O_APPEND, "")
	case "append":
		_, err = s.files[who+" too"].Write(s.bytes(last))
	case "twin": // The first descriptor becomes that of "append".
		s.files[who+" too"], s.files[who] = file, s.open(path, 0, "")
	case "newlog":
		s.files[who] = s.open(path, os.O_CREATE|os.O_APPEND, "")
	case "writes":
		_, err = file.Write(s.bytes(last))
	case "waits":
		s.files[who+" too"] = s.open(path, os.O_TRUNC, "")
	case "read":
		_, err = file.ReadAt(make([]byte, s.scale), 0)
	case "reserve":
		_, err = file.WriteAt([]byte{0}, s.offset(last)-1)
	case "size":
		return file.Truncate(s.offset(last))
	case "empty":
		return os.Truncate(path, 0)
	case "sync":
		return file.Sync()
	case "close":
		if second := s.files[who+" too"]; second != nil {
			err = second.Close()
		}
		return errors.Join(err, file.Close())
	case "lock":
		return flock(file, syscall.LOCK_EX)
	case "unlock":
		return flock(file, syscall.LOCK_UN)
	case "holds": // Another program has the lock of a file that has been removed.
		s.ok(flock(s.open(path+".lock", os.O_CREATE, ""), syscall.LOCK_EX))
		return os.Remove(path + ".lock")
	case "busy":
		s.fails(flock(file, syscall.LOCK_EX|syscall.LOCK_NB), syscall.EAGAIN)
	case "cat":
		_, err = os.ReadFile(path)
	case "lockedcat":
		reader := s.openToRead(path)
		s.ok(flock(reader, syscall.LOCK_SH))
		return reader.Close()
	case "put":
		_, err = s.other.Put(s.Context(), "/f", s.bytes(last), client.PutOptions{Replace: true, Force: true})
	case "rm":
		return os.Remove(path)
	case "restore":
		_, err = s.other.RestorePath(s.Context(), "/f", client.RestoreOptions{})
	case "item":
		var ids []string
		for item, err := range s.other.Trash(s.Context()) {
			s.ok(err)
			ids = append(ids, item.Id)
		}
		_, err = s.other.RestoreTrash(s.Context(), ids[last[0]-'0'], "")
	case "dies":
		s.endLeases()
	case "finish":
		s.declareWhole("/f")
	default:
		_, err = file.WriteAt(s.bytes(last), s.offset(words[1]))
	}
	return err
}

func (s story) offset(word string) int64 {
	n, err := strconv.Atoi(word)
	s.ok(err)
	return int64(n * s.scale)
}

func (s story) bytes(text string) (data []byte) {
	for _, c := range []byte(strings.ReplaceAll(text, ".", "\x00")) {
		data = append(data, slices.Repeat([]byte{c}, s.scale)...)
	}
	return data
}

func (s story) result(path string) string {
	data, info, err := s.other.WithUnfinished().ReadFile(s.Context(), path)
	s.ok(err)
	var text string
	for run := range slices.Chunk(data, s.scale) {
		text += string(run[:1])
	}
	s.same(path, data, nil, string(s.bytes(text)))
	if info.Unfinished {
		text += "?"
	}
	return strings.ReplaceAll(text, "\x00", ".")
}

func (s story) trashResults() (results []string) {
	for item, err := range s.other.Trash(s.Context()) {
		s.ok(err)
		s.committed(s.other.Begin().RestoreTrash(item.Id, "/"+item.Id).Commit(s.Context()))
		results = append(results, s.result("/"+item.Id))
	}
	return results
}
