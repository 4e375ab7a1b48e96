package s3api

import (
	"context"
	"errors"
	"iter"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// batch is how many entries of a directory are asked for at a time.
const batch = 1024

// afterAll follows a prefix to make a string that sorts after every key with that prefix.
var afterAll = strings.Repeat("\xff", api.MaxName)

// errFull ends a walk that has found one more than its page holds.
var errFull = errors.New("the page is full")

// query selects one page of a listing.
type query struct {
	prefix, delimiter string
	after             string // a key or a common prefix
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

// directory is one that a walk has entered.
type directory struct {
	path, key string // the key ends in "/", or is empty for a bucket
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
	err := w.enter(ctx, s.last(), directory{s.path, key, s.attached()})
	if w.truncated = errors.Is(err, errFull); w.truncated {
		err = nil
	}
	return w.page, err
}

// enter visits a directory's own key, and all beneath it.
func (w *walker) enter(ctx context.Context, info client.Info, dir directory) error {
	if dir.key != "" {
		if err := w.offer(dir.key, info, dir.attached); err != nil {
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

func (w *walker) visit(ctx context.Context, parent directory, info client.Info, key string) error {
	switch common, rolled := w.rollUp(key); {
	case !strings.HasPrefix(key, w.prefix) || strings.HasPrefix(info.Name, uploadPrefix):
		return nil
	case !info.IsDir():
		return w.offer(key, info, parent.attached)
	case w.passed(key):
		return nil
	case info.Files+info.Directories == 0:
		return w.offer(key, info, parent.attached)
	case rolled && info.Files > 0:
		return w.add(common, nil) // its totals say that it holds a key
	}
	return w.enter(ctx, info, directory{api.Join(parent.path, info.Name), key, max(parent.attached, info.Attached)})
}

// offer adds an entry, or the common prefix that stands for it, if the query wants it.
func (w *walker) offer(key string, info client.Info, attached uint64) error {
	if key <= w.done || !strings.HasPrefix(key, w.prefix) {
		return nil
	}
	o, ok := objectOf(info, attached)
	if !ok {
		return nil
	}
	if common, ok := w.rollUp(key); ok {
		return w.add(common, nil)
	}
	return w.add(key, &o)
}

func (w *walker) add(key string, o *object) error {
	switch {
	case w.count() == w.limit:
		return errFull
	case o == nil:
		w.prefixes, w.done = append(w.prefixes, key), key+afterAll
	default:
		w.objects, w.done = append(w.objects, listed{*o, key}), key
	}
	w.last = key
	return nil
}

// entries yields a directory in the order of names, less most of what sorts before the query.
func (w *walker) entries(ctx context.Context, dir directory) iter.Seq2[client.Info, error] {
	return func(yield func(client.Info, error) bool) {
		after, earlier := w.seek(dir)
		for i := range earlier {
			earlier[i] = api.Join(dir.path, earlier[i])
		}
		infos, err := w.view.StatAll(ctx, earlier)
		for more := true; ; {
			for _, info := range infos {
				if err == nil && !absent(info.Err) {
					if err = info.Err; err == nil && !yield(info, nil) {
						return
					}
				}
			}
			if err != nil {
				yield(client.Info{}, err)
			}
			if err != nil || !more {
				return
			}
			ahead, _ := w.seek(dir) // past all that a common prefix stands for
			infos, err = w.fetch(ctx, dir.path, max(after, ahead))
			if more = len(infos) == batch; more {
				after = infos[batch-1].Name
			}
		}
	}
}

func (w *walker) fetch(ctx context.Context, path, after string) (infos []client.Info, err error) {
	for info, err := range w.view.List(ctx, path, client.ListOptions{After: after, Limit: batch}) {
		if err != nil {
			return nil, err
		}
		infos = append(infos, info)
	}
	return infos, nil
}

func (w *walker) seek(dir directory) (after string, earlier []string) {
	if rest, ok := strings.CutPrefix(max(w.done, w.prefix), dir.key); ok {
		return seek(rest)
	}
	return "", nil
}
