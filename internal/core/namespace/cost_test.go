package namespace_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
)

var full = flag.Bool("full", false, "use trees of millions of entries")

// scaled returns n under -full, and otherwise a fiftieth of it.
func scaled(n int) int {
	if *full {
		return n
	}
	return n / 50
}

const depth11 = "/1/2/3/4/5/6/7/8/9/10/11"

// fill makes a directory of n files with random names, and returns one of them.
func (h *history) fill(dir string, n int) (file string) {
	h.do("mkdir -p %s", dir)
	random := rand.New(rand.NewPCG(1, uint64(n)))
	for range n {
		file = fmt.Sprintf("%s/sample-%016x.vcf", dir, random.Uint64())
		_, err := h.Do(&api.Op{Op: &api.Op_Put{Put: &api.Put{Path: file, Content: &api.Put_Data{Data: []byte(file[len(file)-20:])}}}})
		must(h.t, err)
	}
	return file
}

type cost struct{ read, written, bytes int }

// measure returns what do costs on a checkpointed tree with nothing cached, the next checkpoint included.
func (h *history) measure(do func()) cost {
	before := h.checkpoint()
	h.next()
	loads, bytes := h.blocks.Counts()
	do()
	after := h.checkpoint()
	moreLoads, moreBytes := h.blocks.Counts()
	c := cost{read: moreLoads - loads, bytes: moreBytes - bytes}
	if !after.Children.Same(before.Children) {
		c.written = h.newest(after)
	}
	return c
}

// newest counts the nodes beneath dir that the last checkpoint wrote.
func (h *history) newest(dir *namespace.Entry) int {
	if ref := dir.Children.Ref(); ref == nil || ref.Pack.Number != h.checkpoints {
		return 0
	}
	node, err := h.Root(dir.Children)
	must(h.t, err)
	n := 1
	for _, child := range node.Children {
		n += h.newest(&namespace.Entry{Children: child})
	}
	for _, e := range node.Values {
		n += h.newest(e)
	}
	return n
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestAHugeDirectory(t *testing.T) {
	h, n := newHistory(t, namespace.Format.Fanout), scaled(2_000_000)
	h.fill(depth11, n)
	c := h.measure(func() { h.do("put %s/sample-8.vcf data", depth11) })
	t.Logf("one create at depth 12 among %d entries: %+v", n, c)
	if c.bytes >= 64<<10 {
		t.Errorf("it wrote %d bytes", c.bytes)
	}

	listed, before, grown := 0, liveHeap(), int64(0)
	for _, err := range h.List(h.stat(depth11).Entry, namespace.Listing{}) {
		must(t, err)
		if listed++; listed%(n/8) == 0 {
			h.do("put %s/z%d", depth11, listed) // ahead of the listing
			grown = max(grown, liveHeap()-before)
		}
	}
	t.Logf("listing it held at most %d bytes", grown)
	if listed != n+1 || grown > 256<<10 {
		t.Errorf("listed %d of %d entries, holding %d bytes", listed, n+1, grown)
	}
}

func TestWholeDirectoriesCostTheSameAtAnySize(t *testing.T) {
	n := scaled(1_000_000)
	small, large := newHistory(t, namespace.Format.Fanout), newHistory(t, namespace.Format.Fanout)
	for h, files := range map[*history]int{small: 10, large: n} {
		h.fill("/runs/a", files)
		h.do("mkdir /archive; mkdir /runs/other")
	}
	create := large.measure(func() { large.do("put /runs/file") })
	small.do("put /runs/file")
	for _, op := range []string{"du", "cp /runs/a /runs/b", "mv /runs/a /archive/a", "rm -r /runs/b seen=%d"} {
		costOn := func(h *history) cost {
			return h.measure(func() {
				if op != "du" {
					h.do("%s", strings.ReplaceAll(op, "%d", fmt.Sprint(h.version-1)))
				} else if files := h.stat("/runs/a").Files; files != 10 && files != uint64(n) {
					t.Errorf("du counts %d files", files)
				}
			})
		}
		a, b := costOn(small), costOn(large)
		t.Logf("%-24s 10 files: %+v; %d files: %+v; one create: %+v", op, a, n, b, create)
		if a.read != b.read || a.written != b.written || op[:2] == "cp" && b.written != create.written {
			t.Errorf("%s: the costs differ", op)
		}
	}
}

func TestDiffCostsWhatChanged(t *testing.T) {
	h, n := newHistory(t, namespace.Format.Fanout), scaled(10_000_000)
	var files []string
	for i := range 10 {
		// Half of the files are in five huge directories, and half in five thousand.
		if dir := fmt.Sprintf("/projects/%d", i); i < 5 {
			files = append(files, h.fill(dir, n/10))
		} else {
			for run := range 1000 {
				if file := h.fill(fmt.Sprintf("%s/runs/%d/out", dir, run), n/10_000); run == 500 {
					files = append(files, file)
				}
			}
		}
		h.checkpoint()
	}
	before := h.next()
	for i, file := range files {
		h.do([]string{"rm %s", "put %s changed -replace", "put %s.new"}[i%3], file)
	}
	after, differences := h.checkpoint(), 0
	c := h.measure(func() {
		for _, err := range h.Diff("/", before, after) {
			must(t, err)
			differences++
		}
	})
	t.Logf("a diff of %d changes in %d files read %d blocks", differences, before.Files, c.read)
	if differences != 10 || c.read > 200 {
		t.Fail()
	}
}

func TestATreeAMillionDeep(t *testing.T) {
	h, depth := newHistory(t, namespace.Format.Fanout), scaled(1_000_000)
	h.do("mkdir /a; put /a/f")
	wrap := optest.Ops("mkdir /b; mv /a /b/a; mv /b /a")
	for range depth {
		for _, op := range wrap {
			_, err := h.Do(op)
			must(t, err)
		}
	}
	dirty := h.next()
	checkpointed := h.checkpoint()
	for d, err := range h.Diff("/", dirty, checkpointed) {
		t.Fatalf("checkpointing changed %.50s: %v", d.Path, err)
	}
	bottom := strings.Repeat("/a", depth+1)
	if checkpointed.Dirs != uint64(depth+1) || h.stat(bottom+"/f").IsDir() {
		t.Errorf("the root counts %d directories", checkpointed.Dirs)
	}
	if rest := h.list(checkpointed, namespace.Listing{Recursive: true, After: bottom[1:]}); len(rest) != 1 {
		t.Errorf("%d entries follow the deepest directory", len(rest))
	}
}

func TestADirectoryCopiedIntoItself(t *testing.T) {
	h := newHistory(t, 4)
	h.do("mkdir /a; put /a/f x")
	refused := 0
	for i := range 70 {
		if _, err := h.apply(optest.Parse(fmt.Sprintf("cp /a /a/%d", i))); errors.Is(err, api.Code_OVER_QUOTA) {
			refused++
		}
	}
	root := h.checkpoint()
	if _, bytes := h.blocks.Counts(); refused != 9 || root.Files != 1<<61 || bytes > 1<<20 {
		t.Errorf("%d copies were refused, leaving %d files in %d bytes", refused, root.Files, bytes)
	}
}

func TestCopiesLeaveRoomForOtherFiles(t *testing.T) {
	h := newHistory(t, 4)
	h.do("mkdir /a; put /a/f x; mkdir /sizes")
	for i := range 70 {
		h.apply(optest.Parse(fmt.Sprintf("cp /a /sizes/%d", i)))
		h.apply(optest.Parse(fmt.Sprintf("cp /a /a/%d", i)))
	}
	for i := 69; i >= 0; i-- { // fill what is left, with ever smaller copies
		h.apply(optest.Parse(fmt.Sprintf("cp /sizes/%d /fill%d", i, i)))
	}
	for i := range 100 {
		h.do("put /mine%d x", i)
	}
}
