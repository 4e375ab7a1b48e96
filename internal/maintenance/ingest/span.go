package ingest

import (
	"context"
	"iter"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const (
	// top, put after a prefix, makes a key that follows those with that prefix, and that a store accepts.
	top = string(utf8.MaxRune)
	// end follows every key that an import takes. It is never sent to the store.
	end = "\xff"

	// A piece has as many keys as keep it within maxOps operations, up to maxPiece.
	firstPiece = 8 << 10
	maxPiece   = 32 << 10
	maxOps     = 2048
)

// span is the keys that follow after, up to and including last.
type span struct{ after, last string }

// divides reports whether some keys with this prefix may lie outside s.
func (s span) divides(prefix string) bool {
	return strings.HasPrefix(s.after, prefix) || strings.HasPrefix(s.last, prefix)
}

// outside returns the spans of all other keys than those of some, which are in order.
func outside(spans []span) (others []span) {
	after := ""
	for _, s := range spans {
		if after < s.after {
			others = append(others, span{after, s.after})
		}
		after = s.last
	}
	if after < end {
		others = append(others, span{after, end})
	}
	return others
}

// disorderError says that a listing is not in key order.
type disorderError struct{ error }

func (e disorderError) Unwrap() error { return e.error }

// list lists the import's keys that follow after. It fails at one that is out of order or beyond end, since spans and pieces would lose or misplace that.
func (j *job) list(ctx context.Context, after string) iter.Seq2[objstore.Object, error] {
	return func(yield func(objstore.Object, error) bool) {
		last := after
		for o, err := range j.List(ctx, j.req.GetPrefix(), after) {
			switch {
			case err != nil:
			case o.Key <= last:
				err = disorderError{api.Errorf(api.Code_INVALID, "", "the store lists %q after %q, which is out of order", o.Key, last)}
			case o.Key >= end:
				err = api.Errorf(api.Code_INVALID, "", "the store lists %q, and an import cannot take a key that starts with that byte", o.Key)
			}
			if !yield(o, err) || err != nil {
				return
			}
			last = o.Key
		}
	}
}

// work lists a span and takes it, piece by piece.
func (j *job) work(ctx context.Context, s span, size int) (err error) {
	var listed []objstore.Object
	for o, err := range j.list(ctx, s.after) {
		if err != nil {
			return err
		}
		if o.Key > s.last {
			break
		}
		for listed = append(listed, o); len(listed) > size; {
			if s, listed, size, err = j.advance(ctx, s, listed, size); err != nil {
				return err
			}
		}
	}
	for s.after < s.last && err == nil {
		s, listed, size, err = j.advance(ctx, s, listed, size)
	}
	return err
}

// advance takes a piece of about size keys from the front of listed, or all the rest of s if
// there are no more than that. It returns what is left of both, and the size to try next.
func (j *job) advance(ctx context.Context, s span, listed []objstore.Object, size int) (span, []objstore.Object, int, error) {
	n, done := len(listed), s
	if n > size {
		n = seam(listed[:size+1])
		done.last = between(listed[n-1].Key, listed[n].Key)
	}
	p, err := j.plan(ctx, done, listed[:n])
	switch {
	case err != nil:
		return s, nil, 0, err
	case len(p.ops) > maxOps && size > 1:
		return s, listed, size / 2, nil
	case len(p.ops) <= maxOps/2 && len(p.skips) <= maxOps/2:
		size = min(2*size, maxPiece)
	}
	rest := []span{{done.last, s.last}}
	if n < len(listed) {
		rest = j.share(ctx, rest[0], listed[0].Key, listed[len(listed)-1].Key)
	}
	if err := j.take(ctx, p, s, rest); err != nil {
		return s, nil, 0, err
	}
	for _, other := range rest[1:] {
		j.start(ctx, other, size)
	}
	return rest[0], slices.Delete(listed, 0, n), size, nil
}

// seam returns where, in their second half, keys part highest in the tree. Cutting there leaves most directories whole.
func seam(listed []objstore.Object) (at int) {
	best := -1
	for i := len(listed) - 1; i >= max(1, len(listed)/2); i-- {
		key := listed[i].Key
		if depth := strings.Count(key[:common(listed[i-1].Key, key)], "/"); best < 0 || depth < best {
			at, best = i, depth
		}
	}
	return at
}

// common returns the length of the whole characters that a and b start with alike.
func common(a, b string) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	for n > 0 && n < len(a) && !utf8.RuneStart(a[n]) {
		n--
	}
	return n
}

// between returns a short bound from a up to, but not as far as, b.
func between(a, b string) string {
	n := common(a, b)
	_, width := utf8.DecodeRuneInString(a[n:])
	if bound := a[:n+width] + top; a <= bound && bound < b {
		return bound
	}
	return a
}

// share divides s among the slots that are free, and takes one for each part but the first.
// Nobody knows how the keys ahead are spread, so it finds the shortest prefix of the newest
// key that has anything beyond it, and then steps from one prefix of that length to the next.
func (j *job) share(ctx context.Context, s span, oldest, newest string) (parts []span) {
	if j.Unordered { // Each part would list and sort the directories above it again.
		return []span{s}
	}
	n := max(common(newest, s.last), len(j.req.GetPrefix())) + 1
	// Under a longer prefix than the last piece's keys had in common, less than a piece is left.
	for longest := common(oldest, newest); n <= longest && n < len(newest) && j.takeSlot(); {
		bound := newest[:n] + top
		if !utf8.RuneStart(newest[n]) || bound < newest || bound <= s.after || bound >= s.last {
			<-j.slots
			n++
			continue
		}
		next, found, err := j.firstAfter(ctx, bound)
		if found && next <= s.last {
			parts, s.after, newest = append(parts, span{s.after, bound}), bound, next
			continue
		}
		if <-j.slots; err != nil {
			break // the listing will meet it too
		}
		if s.last, n = bound, n+1; len(parts) > 0 { // there is nothing beyond, so nobody need look again
			break
		}
	}
	return append(parts, s)
}

func (j *job) takeSlot() bool {
	select {
	case j.slots <- struct{}{}:
		return true
	default:
		return false
	}
}

// firstAfter returns the first of the import's keys that follows after.
func (j *job) firstAfter(ctx context.Context, after string) (key string, found bool, err error) {
	for o, err := range j.list(ctx, after) {
		return o.Key, err == nil, err
	}
	return "", false, nil
}
