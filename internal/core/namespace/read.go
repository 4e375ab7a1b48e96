package namespace

import (
	"iter"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/codec"
)

// Reader reads versions of the tree. Paths given to it must be valid.
type Reader struct{ btree.Reader[*Entry] }

// NewReader reads through src.
func NewReader(src block.Source) Reader {
	return Reader{btree.Reader[*Entry]{Format: Format, Source: src}}
}

// Found is an entry, and what was learnt on the way to it.
type Found struct {
	*Entry
	PathAttached uint64 // the newest Attached of the entry and its ancestors
	PathMoved    uint32 // likewise, Moved
}

// Lookup returns the entry at path. It does not follow symlinks.
func (r Reader) Lookup(root *Entry, path string) (Found, error) {
	found := Found{root, root.Attached, 0}
	for rest := path[1:]; rest != ""; {
		if !found.IsDir() {
			return Found{}, notDirectory(path, rest)
		}
		var name string
		name, rest, _ = strings.Cut(rest, "/")
		e, ok, err := r.Get(found.Children, name)
		if err != nil {
			return Found{}, err
		}
		if !ok {
			return Found{}, refuse(api.Code_NOT_FOUND, path)
		}
		found = Found{e, max(found.PathAttached, e.Attached), max(found.PathMoved, e.Moved)}
	}
	return found, nil
}

// Room returns how many more bytes and entries the quotas above path allow. The path need not exist.
func (r Reader) Room(root *Entry, path string) (bytes, entries uint64, err error) {
	left := func(have, quota uint64) uint64 {
		if quota == 0 {
			quota = maxTotal
		}
		return quota - min(have, quota)
	}
	bytes = maxTotal
	entries = maxTotal
	dir := root
	for name := range strings.SplitSeq(path[1:], "/") {
		quotas := dir.extra()
		bytes = min(bytes, left(dir.Size, quotas.QuotaBytes))
		entries = min(entries, left(dir.Files+dir.Dirs, quotas.QuotaEntries))
		child, ok, err := r.Get(dir.Children, name)
		if err != nil {
			return 0, 0, err
		}
		if !ok || !child.IsDir() {
			break
		}
		dir = child
	}
	return bytes, entries, nil
}

func refuse(code api.Code, path string) error { return &api.Error{Code: code, Path: path} }

// notDirectory is the error for a path that runs into a file with rest still to go.
func notDirectory(path, rest string) error {
	return refuse(api.Code_NOT_DIRECTORY, path[:len(path)-len(rest)-1])
}

// Absent reports whether err says that a path leads nowhere.
func Absent(err error) bool {
	code := api.CodeOf(err)
	return code == api.Code_NOT_FOUND || code == api.Code_NOT_DIRECTORY
}

// Data returns e.Data, from wherever it is kept.
func (r Reader) Data(e *Entry) (string, error) {
	if e.Body == nil || e.Form == Large {
		return e.Data, nil
	}
	return block.Bytes(r.Source, e.Body)
}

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

// Diff yields how after differs from before, two entries at path, either of
// which may be nil. It does not enter a directory that only one side has.
// Now and then it yields a Pulse, so that its caller can stop it.
func (r Reader) Diff(path string, before, after *Entry) iter.Seq2[Difference, error] {
	type openPair struct {
		differ *btree.Differ[*Entry]
		prefix int
	}
	return func(yield func(Difference, error) bool) {
		var open []openPair
		at, compared := []byte(path), 0
		visit := func(a, b *Entry) bool {
			if a != nil && b != nil && a.IsDir() && b.IsDir() {
				open = append(open, openPair{r.Reader.Diff(a.Children, b.Children), len(at)})
			}
			if !alike(a, b) {
				return yield(Difference{string(at), a, b}, nil)
			}
			compared++
			return compared%pulseEvery != 0 || yield(Difference{}, nil)
		}
		for more := visit(before, after); more && len(open) > 0; {
			top := open[len(open)-1]
			pair, ok, err := top.differ.Next()
			switch {
			case err != nil:
				yield(Difference{}, err)
				return
			case !ok:
				open = open[:len(open)-1]
			default:
				if at = at[:top.prefix]; len(at) > 1 {
					at = append(at, '/')
				}
				at = append(at, pair.Key...)
				more = visit(pair.Before, pair.After)
			}
		}
	}
}

// alike compares what a user can set. A directory's mtime follows its entries, so it does not count.
func alike(a, b *Entry) bool {
	switch {
	case a == b:
		return true
	case a == nil || b == nil || a.Form != b.Form || a.Mode != b.Mode || a.extra() != b.extra():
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
