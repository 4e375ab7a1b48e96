package segment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// Commits are read many at a time, so a segment is kept for a moment. For longer it would hide what has become of it.
const (
	keptFor  = time.Second
	maxReads = 64
)

// Unpack returns a store in which Get and Head find a commit by its own key, even if it is in a segment. Its spare is
// the one in the segment's spare. Listings, Put and Delete see the objects as they are.
func Unpack(store objstore.Store) objstore.Store {
	if _, unpacks := store.(*unpacking); unpacks {
		return store
	}
	return &unpacking{Store: store}
}

type unpacking struct {
	objstore.Store

	mu    sync.Mutex
	reads []*read // The oldest is first.
}

// read is one Get of a segment, which all who want one of its commits share.
type read struct {
	key   string
	began time.Time
	done  chan struct{}
	// Those who have joined it are told of its progress, or they would take it to have stalled. It needs unpacking.mu.
	joined []context.Context

	packs     [][]byte
	err       error
	abandoned bool // Whoever began it has given up, so the others must ask again.
}

func (u *unpacking) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	pack, damaged, err := u.find(ctx, key)
	if err != nil {
		return nil, err
	}
	if pack == nil {
		data, err := u.Store.Get(ctx, key, r)
		if !damaged || !missing(err) {
			return data, err
		}
	}
	size := int64(len(pack))
	end := r.Offset + cmp.Or(r.Length, size-r.Offset)
	if r.Offset > size || end > size {
		return nil, fmt.Errorf("%s: %w", key, objstore.ErrRange)
	}
	return append([]byte{}, pack[r.Offset:end]...), nil
}

func (u *unpacking) Head(ctx context.Context, key string) (objstore.Object, error) {
	pack, damaged, err := u.find(ctx, key)
	if err != nil {
		return objstore.Object{}, err
	}
	if pack == nil {
		object, err := u.Store.Head(ctx, key)
		if !damaged || !missing(err) {
			return object, err
		}
	}
	return objstore.Object{Key: key, Size: int64(len(pack))}, nil
}

func missing(err error) bool {
	return errors.Is(err, objstore.ErrMissing) || errors.Is(err, block.ErrMissing)
}

// find returns the commit with a key, if a segment has it. If not, it reports whether one has it damaged.
func (u *unpacking) find(ctx context.Context, key string) (pack []byte, damaged bool, err error) {
	rest, isLog := strings.CutPrefix(key, block.AllLogs)
	if !isLog {
		return nil, false, nil
	}
	name, _, _ := strings.Cut(rest, "/")
	tree := block.Layout(name)
	commit, isCommit := tree.ParsePack(key)
	if !isCommit {
		return nil, false, nil
	}
	for _, id := range Holding(commit) {
		packs, err := u.get(ctx, id.Copies(tree)[slices.Index(tree.Copies(commit), key)], id.Count)
		if missing(err) {
			continue
		}
		if err != nil {
			return nil, false, err
		}
		if pack := packs[commit.Number-id.First.Number]; len(pack) > 0 {
			return pack, false, nil
		}
		damaged = true
	}
	return nil, damaged, nil
}

func (u *unpacking) get(ctx context.Context, key string, count int) ([][]byte, error) {
	for {
		r, mine := u.join(ctx, key)
		if mine {
			u.fetch(ctx, r, count)
			return r.packs, r.err
		}
		select {
		case <-r.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if !r.abandoned {
			return r.packs, r.err
		}
	}
}

// join returns the read of a key, and whether the caller must make it.
func (u *unpacking) join(ctx context.Context, key string) (r *read, mine bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.reads = slices.DeleteFunc(u.reads, func(r *read) bool { return time.Since(r.began) > keptFor })
	if i := slices.IndexFunc(u.reads, func(r *read) bool { return r.key == key }); i >= 0 {
		u.reads[i].joined = append(u.reads[i].joined, ctx)
		return u.reads[i], false
	}
	r = &read{key: key, began: time.Now(), done: make(chan struct{})}
	u.reads = append(slices.Delete(u.reads, 0, max(0, len(u.reads)+1-maxReads)), r)
	return r, true
}

// fetch makes a read. It is kept only if it brings a whole segment, since bytes may be garbled on their way.
func (u *unpacking) fetch(ctx context.Context, r *read, count int) {
	defer close(r.done)
	ctx = objstore.OnMove(ctx, func(from, to int64) {
		u.mu.Lock()
		joined := r.joined
		u.mu.Unlock()
		for _, other := range joined {
			objstore.Moved(other, from, to)
		}
	})
	object, err := u.Store.Get(ctx, r.key, objstore.Range{})
	packs, whole := decode(object, count)
	r.packs, r.err, r.abandoned = packs, err, err != nil && ctx.Err() != nil
	if err != nil || !whole {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.reads = slices.DeleteFunc(u.reads, func(other *read) bool { return other == r })
	}
}
