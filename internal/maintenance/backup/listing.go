package backup

// A place may lose any object, and says nothing unless it is asked. So a backup that is to be restorable must hear of
// each, and that is the one part of its work that follows the size of the tree. A listing answers for 1,000 objects at
// once. It is only read beside the index, which has the same order, so it takes no memory and no request to the tree.

import (
	"context"
	"iter"
	"math"
	"time"

	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// quickListed is how many chunks, and how many packs, a Quick backup finds in a listing.
var quickListed = 1 << 16

// listOld copies again those of the base's objects that the place no longer lists.
func (t *taking) listOld(ctx context.Context) error {
	if err := t.settle(ctx); err != nil {
		return err
	}
	prefixes := []string{t.manifest.Tree.DataPrefix(), t.manifest.Tree.PackPrefix()}
	if t.Quick {
		for _, prefix := range prefixes {
			at := t.index.head.Scrub["list "+prefix]
			if err := t.list(ctx, prefix, &at, quickListed); err != nil {
				return err
			}
			t.index.head.Scrub["list "+prefix] = at
		}
		if t.Vanished.Load() == 0 {
			return nil
		}
		t.copied = time.Now()
	}
	for _, prefix := range prefixes {
		if err := t.list(ctx, prefix, new(cursor), math.MaxInt); err != nil {
			return err
		}
	}
	return nil
}

// list is a pass that asks only about the old objects that a listing lacks, or has with another size.
func (t *taking) list(ctx context.Context, prefix string, at *cursor, budget int) error {
	l := lister{store: patient(t.to), prefix: prefix}
	defer l.close()
	return t.passExcept(ctx, prefix, at, budget, t.ask, func(it item) (bool, error) {
		if listed, err := l.has(ctx, it); listed || err != nil {
			return listed, err
		}
		note, err := t.base.Note(it.Key)
		return note == "", err // A new object has just been stored, and may not be listed yet.
	})
}

// lister looks keys up in a listing. It starts another only when a key does not follow the one before.
type lister struct {
	store  objstore.Store
	prefix string

	next   func() (objstore.Object, error, bool)
	stop   func()
	sought string
	head   objstore.Object // The listing has come this far.
}

func (l *lister) has(ctx context.Context, it item) (bool, error) {
	if l.next == nil || it.Key <= l.sought {
		l.close()
		l.next, l.stop = iter.Pull2(l.store.List(ctx, l.prefix, it.Key[:len(it.Key)-1]))
		l.head = objstore.Object{}
	}
	l.sought = it.Key
	for l.head.Key < it.Key {
		object, err, more := l.next()
		if err != nil || !more {
			return false, err
		}
		l.head = object
	}
	return l.head.Key == it.Key && uint64(l.head.Size) == it.Size, nil
}

func (l *lister) close() {
	if l.stop != nil {
		l.stop()
	}
}
