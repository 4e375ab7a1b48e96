package parallel_test

import (
	"cmp"
	"math/rand/v2"
	"testing"

	"github.com/coppicefs/coppice/internal/base/parallel"
)

func TestEachTaskIsDoneOnceByOneWorker(t *testing.T) {
	for _, c := range []struct{ tasks, workers int }{{0, 0}, {1, 8}, {1000, 1}, {1000, 8}} {
		byTask, byWorker := make([]int, c.tasks), make([]int, c.workers)
		parallel.Each(c.tasks, c.workers, func(worker, task int) {
			byTask[task]++
			byWorker[worker]++
		})
		total := 0
		for _, calls := range byWorker {
			total += calls
		}
		for task, calls := range byTask {
			if calls != 1 || total != c.tasks {
				t.Fatalf("%+v: task %d had %d of %d calls", c, task, calls, total)
			}
		}
	}
}

func TestSort(t *testing.T) {
	for _, n := range []int{0, 1023, 1024, 5003} {
		items := rand.New(rand.NewPCG(1, 2)).Perm(n)
		parallel.Sort(items, cmp.Compare)
		for i, item := range items {
			if item != i {
				t.Fatalf("of %d items, %d is at %d", n, item, i)
			}
		}
	}
}
