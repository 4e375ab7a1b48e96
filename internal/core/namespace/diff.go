package namespace

import (
	"iter"
	"slices"
	"sync"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/codec"
)

// A diff that entered one directory after another would pay a round trip to the store for
// each. So it keeps what lies ahead as a list, in order, of differences and of directories that are yet to be
// compared. Each round fetches the first few directories together, and replaces each with what it finds there.
const (
	diffWindow      = 32 << 10 // A round looks at this many steps, and adds about as many at most.
	diffDirectories = 2048     // A round compares this many directories at most.
	diffWorkers     = 128      // So many of them may wait for blocks at once.
	// Beyond maxDiffSteps nothing is read ahead. Otherwise each level of a very deep tree could add a window.
	maxDiffSteps = 16 * diffWindow
	// alikePerStep is how many like entries a round may compare for each step that it may add.
	alikePerStep = 16
)

// Difference is one path at which two versions differ. A side that lacks it is nil.
type Difference struct {
	Path          string
	Before, After *Entry
}

// Pulse reports whether d is no difference, but only a sign that Diff is still looking.
func (d Difference) Pulse() bool { return d.Path == "" }

// pulseEvery is how many entries Diff compares between pulses. Clones can make
// two trees of a few blocks, all in memory, that take for ever to be found alike.
const pulseEvery = 1 << 18

// diffStep is a pair of entries that differ, or are directories that may hold differences.
type diffStep struct {
	depth         int
	name          string
	before, after *Entry
	// rest is set if the step stands for what is left to compare within the two directories, rather than for them.
	rest *btree.Differ[*Entry]
	err  error
}

// Diff yields how after differs from before, two entries at path, either of
// which may be nil. It does not enter a directory that only one side has.
// Now and then it yields a Pulse, so that its caller can stop it.
func (r Reader) Diff(path string, before, after *Entry) iter.Seq2[Difference, error] {
	return r.DiffWithin(unlimited{}, path, before, after)
}

// DiffWithin is Diff, and reads ahead only as far as a budget allows.
func (r Reader) DiffWithin(budget Budget, path string, before, after *Entry) iter.Seq2[Difference, error] {
	return func(yield func(Difference, error) bool) {
		at := &breadcrumbs{starts: []int{0}}
		ahead := r.appendSteps(nil, diffStep{name: path, before: before, after: after})
		slices.Reverse(ahead) // The next step is the last.
		for work := 0; len(ahead) > 0; {
			next := ahead[len(ahead)-1]
			if next.err != nil {
				yield(Difference{}, next.err)
				return
			}
			if next.rest != nil {
				var done int
				ahead, done = r.diffRound(ahead, diffWindowFor(budget, len(ahead), at))
				work += done
				if err := budget.Need(int64(len(ahead))*stepBytes + at.bytes()); err != nil {
					yield(Difference{}, err)
					return
				}
			} else {
				ahead = ahead[:len(ahead)-1]
				at.push(next.depth, next.name)
				if next.depth == 0 && path == "/" {
					at.starts[1] = 1 // The root's name ends in a slash already.
				}
				if !alike(next.before, next.after) && !yield(Difference{string(at.path[:len(at.path)-1]), next.before, next.after}, nil) {
					return
				}
			}
			if work >= pulseEvery {
				work = 0
				if !yield(Difference{}, nil) {
					return
				}
			}
		}
	}
}

// appendSteps adds what a pair of entries calls for: nothing, a step for them, or that and one for their contents.
func (r Reader) appendSteps(steps []diffStep, pair diffStep) []diffStep {
	a, b := pair.before, pair.after
	if a != nil && b != nil && a.IsDir() && b.IsDir() && !a.Children.Same(b.Children) {
		contents := pair
		contents.rest = r.Reader.Diff(a.Children, b.Children)
		return append(steps, pair, contents)
	}
	if alike(a, b) {
		return steps
	}
	return append(steps, pair)
}

// diffWindowFor returns how many steps the next round may look at. It adds twice as many at the very most.
func diffWindowFor(budget Budget, ahead int, at *breadcrumbs) int {
	if ahead > maxDiffSteps {
		return 1
	}
	window := diffWindow
	for window > 1 && !budget.Want(int64(ahead+2*window)*stepBytes+at.bytes()) {
		window /= 8
	}
	return window
}

// diffRound goes on with the directories nearest the end of ahead. It also says how much work that was.
func (r Reader) diffRound(ahead []diffStep, window int) (_ []diffStep, work int) {
	var open []int // These are indexes into ahead, from its end backwards.
	var roots []btree.Tree[*Entry]
	for i := len(ahead) - 1; i >= max(0, len(ahead)-window) && len(open) < diffDirectories; i-- {
		if ahead[i].rest != nil {
			open = append(open, i)
			roots = append(roots, ahead[i].before.Children, ahead[i].after.Children)
		}
		work++
	}
	r.Prefetch(roots)

	found, compared := make([][]diffStep, len(open)), make([]int, len(open))
	var wg sync.WaitGroup
	for worker := range min(diffWorkers, len(open)) {
		wg.Go(func() {
			for n := worker; n < len(open); n += diffWorkers {
				found[n], compared[n] = r.compareSome(ahead[open[n]], max(window/len(open), 2))
			}
		})
	}
	wg.Wait()

	first := open[len(open)-1]
	replaced := slices.Clone(ahead[first:])
	ahead = ahead[:first]
	n := len(open)
	for _, step := range replaced {
		if step.rest == nil {
			ahead = append(ahead, step)
			continue
		}
		n--
		slices.Reverse(found[n])
		ahead = append(ahead, found[n]...)
		work += compared[n]
	}
	return ahead, work
}

// compareSome returns about limit steps of a directory's contents at most, and last dir itself if more is left.
func (r Reader) compareSome(dir diffStep, limit int) (steps []diffStep, compared int) {
	for ; len(steps) < limit && compared < limit*alikePerStep; compared++ {
		pair, ok, err := dir.rest.Next()
		if err != nil {
			return append(steps, diffStep{err: err}), compared
		}
		if !ok {
			return steps, compared
		}
		steps = r.appendSteps(steps, diffStep{depth: dir.depth + 1, name: pair.Key, before: pair.Before, after: pair.After})
	}
	return append(steps, dir), compared
}

// visible leaves out what only tells of a file's past.
func (x Extra) visible() Extra {
	if x.named.open() {
		x.Writers++
	}
	x.Resumed, x.named = 0, ""
	return x
}

// alike compares what a user can set. A directory's mtime follows its entries, so it does not count.
func alike(a, b *Entry) bool {
	switch {
	case a == b:
		return true
	case a == nil || b == nil || a.Form != b.Form || a.Mode != b.Mode || a.extra().visible() != b.extra().visible():
		return false
	case a.IsDir():
		return true
	case a.Size != b.Size || a.Mtime != b.Mtime:
		return false
	case a.Body == nil && b.Body == nil:
		return a.Data == b.Data
	}
	return a.dataHash() == b.dataHash()
}

func (e *Entry) dataHash() block.Hash {
	if e.Body != nil && e.Form != Large {
		return e.Body.Hash
	}
	return block.Sum(codec.View(e.Data))
}
