package backup

// All backups in one place share one copy of each object. If that rots or is lost it spoils them all, and only a
// restore would show it. So each backup goes on through the index from where the last stopped, by a share that follows
// from the time between them. One cursor reads objects again. A faster one only asks whether they are there,
// which a listing (listing.go) tells sooner, unless it lags by more than Settle.
//
// Losses seldom come singly: a lifecycle rule or a slip of the hand takes many. So if one object is missing, the backup
// asks about all. A lifecycle rule begins with the oldest, so every backup asks about the oldest chunk.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/counts"
	"github.com/coppicefs/coppice/internal/storage/stored"
)

const (
	day = 24 * time.Hour
	// A cycle lasts scrubDays, or as much longer as keeps it within so many bytes, or requests, a day.
	scrubDays   = 30
	rereadDaily = 256 << 30
	askDaily    = 1 << 24
	// minAsked is how many chunks, and how many packs, every backup asks about.
	minAsked = 16
	// minReread is how many of each a backup reads again, unless it is Quick.
	minReread = 4
	// maxUnsound bounds the bad objects that are remembered. After so many, the next backup reads all.
	maxUnsound = 4096
)

// cursor is how far a pass through the chunks, or the packs, has come.
type cursor struct {
	Next string `json:"next"`
	// Began is the version at which the pass began. It leaves later chunks to the next, or it might never end.
	Began uint64 `json:"began"`
}

// scrub checks a share of the objects, and replaces those that have rotted or gone.
func (t *taking) scrub(ctx context.Context) error {
	m := t.manifest
	err := t.rereadShare(ctx)
	if err == nil && t.base != nil {
		err = t.goOn(ctx, "ask ", max(scrubDays, m.Objects/askDaily), minAsked, t.ask)
	}
	if err == nil && t.base != nil && t.Vanished.Load() == 0 {
		err = t.pass(ctx, m.Tree.DataPrefix(), new(cursor), 1, t.ask)
	}
	if err == nil && t.base != nil && t.Vanished.Load() > 0 {
		t.copied = time.Now()
		err = t.pass(ctx, "", new(cursor), math.MaxInt, t.ask)
	} else if err == nil && t.base != nil {
		err = t.listOld(ctx)
	}
	if t.Release != nil && (errors.Is(err, api.Code_CORRUPT) || errors.Is(err, counts.ErrLost)) {
		// A prune that gives up on this backup deletes its objects too.
		return cmp.Or(wantMarker(ctx, t.to, begunPrefix+m.ID, errPruned), ErrReleasedTooSoon)
	}
	t.index.head.Unsound = t.Unsound
	return err
}

// rereadShare reads the objects that were last found bad, and those whose turn it is.
func (t *taking) rereadShare(ctx context.Context) error {
	suspects := slices.Concat(t.Unsound, t.index.head.Unsound)
	t.Unsound = nil
	if t.ReadBack || len(suspects) >= maxUnsound {
		return t.pass(ctx, "", new(cursor), math.MaxInt, t.reread)
	}
	if err := t.rereadKeys(ctx, suspects); err != nil || t.last == nil {
		return err
	}
	least := minReread
	if t.Quick {
		least = 0
	}
	return t.goOn(ctx, "read ", max(scrubDays, t.manifest.Bytes/rereadDaily), least, t.reread)
}

// rereadKeys reads those of some objects that the backup has.
func (t *taking) rereadKeys(ctx context.Context, keys []string) error {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(parallelCopies)
	for _, key := range keys {
		value, err := t.index.Note(key)
		if err != nil {
			return cmp.Or(g.Wait(), err)
		}
		if it := itemOf(counts.Note{Key: key, Value: value}); value != "" && !it.Aside {
			g.Go(func() error { return t.reread(ctx, it) })
		}
	}
	return g.Wait()
}

// goOn moves two cursors on, that of the chunks and that of the packs.
func (t *taking) goOn(ctx context.Context, name string, cycleDays uint64, least int, check checker) error {
	m, head := t.manifest, &t.index.head
	if head.Scrub == nil {
		head.Scrub = map[string]cursor{}
	}
	// Each end is rounded by itself, so that shares of less than one object add up.
	cycles := func(ms int64) float64 { return float64(ms) / float64(cycleDays) / float64(day.Milliseconds()) }
	kinds := map[string]uint64{m.Tree.DataPrefix(): head.Chunks, m.Tree.PackPrefix(): m.Objects - head.Chunks}
	for prefix, objects := range kinds {
		share := math.Floor(float64(objects)*cycles(m.TimeMs)) - math.Floor(float64(objects)*cycles(t.last.TimeMs))
		at := head.Scrub[name+prefix]
		if err := t.pass(ctx, prefix, &at, least+int(max(0, share)), check); err != nil {
			return err
		}
		head.Scrub[name+prefix] = at
	}
	return nil
}

type checker func(context.Context, item) error

// pass checks at most so many of the objects under a prefix, from a cursor on and round to it again.
func (t *taking) pass(ctx context.Context, prefix string, at *cursor, budget int, check checker) error {
	return t.passExcept(ctx, prefix, at, budget, check, func(item) (bool, error) { return false, nil })
}

// passExcept is pass, but does not check the objects that are known to be good. It calls known for one after another.
func (t *taking) passExcept(
	ctx context.Context, prefix string, at *cursor, budget int, check checker, known func(item) (bool, error),
) error {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(parallelCopies)
	first, wrapped := at.Next, false
	for budget > 0 && ctx.Err() == nil {
		if at.Next == "" {
			at.Began = t.manifest.Version
		}
		notes, err := t.index.Notes(prefix, at.Next, min(budget, notesAtOnce))
		if err != nil {
			return cmp.Or(g.Wait(), err)
		}
		ended := len(notes) == 0
		for _, n := range notes {
			if wrapped && n.Key >= first {
				return g.Wait()
			}
			if lease, _, _ := t.manifest.Tree.ParseChunk(n.Key); lease.Number > at.Began {
				ended = true
				break
			}
			at.Next = n.Key + "\x00"
			budget--
			it := itemOf(n)
			good, err := known(it)
			if err != nil {
				return cmp.Or(g.Wait(), err)
			}
			if !good && !it.Aside {
				g.Go(func() error { return check(ctx, it) })
			}
		}
		if ended && wrapped {
			break
		}
		if ended {
			at.Next, wrapped = "", true
		}
	}
	return g.Wait()
}

func (t *taking) ask(ctx context.Context, it item) error {
	reader := stored.Reader{Store: patient(t.to), Since: t.copied}
	size, err := reader.Size(ctx, it.Key)
	if err == nil && size == it.Size || err != nil && !errors.Is(err, api.Code_CORRUPT) {
		return err
	}
	t.Vanished.Add(1)
	return t.replace(ctx, it)
}

// reread replaces an object that a restore would refuse.
func (t *taking) reread(ctx context.Context, it item) error {
	t.Reread.Add(1)
	switch err := verify(ctx, t.to, t.memory, it); {
	case errors.Is(err, block.ErrMissing):
		t.Vanished.Add(1)
	case errors.Is(err, api.Code_CORRUPT):
		t.Rotten.Add(1)
	default:
		return err
	}
	return t.replace(ctx, it)
}

// replace copies an object again. If the tree lacks it too, that is damage, unless it may have been collected by now.
func (t *taking) replace(ctx context.Context, it item) error {
	again := &Copier{to: t.to, memory: t.memory, onPack: t.vouch}
	err := again.copy(ctx, t.source, t.manifest.Tree, it, it.Key)
	t.Objects.Add(again.Objects.Load())
	t.Bytes.Add(again.Bytes.Load())
	if !errors.Is(err, api.Code_CORRUPT) {
		return err
	}
	if known := t.noteUnsound(it.Key); known {
		return nil
	}
	if t.Release != nil {
		return err
	}
	if t.base != nil {
		return errNoBase // A walk can name the files.
	}
	t.report(&api.Damage{Holder: "the tree and its backups", Object: it.Key, Detail: api.AsError(err).GetDetail()})
	return nil
}

// vouch lets a pack of the tree replace the one in the place only if this backup's walk has found it sound,
// or it still has the hash with which it was first backed up.
func (t *taking) vouch(ctx context.Context, key string, sum block.Hash) error {
	if _, flawed := t.flawed.Load(key); t.base == nil && !flawed {
		return t.saveSum(ctx, key, sum)
	}
	for _, copyKey := range copiesOf(key) {
		first, err := whole(ctx, t.to, sumPrefix+copyKey)
		if err != nil {
			return err
		}
		if bytes.Equal(first, sum[:]) {
			return t.saveSum(ctx, key, sum)
		}
	}
	return api.Errorf(api.Code_CORRUPT, "", "%s may have changed since it was backed up", key)
}

// noteUnsound remembers a bad object, and reports whether this try has met it before.
func (t *taking) noteUnsound(key string) (known bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	known = slices.Contains(t.Unsound, key)
	if !known && len(t.Unsound) < maxUnsound {
		t.Unsound = append(t.Unsound, key)
	}
	return known
}
