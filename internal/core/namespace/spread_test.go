package namespace_test

import (
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
)

type spreadJob struct {
	op    *api.Op
	scope namespace.Scope
	path  string
}

// answer does the job, and returns all that its client could be told.
func (j spreadJob) answer(e *namespace.Editor) (*api.Found, error) {
	if _, err := e.Do(j.op); err != nil {
		return &api.Found{Error: &api.Error{Code: api.CodeOf(err)}}, err
	}
	parent, err := e.IDAt(path.Dir(j.path))
	answer := &api.Found{Path: string(parent[:]), Error: api.AsError(err)}
	if found, err := e.Identify(j.path); err == nil {
		answer.Entry = found.Describe("")
	}
	return answer, nil
}

// drawJob picks from few names, so that jobs collide, and from ones that sort awkwardly around "/".
func drawJob(rng *rand.Rand) spreadJob {
	below := func(dir string) string {
		for range 1 + rng.IntN(3) {
			dir += "/" + []string{"a", "a-b", "b"}[rng.IntN(3)]
		}
		return dir
	}
	dir := []string{"", below(""), below(""), below(below(""))}[rng.IntN(4)]
	path, other := below(dir), below(dir)
	if rng.IntN(3) == 0 {
		wide := func() string { return fmt.Sprintf("/a/%d%s", rng.IntN(40), []string{"", "-b", "/b"}[rng.IntN(3)]) }
		path, other = wide(), wide()
	}
	text := []string{
		"mkdir %s -p", "mkdir %s -p", "put %s data", "put %s/f data", "put %s/g more -replace", "rm %s", "rm %s/f",
		"mv %s " + other, "mv %s/f " + other + "/f -replace", "touch %s mtime=7", "guard %s seen=3 -unchanged", "quota %s entries=" + fmt.Sprint(200*rng.IntN(8)),
	}[rng.IntN(12)]
	op := optest.Parse(fmt.Sprintf(text, path))
	change := namespace.Change{From: op.GetMove().GetFrom(), Path: op.GetMove().GetTo() + op.GetPut().GetPath() +
		op.GetMkdir().GetPath() + op.GetRemove().GetPath() + op.GetUpdate().GetPath() + op.GetGuard().GetPath()}
	return spreadJob{op, change.Scope(), change.Path}
}

func TestSpreadingIsDoingInOrder(t *testing.T) {
	var spread atomic.Int64
	for seed := range uint64(36) {
		rng, blocks := rand.New(rand.NewPCG(seed, 0)), new(block.Memory)
		reader, root := namespace.NewReader(blocks), namespace.NewRoot()
		reader.Format = namespace.NewFormat([]int{2, 3, 64}[seed%3]) // the small ones make directories high enough to divide by range
		for version := uint64(2); version < 8; version++ {
			jobs, growth := make([]spreadJob, 600), namespace.Totals{}
			for i := range jobs {
				jobs[i] = drawJob(rng)
				growth = growth.Plus(namespace.Growth(jobs[i].op))
			}
			slices.SortFunc(jobs, func(a, b spreadJob) int { return a.scope.Compare(b.scope) })
			serial, parallel := namespace.NewEditor(reader, root), namespace.NewEditor(reader, root)
			serial.Begin(version, int64(version)*1000)
			parallel.Begin(version, int64(version)*1000)
			serial.BeforeFormat6, parallel.BeforeFormat6 = seed >= 30, seed >= 30

			scopes := make([]namespace.Scope, len(jobs))
			want, got := make([]*api.Found, len(jobs)), make([]*api.Found, len(jobs))
			for i, job := range jobs {
				scopes[i] = job.scope
				want[i], _ = job.answer(serial)
			}
			do := func(e *namespace.Editor, i int) bool {
				var err error
				got[i], err = jobs[i].answer(e)
				return err != block.ErrCold
			}
			left := parallel.Spread(scopes, growth, patchy{blocks}, do)
			for _, i := range left {
				do(parallel, i)
			}
			spread.Add(int64(len(jobs) - len(left)))
			for i := range jobs {
				if !proto.Equal(got[i], want[i]) {
					t.Fatalf("seed %d, version %d: %v gave %v, want %v", seed, version, jobs[i].op, got[i], want[i])
				}
			}
			root = parallel.Freeze()
			if !slices.EqualFunc(describeAll(t, reader, root), describeAll(t, reader, serial.Freeze()), func(a, b *api.Entry) bool { return proto.Equal(a, b) }) {
				t.Fatalf("seed %d, version %d: the trees differ", seed, version)
			}
			if version%2 == 0 {
				writer := block.NewWriter(block.PackID{Number: version}, blocks.Store)
				checkpointed, _ := namespace.NewCheckpointer(reader, writer, writer).Checkpoint(root)
				writer.Flush()
				root = &checkpointed
			}
		}
	}
	if spread.Load() < 5000 {
		t.Errorf("only %d jobs were spread, so little was tested", spread.Load())
	}
}

func describeAll(t *testing.T, r namespace.Reader, root *namespace.Entry) []*api.Entry {
	all := []*api.Entry{root.Describe("/")}
	for e, err := range r.List(root, namespace.Listing{Recursive: true, Seed: root.ID(namespace.ID{}, "")}) {
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, e.Describe(e.Name))
	}
	return all
}

func TestAJobCanIdentifyEachDirectoryAboveItsScope(t *testing.T) {
	e := namespace.NewEditor(namespace.NewReader(nil), namespace.NewRoot())
	e.Begin(2, 2000)
	var scopes []namespace.Scope
	for i := range 200 {
		dir := fmt.Sprint("/a/", i%5, "/", i%20)
		_, err := doText(t, e, "mkdir -p "+dir)
		must(t, err)
		scopes = append(scopes, namespace.ScopeOf(fmt.Sprint(dir, "/", i)))
	}
	slices.SortFunc(scopes, namespace.Scope.Compare)
	root := e.Freeze()
	left := e.Spread(scopes, namespace.Totals{}, nil, func(e *namespace.Editor, i int) bool {
		for at := string(scopes[i]); at != "/"; {
			at = path.Dir(at)
			got, err := e.Identify(at)
			want, _ := namespace.NewReader(nil).Identify(root, at)
			if err != nil || got.ID != want.ID || got.Changed != want.Changed {
				t.Errorf("%s is %x, not %x: %v", at, got.ID, want.ID, err)
			}
		}
		return true
	})
	if len(left) > 0 {
		t.Errorf("%d jobs were not spread", len(left))
	}
}
