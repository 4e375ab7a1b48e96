package namespace_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
)

// TestScripts tells the stories in testdata, with and without checkpointing.
//
//	commit                     makes one version from the operations that follow
//	restore at=V path=P ...    makes one in which P is as it was; the rest is as for cp
//	tree [moves]               prints every entry with its stamps, or with what moves left on it
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata/races", func(t *testing.T, file string) {
		for _, checkpoint := range []bool{false, true} {
			s := &story{newHistory(t, 2), map[uint64]*namespace.Entry{}}
			datadriven.RunTest(t, file, func(t *testing.T, d *datadriven.TestData) string {
				if checkpoint {
					s.checkpoint()
				}
				return s.tell(t, d)
			})
		}
	})
}

type story struct {
	*history
	versions map[uint64]*namespace.Entry
}

func (s *story) tell(t *testing.T, d *datadriven.TestData) string {
	var out strings.Builder
	report := func(op string, err error) {
		if err != nil {
			fmt.Fprintf(&out, "refused %s\n  %v\n", op, err)
		}
	}
	switch d.Cmd {
	case "tree":
		return s.draw(d.HasArg("moves"))
	case "commit":
		for line := range strings.SplitSeq(d.Input, "\n") {
			_, err := s.apply(optest.Parse(line))
			report(line, err)
		}
	case "restore":
		op, at := &api.Copy{Replace: true}, uint64(0)
		d.ScanArgs(t, "at", &at)
		d.ScanArgs(t, "path", &op.To)
		d.MaybeScanArgs(t, "seen", &op.Seen)
		old, err := s.Lookup(s.versions[at], op.GetTo())
		must(t, err)
		_, err = s.External(op, s.checkpointed(old.Entry))
		report("restore", err)
	default:
		d.Fatalf(t, "unknown command")
	}
	version := s.version
	s.versions[version] = s.next()
	return fmt.Sprintf("%sversion %d", &out, version)
}

func (s *story) draw(moves bool) string {
	var out strings.Builder
	root := s.Freeze()
	for _, e := range append([]namespace.Named{{Entry: root}}, s.list(root, namespace.Listing{Recursive: true})...) {
		marks := fmt.Sprintf("attached=%d changed=%d", e.Attached, e.Changed)
		if moves {
			marks = fmt.Sprintf("moved=%d arrived=%d", e.Moved, e.Arrived)
		}
		fmt.Fprintf(&out, "%-28s %s\n", "/"+e.Name, marks)
	}
	return out.String()
}

// Each of n analysts moves a directory into the next one's, and the last into the first's.
// Whatever the order, exactly one is refused, even if all follow their directories as they go.
func TestRingsOfMovesInEveryOrder(t *testing.T) {
	for n := 2; n <= 5; n++ {
		for _, order := range permutations(n) {
			h := newHistory(t, 2)
			for i := range n {
				h.do("mkdir /%d; put /%d/result", i, i)
			}
			cycles := 0
			for _, i := range order {
				from, into := h.whereIs(fmt.Sprint(i)), h.whereIs(fmt.Sprint((i+1)%n))
				if _, err := h.apply(optest.Parse(fmt.Sprintf("mv %s %s/%d", from, into, i))); errors.Is(err, api.Code_CYCLE) {
					cycles++
				}
			}
			if all := h.list(h.checkpoint(), namespace.Listing{Recursive: true}); cycles != 1 || len(all) != 2*n {
				t.Errorf("order %v: %d cycles refused, leaving %v", order, cycles, pathsOf("/", all))
			}
		}
	}
}

func (h *history) whereIs(name string) string {
	paths := pathsOf("/", h.list(h.Freeze(), namespace.Listing{Recursive: true}))
	return paths[slices.IndexFunc(paths, func(p string) bool { return strings.HasSuffix(p, "/"+name) })]
}

func permutations(n int) (all [][]int) {
	if n == 0 {
		return [][]int{nil}
	}
	for _, rest := range permutations(n - 1) {
		for i := range n {
			all = append(all, slices.Insert(slices.Clone(rest), i, n-1))
		}
	}
	return all
}
