package s3api

import (
	"context"
	"errors"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// afterAll follows a prefix to make a string that sorts after every key with that prefix.
var afterAll = strings.Repeat("\xff", api.MaxName)

// pageKeyBytes ends a page of long keys early. XML can take five bytes for each of theirs, and the gateway sends no more than 4 MiB.
const pageKeyBytes = 384 << 10

// errFull ends a walk that has found one more than its page holds.
var errFull = errors.New("the page is full")

// query selects one page of a listing.
type query struct {
	prefix, delimiter string
	after             string // a key or a common prefix
	skip              uint64 // The page leaves out so many of those that follow it.
	limit             int
}

// rollUp returns the common prefix that stands for a key, if one does.
func (q query) rollUp(key string) (string, bool) {
	rest, ok := strings.CutPrefix(key, q.prefix)
	if i := strings.Index(rest, q.delimiter); ok && q.delimiter != "" && i >= 0 {
		return key[:len(q.prefix)+i+len(q.delimiter)], true
	}
	return "", false
}

// listed is an object and its key.
type listed struct {
	object
	key string
}

// page is the answer to a query.
type page struct {
	objects   []listed
	prefixes  []string
	last      string // of either kind
	keyBytes  int
	truncated bool
}

func (p *page) count() int { return len(p.objects) + len(p.prefixes) }

// walker visits one version in the order of keys. That is not the order of
// names: the directory "a" holds the keys "a/…", which sort after "a-b".
type walker struct {
	query
	page
	view client.View
	done string // every key up to this one has been dealt with
}

// spot is where a walk has met an entry.
type spot struct {
	path, key string // a directory's key ends in "/", and a bucket's is empty
	attached  uint64 // the last version that attached it or an ancestor
}

// walk answers a query from the deepest directory that its prefix names, which s is a sight of.
func (c *call) walk(ctx context.Context, s sight, q query) (page, error) {
	w := walker{query: q, view: c.client.At(s.seen), done: q.after}
	if common, ok := q.rollUp(q.after); ok {
		w.done = common + afterAll
	}
	if !s.last().IsDir() || q.limit <= 0 {
		return page{}, nil
	}
	key := q.prefix[:strings.LastIndexByte(q.prefix, '/')+1]
	err := w.enter(ctx, s.last(), spot{s.path, key, s.attached()})
	if w.truncated = errors.Is(err, errFull); w.truncated {
		err = nil
	}
	return w.page, err
}

// enter visits a directory's own key, and all beneath it.
func (w *walker) enter(ctx context.Context, info client.Info, dir spot) error {
	if dir.key != "" {
		if err := w.offer(dir, info); err != nil {
			return err
		}
	}
	for child, err := range inKeyOrder(w.entries(ctx, dir)) {
		if err != nil || w.passed(dir.key) {
			return err
		}
		key := dir.key + keyName(child)
		if key > w.prefix && !strings.HasPrefix(key, w.prefix) {
			return nil
		}
		if err := w.visit(ctx, dir, child, key); err != nil {
			return err
		}
	}
	return nil
}

// passed reports whether all keys that start so have been dealt with.
func (w *walker) passed(start string) bool {
	return w.done >= start+afterAll
}

func (w *walker) visit(ctx context.Context, parent spot, info client.Info, key string) error {
	at := spot{api.Join(parent.path, info.Name), key, max(parent.attached, info.Attached)}
	switch common, rolled := w.rollUp(key); {
	case !strings.HasPrefix(key, w.prefix) || strings.HasPrefix(info.Name, uploadPrefix) || api.InStage(info.Name):
		return nil
	case !info.IsDir():
		return w.offer(at, info)
	case w.passed(key):
		return nil
	case info.Files+info.Directories == 0:
		return w.offer(at, info)
	case rolled && info.Files > 0 && (info.Size > 0 || info.Directories == 0): // An ended upload may leave a directory of empty files.
		return w.add(common, nil) // its totals say that it holds a key
	}
	return w.enter(ctx, info, at)
}

// offer adds an entry, or the common prefix that stands for it, if the query wants it.
func (w *walker) offer(at spot, info client.Info) error {
	if at.key <= w.done || !strings.HasPrefix(at.key, w.prefix) {
		return nil
	}
	o, ok := objectOf(info, at.path, at.attached)
	if !ok {
		return nil
	}
	if common, ok := w.rollUp(at.key); ok {
		return w.add(common, nil)
	}
	return w.add(at.key, &o)
}

func (w *walker) add(key string, o *object) error {
	if w.count() == w.limit || w.keyBytes >= pageKeyBytes {
		return errFull
	}
	w.done = key
	if o == nil {
		w.done += afterAll
	}
	switch {
	case w.skip > 0:
		w.skip--
		return nil
	case o == nil:
		w.prefixes = append(w.prefixes, key)
	default:
		w.objects = append(w.objects, listed{*o, key})
	}
	w.last = key
	w.keyBytes += len(key)
	return nil
}
