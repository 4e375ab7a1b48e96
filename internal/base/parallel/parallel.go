// Package parallel shares short tasks among cores, for a caller that others are waiting for.
package parallel

import (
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
