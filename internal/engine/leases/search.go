package leases

import (
	"context"
	"iter"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/claims"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
)

// maxSearched bounds the files that a Search looks at. Beyond that it is cheaper to ask every mount that has any claim.
const maxSearched = 4096

// Search finds the mounts that are to be asked, in one state. Only mounts are: other clients finish before they return.
type Search struct {
	Questions Questions
	Err       error // This is the first failure.

	reader namespace.Reader
	root   *namespace.Entry
	rows   catalog.Catalog
	files  uint64
}

// NewSearch returns a Search that has found nothing yet.
func NewSearch(source block.Source, s *commitlog.State) *Search {
	return &Search{
		Questions: Questions{},
		reader:    namespace.NewReader(source), root: s.Root, rows: catalog.Open(source, s.Catalog),
	}
}

// NewSearchOf is NewSearch for one who can wait for the store, but not for a pack that has long been missing.
func NewSearchOf(ctx context.Context, blocks *blockstore.Store, s *commitlog.State) *Search {
	return NewSearch(blocks.Impatient(ctx, blocks.Source(ctx)), s)
}

// failed notes an error, and reports whether there was one. A path that leads nowhere has nobody to ask.
// Nor has a block that is damaged or lost, since no file in it can be finished.
func (s *Search) failed(err error) bool {
	if err != nil && s.Err == nil && !namespace.Absent(err) && !block.Unreadable(err) {
		s.Err = err
	}
	return err != nil
}

// Writers finds the live writers at or beneath a path, but for those under the asker's own claim lease.
func (s *Search) Writers(path string, own *api.Lease) {
	top, err := s.reader.Identify(s.root, path)
	if !s.failed(err) {
		s.writersOf(s.reader.OpenBeneath(top, path), own)
	}
}

// WritersIn finds the live writers of the files that are directly in a directory.
func (s *Search) WritersIn(dir string) {
	top, err := s.reader.Identify(s.root, dir)
	if !s.failed(err) {
		s.writersOf(s.reader.OpenIn(top, dir), nil)
	}
}

func (s *Search) writersOf(files iter.Seq2[namespace.Named, error], own *api.Lease) {
	for file, err := range files {
		s.files++
		if s.files == maxSearched {
			s.Everybody()
		}
		failed := s.failed(err)
		if s.Err != nil || s.files >= maxSearched {
			return
		}
		if failed {
			continue
		}
		for open, err := range claims.WritersOf(s.rows, file) {
			if !s.failed(err) && claims.LeaseKey(open.Lease) != claims.LeaseKey(own) {
				s.ask(claims.LeaseKey(open.Lease), &api.Question{Files: [][]byte{open.ID[:]}})
			}
		}
		s.formerWriters(file, own)
	}
}

// formerWriters finds those who opened a file under another id or birth. If it has come back from the trash, their
// finishes follow it.
func (s *Search) formerWriters(file namespace.Named, own *api.Lease) {
	opened := file.Opened(file.ID)
	for w := range file.Entry.Named() {
		if w.Opened != opened && w.Lease != (block.WriteLease{}) && w.Lease != namespace.WriteLeaseOf(own) {
			s.ask(w.Lease.String(), &api.Question{All: true})
		}
	}
}

// Blockers finds all who hold something in the way of a lock that is wanted under a claim lease.
func (s *Search) Blockers(lease *api.Lease, lock *api.Lock) {
	path, blockers, err := claims.Blockers(s.rows, lease, lock)
	if s.failed(err) || len(blockers) == 0 {
		return
	}
	q := &api.Question{All: true} // This is for a file that has been removed.
	if path != "" {
		file, err := s.reader.Identify(s.root, path)
		if s.failed(err) {
			return
		}
		q = &api.Question{Files: [][]byte{file.ID[:]}}
	}
	for _, b := range blockers {
		q.Claims = []uint64{b.Claim}
		s.ask(b.Lease, q)
	}
}

func (s *Search) ask(claimLease string, q *api.Question) {
	row, err := catalog.ClaimLeases.Get(s.rows, claimLease)
	if !s.failed(err) && !row.Value.GetEnded() {
		s.Questions.add(row.Value.GetClient(), q)
	}
}

// Everybody finds each mount that has an open file or a lock. Nothing else leads to the writer of a removed file.
func (s *Search) Everybody() {
	for row, err := range catalog.ClaimLeases.Scan(s.rows, "") {
		if !s.failed(err) && !row.Value.GetEnded() {
			s.Questions.add(row.Value.GetClient(), &api.Question{All: true})
		}
	}
}
