package workload

import (
	"context"
	"math"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/coppicefs/coppice/api"
)

const (
	leafFiles = 128
	// loneLeafFiles takes its place where each leaf has a chain of directories to itself.
	loneLeafFiles = 4
	boxLeaves     = 512
	// maxBoxes bounds the boxes that an audit lists. Beyond it, the rest are checked by their totals.
	maxBoxes = 512
)

// inputSet is a set of numbered files that are never moved or deleted, so that
// nothing need be remembered of each. The first are loaded, and refer to the
// archive; workers may add more.
//
// Files lie at depth 12 in leaf directories, which are grouped into boxes. On a
// flat set, they all lie in the root, which is its one box.
type inputSet struct {
	root    string
	key     uint64
	files   uint64 // that are loaded
	flat    bool
	lone    bool            // The leaves of a box share no directory below it.
	padding int             // Each name has this many times 16 further random characters.
	share   Share           // It says which batches this process loads.
	added   []additions     // for each worker
	loaded  []atomic.Uint64 // bytes, for each box
}

// additions are the files that one worker has added: its first count, except perhaps those in doubt.
type additions struct {
	count   uint64
	inDoubt []uint64
}

// addition numbers a worker's nth file.
func (s *inputSet) addition(worker int, n uint64) uint64 {
	return s.files + n*uint64(len(s.added)) + uint64(worker)
}

func (s *inputSet) perLeaf() uint64 {
	if s.lone {
		return loneLeafFiles
	}
	return leafFiles
}

func (s *inputSet) leaves() uint64 { return (s.files + s.perLeaf() - 1) / s.perLeaf() }

func (s *inputSet) leaf(id uint64) uint64 {
	switch {
	case s.flat:
		return 0
	case id < s.files:
		return id / s.perLeaf()
	}
	return derive(^s.key, id) % s.leaves()
}

func (s *inputSet) box(id uint64) uint64 { return s.leaf(id) / boxLeaves }

func appendNumbered(b []byte, prefix string, n uint64) []byte {
	return strconv.AppendUint(append(b, prefix...), n, 10)
}

func (s *inputSet) appendBox(b []byte, box uint64) []byte {
	if b = append(b, s.root...); s.flat {
		return b
	}
	return appendNumbered(appendNumbered(b, "/cohort-", box/64), "/study-", box%64)
}

func (s *inputSet) appendDir(b []byte, id uint64) []byte {
	if b = s.appendBox(b, s.box(id)); s.flat {
		return b
	}
	leaf := s.leaf(id)
	b = append(b, "/raw"...)
	if s.lone {
		b = appendHex(b, derive(s.key+2, leaf), 12)
	}
	b = appendNumbered(b, "/flowcell-", leaf/64%8)
	b = appendNumbered(b, "/fastq/lane-", leaf/8%8)
	return appendNumbered(b, "/demux/reads/sample-", leaf%8)
}

func (s *inputSet) path(id uint64) string {
	name := derive(s.key, id)
	if s.flat && id < s.files {
		// Spread as evenly as random names, but in order, which loads far faster.
		gap := math.MaxUint64 / s.files
		name = id*gap + name%gap
	}
	b := append(s.appendDir(make([]byte, 0, 192), id), '/')
	b = appendHex(b, name>>24, 10)
	for i := range s.padding {
		b = appendHex(b, derive(name, uint64(i)), 16)
	}
	return string(append(appendNumbered(b, "-", id), ".fastq.gz"...))
}

func (s *inputSet) body(id uint64) body {
	b := newBody(derive(s.key+1, id))
	if id < s.files {
		b.kind = referred
	}
	return b
}

func (s *inputSet) fill(ctx context.Context, ses session) error {
	s.loaded = make([]atomic.Uint64, s.box(s.files-1)+1)
	return inBatches(ctx, s.files, batchSize, func(ctx context.Context, from, to uint64) error {
		ops := make([]*api.Op, 0, batchSize+batchSize/s.perLeaf())
		var bytes uint64
		for id := from; id < to; id++ {
			if id == from || s.leaf(id) != s.leaf(id-1) {
				ops = append(ops, mkdirAll(string(s.appendDir(nil, id))))
			}
			ops = append(ops, s.body(id).put(s.path(id)))
			bytes += s.body(id).size()
		}
		s.loaded[s.box(from)].Add(bytes) // a batch never spans two boxes
		if !s.share.loads(from / batchSize) {
			return nil
		}
		_, err := ses.load(ctx, ops)
		return err
	})
}

// lookUp checks one of the loaded files.
func (s *inputSet) lookUp(ctx context.Context, ses session, id uint64) answer {
	a := ses.statFile(ctx, s.path(id), s.body(id), never)
	ses.expect(a, api.Code_OK)
	return a
}

// exists says whether a file must be there, and whether it may.
func (s *inputSet) exists(id uint64) (must, may bool) {
	if id < s.files || len(s.added) == 0 {
		return id < s.files, id < s.files
	}
	workers := uint64(len(s.added))
	added, n := &s.added[(id-s.files)%workers], (id-s.files)/workers
	return n < added.count && !slices.Contains(added.inDoubt, n), n < added.count
}

// expected returns, for each box, the files that must be in it and their bytes.
func (s *inputSet) expected() []totals {
	boxes := make([]totals, len(s.loaded))
	for box := range boxes {
		boxes[box] = totals{files: s.files - uint64(box)*boxLeaves*s.perLeaf(), bytes: s.loaded[box].Load()}
		if box < len(boxes)-1 {
			boxes[box].files = boxLeaves * s.perLeaf()
		}
	}
	for worker, added := range s.added {
		for n := range added.count {
			if id := s.addition(worker, n); !slices.Contains(added.inDoubt, n) {
				boxes[s.box(id)].files++
				boxes[s.box(id)].bytes += s.body(id).size()
			}
		}
	}
	return boxes
}

func (s *inputSet) parts() []part {
	var parts []part
	boxes := s.expected()
	for box, want := range boxes {
		check := func(ctx context.Context, a *audit, path string) (totals, answer) {
			return s.listBox(ctx, a, path, want.files)
		}
		if len(s.added) == 0 && derive(s.key, uint64(box))%uint64(len(boxes)) >= maxBoxes {
			check = func(ctx context.Context, a *audit, path string) (totals, answer) {
				return a.skim(ctx, path, want)
			}
		}
		parts = append(parts, part{at: []string{string(s.appendBox(nil, uint64(box)))}, check: check})
	}
	return parts
}

// listBox checks a box. As no name is listed twice and each is a right one, counting finds any that is lost.
func (s *inputSet) listBox(ctx context.Context, a *audit, root string, want uint64) (totals, answer) {
	var found uint64
	counted, ans := a.walk(ctx, root, "", func(e *api.Entry, _ int) {
		if e.GetKind() == api.Kind_DIRECTORY && e.GetFiles() > 0 {
			return
		}
		id, ok := number(e.GetName())
		must, may := s.exists(id)
		path := root + "/" + e.GetName()
		if !ok || !may || path != s.path(id) {
			a.wrong(path, "listed, but never written")
			return
		}
		if must {
			found++
		}
		a.checkFile(path, e, s.body(id), never)
		a.samples.offer(path, s.body(id))
	})
	if ans.ok() && found != want {
		a.wrong(root, "lost: %d of its %d acknowledged files are not listed", want-found, want)
	}
	return counted, ans
}
