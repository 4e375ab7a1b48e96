package fakestore

import (
	"iter"
	"strings"

	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// maxPage is the most rows in a page of a listing, and keys in a delete.
const maxPage = 1000

// A bucket is where reads and listings look: the keyspace, or an Archive.
type bucket interface {
	// read returns nil if the key is not to be seen.
	read(key string) *object
	// from yields, in order, the objects whose keys are key or later.
	from(key string) iter.Seq[objstore.Object]
}

// A query asks for one page of a listing.
type query struct {
	prefix    string
	delimiter string
	from      string // the least key to consider
	limit     int
}

// A page is the answer to a query.
type page struct {
	objects  []objstore.Object
	prefixes []string
	next     string // the query.from of the next page, or empty if this is the last
}

// after returns the least key that follows key.
func after(key string) string {
	if key == "" {
		return ""
	}
	return key + "\x00"
}

func (q query) run(b bucket) page {
	var p page
	for from, more := max(q.from, q.prefix), true; more; {
		from, more = q.scan(b, from, &p)
	}
	return p
}

// scan adds rows to p until it meets a common prefix, and then says where to
// go on, so that the keys beneath that prefix are skipped and not read.
func (q query) scan(b bucket, from string, p *page) (next string, more bool) {
	for o := range b.from(from) {
		rest, ok := strings.CutPrefix(o.Key, q.prefix)
		if !ok {
			break
		}
		if len(p.objects)+len(p.prefixes) >= q.limit {
			p.next = o.Key
			break
		}
		if dir, _, found := strings.Cut(rest, q.delimiter); found && q.delimiter != "" {
			common := q.prefix + dir + q.delimiter
			p.prefixes = append(p.prefixes, common)
			return common + "\xff", true // keys are UTF-8, which has no such byte
		}
		p.objects = append(p.objects, o)
	}
	return "", false
}
