package claims

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

const (
	// maxSearched bounds the unfinished files among which live writers are looked for. Clones can multiply dead ones.
	maxSearched = 1 << 17
	// workPerFile is about what it costs to look at one of them: see namespace.Editor.Work.
	workPerFile = 1 << 10
	// maxNamed is how many files a refusal names.
	maxNamed = 5
)

// ErrTooManyOpen ends a search for live writers that has met too many unfinished files.
var ErrTooManyOpen = api.Errorf(api.Code_BUSY, "", "over %d files in it are unfinished", maxSearched)

// OpenFile is a file together with one of its live writers.
type OpenFile struct {
	Path   string
	ID     namespace.ID
	Writer uint64
	Lease  *api.Lease
	Holder *api.Holder
}

// writersLease returns the row of a claim lease, or nil if that is not live.
func writersLease(b catalog.Catalog, id block.WriteLease) (*catalog.ClaimLease, error) {
	if id == (block.WriteLease{}) {
		return nil, nil
	}
	row, err := catalog.ClaimLeases.Get(b, id.String())
	if err != nil || row.Value.GetEnded() {
		return nil, err
	}
	return row.Value, nil
}

// Liveness returns the test of whether a writer's lease is live in a catalog.
func Liveness(b catalog.Catalog) namespace.Liveness {
	return func(id block.WriteLease) (bool, error) {
		lease, err := writersLease(b, id)
		return lease != nil, err
	}
}

// CheckSave refuses a save under a live lease that is not the sender's.
func CheckSave(b catalog.Catalog, save *api.Save, who string) error {
	lease, err := writersLease(b, namespace.WriteLeaseOf(save.GetLease()))
	if lease != nil && lease.GetWho() != who {
		return errForeignLease()
	}
	return err
}

// WritersOf yields the live writers of one file, whose Name is its path.
func WritersOf(b catalog.Catalog, file namespace.Named) iter.Seq2[OpenFile, error] {
	return func(yield func(OpenFile, error) bool) {
		opened := file.Opened(file.ID)
		for w := range file.Entry.Named() {
			if w.Resting || w.Opened != opened {
				continue
			}
			lease, err := writersLease(b, w.Lease)
			if err != nil {
				yield(OpenFile{}, err)
				return
			}
			if lease == nil {
				continue
			}
			open := OpenFile{
				Path: file.Name, ID: file.ID, Writer: w.Name,
				Lease:  &api.Lease{Version: w.Lease.Number, Nonce: w.Lease.Nonce},
				Holder: &api.Holder{Who: lease.GetWho(), Machine: lease.GetMachine()},
			}
			if !yield(open, nil) {
				return
			}
		}
	}
}

// Writers yields the live writers of the files at or beneath a path, which need not exist.
// The directories' counts lead to them, so its cost follows the unfinished files and not the size of the tree.
func Writers(b catalog.Catalog, r namespace.Reader, root *namespace.Entry, path string) iter.Seq2[OpenFile, error] {
	return func(yield func(OpenFile, error) bool) {
		if root.Totals().Open == 0 {
			return
		}
		top, err := r.Identify(root, path)
		if namespace.Absent(err) {
			return
		}
		if err != nil {
			yield(OpenFile{}, err)
			return
		}
		searched := 0
		for file, err := range r.OpenBeneath(top, path) {
			searched++
			if searched > maxSearched {
				yield(OpenFile{}, ErrTooManyOpen)
				return
			}
			if err != nil {
				if !yield(OpenFile{}, err) {
					return
				}
				continue
			}
			if b.Meter != nil {
				b.Meter.Work += workPerFile + file.StringBytes()
			}
			for open, err := range WritersOf(b, file) {
				if !yield(open, err) || err != nil {
					return
				}
			}
		}
	}
}

// CheckNotOpen fails as BUSY, and names some files, if any at or beneath a path has a live writer
// under a lease other than own.
func CheckNotOpen(b catalog.Catalog, r namespace.Reader, root *namespace.Entry, path string, own *api.Lease) error {
	var named []string
	last := ""
	for open, err := range Writers(b, r, root, path) {
		if err != nil {
			return err
		}
		if open.Path == last || namespace.WriteLeaseOf(open.Lease) == namespace.WriteLeaseOf(own) {
			continue
		}
		last = open.Path
		if len(named) == maxNamed {
			named = append(named, "and there are more")
			break
		}
		named = append(named, fmt.Sprintf("%s is being written by %s", open.Path, describe(open.Holder)))
	}
	if len(named) == 0 {
		return nil
	}
	slices.Sort(named) // A path sorts before "and".
	return api.Errorf(api.Code_BUSY, path, "%s", strings.Join(named, "; "))
}
