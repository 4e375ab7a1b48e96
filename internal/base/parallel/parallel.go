// Package parallel shares short tasks among cores, for a caller that others are waiting for.
package parallel

import (
	"slices"
	"sync"
	"sync/atomic"
)

// Each calls do once for each task, and returns when all those calls have. Calls with one worker never overlap.
//
// The caller is worker 0, and waits for the tasks, not for the other workers. In a busy process one of those may not
// start for milliseconds, and by then there is nothing left for it.
func Each(tasks, workers int, do func(worker, task int)) {
	var taken atomic.Int64
	var unfinished sync.WaitGroup
	unfinished.Add(tasks)
	work := func(worker int) {
		for task := int(taken.Add(1)) - 1; task < tasks; task = int(taken.Add(1)) - 1 {
			do(worker, task)
			unfinished.Done()
		}
	}
	for worker := 1; worker < min(tasks, workers); worker++ {
		go work(worker)
	}
	work(0)
	unfinished.Wait()
}

// Sort is slices.SortFunc, on four cores if there are enough items to be worth that.
func Sort[T any](items []T, compare func(a, b T) int) {
	const parts, fewest = 4, 1024
	n := len(items)
	if n < fewest {
		slices.SortFunc(items, compare)
		return
	}
	part := func(i int) []T { return items[i*n/parts : (i+1)*n/parts] }
	Each(parts, parts, func(_, i int) { slices.SortFunc(part(i), compare) })
	halves := appendMerged(make([]T, 0, n), part(0), part(1), compare)
	middle := len(halves)
	halves = appendMerged(halves, part(2), part(3), compare)
	appendMerged(items[:0], halves[:middle], halves[middle:], compare)
}

func appendMerged[T any](out, a, b []T, compare func(a, b T) int) []T {
	for len(a) > 0 && len(b) > 0 {
		if compare(a[0], b[0]) <= 0 {
			out, a = append(out, a[0]), a[1:]
		} else {
			out, b = append(out, b[0]), b[1:]
		}
	}
	return append(append(out, a...), b...)
}
