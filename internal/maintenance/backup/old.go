package backup

// Nearly all chunks of an old tree are in the last backup, and asking about each of them is most of a backup's time.
// That needs no more than the place of the backups. So it comes last, once collection has been let go on:
//
//	collection is off │ walk the tree; copy packs, commits and new chunks; list the old ones
//	collection is on  │ ask the place about each old chunk; write the manifest
//
// That a chunk is old is only a guess that it is there, and nothing rests on it. One that the place lacks is copied
// then, and if it has been collected meanwhile, the backup writes no manifest.
//
// Passing over old chunks without asking would be quicker. But a chunk that the place has lost would never be copied again.

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
)

// ErrReleasedTooSoon says that a backup could not get an old chunk after Release. One without Release can tell whether that is damage.
var ErrReleasedTooSoon = errors.New("the backups lack an old chunk, and the tree does not have it now")

// lastSound returns the newest backup. If that lacks something, or there is no Release, it returns an empty one, to which no chunk is old.
func (c *Copier) lastSound(ctx context.Context) (*Manifest, error) {
	if c.Release == nil {
		return new(Manifest), nil
	}
	m, err := Open(ctx, c.to, "")
	switch {
	case errors.Is(err, api.Code_NOT_FOUND), errors.Is(err, api.Code_CORRUPT):
		return new(Manifest), nil
	case err != nil:
		return nil, err
	case m.Damaged > 0:
		return new(Manifest), nil
	}
	return m, nil
}

// follows reports whether a write lease had ended by the backup's version. Then any chunk of it that is
// in the tree now is in the backup, unless it has come back from history.
func (m *Manifest) follows(lease block.WriteLease) bool {
	_, live := slices.BinarySearch(m.Uploads, lease.Number)
	return lease.Number < m.Version && !live
}

// copyOld makes sure of each chunk in the lists of m that is old to the last backup.
func (c *Copier) copyOld(ctx context.Context, m, last *Manifest) error {
	err := m.eachItemAtOnce(ctx, c.to, func(ctx context.Context, it item) error {
		if lease, _, isChunk := m.Tree.ParseChunk(it.Key); !isChunk || !last.follows(lease) {
			return nil
		}
		return c.copyIfAbsent(ctx, c.from, m.Tree, it)
	})
	if errors.Is(err, api.Code_CORRUPT) {
		return cmp.Or(wantMarker(ctx, c.to, begunPrefix+m.ID, errPruned), ErrReleasedTooSoon)
	}
	return err
}
