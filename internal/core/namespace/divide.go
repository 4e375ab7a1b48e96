package namespace

import (
	"slices"
	"sort"
	"strings"

	"github.com/coppicefs/coppice/internal/core/btree"
)

// branchDepth is how deep dividing goes: paths that have not parted by then may never do.
const branchDepth = 64

// maxDivideWork bounds the work of dividing, which copies the nodes that lead to each branch before any job can be charged for them.
const maxDivideWork = 32 << 20

// branchJobs is how few jobs make a branch not worth dividing further: less than a leaf's worth.
// So a test with small nodes divides small batches too.
func (e *Editor) branchJobs() int { return e.nodes.Format.Fanout * 3 / 4 }

// workerJobs is how many jobs are worth waking another core for.
func (e *Editor) workerJobs() int { return e.nodes.Format.Fanout / 2 }

// WorthSpreading reports whether Spread would do any of so many jobs.
func (e *Editor) WorthSpreading(jobs int) bool { return jobs > e.branchJobs() }

// branch is a run of jobs that all lie beneath one directory, and within one part of it.
// No other branch touches that part.
type branch struct {
	first, end int
	dirs       []*Entry            // from the root down to that directory
	part       *btree.Tree[*Entry] // its children or, if they are very many, a range of them
	skip       int                 // bytes of a path that lead there
}

func (b *branch) dir() *Entry { return b.dirs[len(b.dirs)-1] }

// name returns the entry of the directory at or beneath which a scope lies.
func (b *branch) name(s Scope) string {
	name, _, _ := strings.Cut(string(s[b.skip:]), "/")
	return name
}

// division is jobs being shared out into branches.
type division struct {
	*Editor
	lastWork     int // Nothing more is divided once the Editor's work is beyond this.
	scopes       []Scope
	small, large []branch
	forks        []btree.Fork[*Entry] // parents first
}

// divide descends while many jobs go the same way. A job that it leaves out acts on
// a directory that was divided, or directly in one, or leads through a name that is
// not there, or not in memory.
func (e *Editor) divide(scopes []Scope, growth Totals) *division {
	d := &division{Editor: e, scopes: scopes}
	beneathRoot := sort.Search(len(scopes), func(i int) bool { return scopes[i] == "" })
	if beneathRoot <= e.branchJobs() {
		return d
	}
	root := e.own(&e.root)
	d.lastWork = e.work + maxDivideWork
	enough := max(e.branchJobs(), len(scopes)/(2*MaxWorkers)) // Dividing takes one core, so it stops early.
	for d.large = []branch{{0, beneathRoot, []*Entry{root}, &root.Children, 1}}; len(d.large) > 0; {
		b := d.large[len(d.large)-1]
		d.large = d.large[:len(d.large)-1]
		divisible := b.end-b.first > enough && len(b.dirs) <= branchDepth &&
			checkQuota([]*Entry{b.dir()}, growth, "") == nil
		if !divisible || d.work > d.lastWork || !d.byRange(b) && !d.byName(b) {
			d.small = append(d.small, b)
		}
	}
	return d
}

// byRange divides a branch in a huge directory among the children of its node.
func (d *division) byRange(b branch) bool {
	fork, ok := d.nodes.Fork(b.part)
	if !ok {
		return false
	}
	d.forks = append(d.forks, fork)
	taken := map[*btree.Tree[*Entry]]bool{}
	for job := b.first; job < b.end; {
		sub := branch{first: job, dirs: b.dirs, part: fork.Part(b.name(d.scopes[job])), skip: b.skip}
		for job++; job < b.end && fork.Part(b.name(d.scopes[job])) == sub.part; {
			job++
		}
		// Scopes sort almost as names do, but "a-b" is on the other side of "a". A second run in one part is left out.
		if sub.end = job; !taken[sub.part] {
			taken[sub.part], d.large = true, append(d.large, sub)
		}
	}
	return true
}

// byName divides a branch among the directories that its jobs lie beneath, if there are any.
func (d *division) byName(b branch) bool {
	before := len(d.large)
	for job := b.first; job < b.end; {
		name := b.name(d.scopes[job])
		sub := branch{first: job, skip: b.skip + len(name) + 1}
		if len(d.scopes[job]) < sub.skip {
			job++ // it acts on the name itself
			continue
		}
		prefix := string(d.scopes[job][:sub.skip])
		job += sort.Search(b.end-job, func(i int) bool { return !strings.HasPrefix(string(d.scopes[job+i]), prefix) })
		if slot, _ := d.nodes.Slot(b.part, name); slot != nil && (*slot).IsDir() {
			dir := d.own(slot)
			sub.end, sub.dirs, sub.part = job, append(slices.Clip(b.dirs), dir), &dir.Children
			d.large = append(d.large, sub)
		}
	}
	return len(d.large) > before
}
