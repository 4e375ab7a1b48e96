package backup

// A prune makes every backup under way fail, and a follower prunes every 15 minutes. So a longer single backup would never end
// beside one. Such a backup therefore shows that it is alive, and a follower puts off its prune for it.
// Safety does not rest on this: a prune that misses the sign stops the backup, as overlap.go describes.
//
// A follower's newest backup, which a restore takes by default, is also the next to be pruned. So its reader leaves a sign too.

import (
	"context"
	"slices"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
)

const (
	// aliveSuffix follows the key of a backup's marker. The marker itself is never written again, since that would undo its removal.
	// It has no slash: MinIO does not list a key that lies beneath another, and SeaweedFS cannot delete that other.
	aliveSuffix = "-alive"
	// readPrefix, followed by an ID, is the sign of a backup's reader.
	readPrefix = "backups-read/"
	aliveEvery = 4 * time.Minute
	// aliveFor is how long a sign counts.
	aliveFor = 10 * time.Minute
)

var errPutOff = api.Errorf(api.Code_CONFLICT, "", "another backup is under way there, so the prune is put off")

// showAlive writes the sign until ctx ends, unless a prune has stopped the backup. One that cannot be written is left to the next.
func (c *Copier) showAlive(ctx context.Context, id string) {
	for retry.Sleep(ctx, aliveEvery) {
		if wantMarker(ctx, c.to, begunPrefix+id, errPruned) == nil {
			_ = put(ctx, c.to, begunPrefix+id+aliveSuffix, []byte(markerContent))
		}
	}
}

// showRead writes a reader's sign until ctx ends. A reader that may not write there goes on without.
func (c *Copier) showRead(ctx context.Context, id string) {
	for reading := true; reading; reading = retry.Sleep(ctx, aliveEvery) {
		_ = put(ctx, c.from, readPrefix+id, []byte(markerContent))
	}
}

// signs returns the keys under a prefix that still count at a time of the store's clock.
func (p *pruner) signs(ctx context.Context, prefix string, now time.Time) (keys []string, err error) {
	for object, err := range patient(p.store).List(ctx, prefix, "") {
		if err != nil {
			return nil, err
		}
		if now.Sub(object.Modified) < aliveFor {
			keys = append(keys, object.Key)
		}
	}
	return keys, nil
}

// wantNoneAlive returns errPutOff if an unfinished backup has lately shown that it is alive.
func (p *pruner) wantNoneAlive(ctx context.Context) error {
	// The newest manifest would be no clock: in a full place it stays, and a dead backup's sign would count for good.
	now := p.cutoff
	marker, err := patient(p.store).Head(ctx, p.marker)
	if err == nil {
		now = marker.Modified
	}
	signs, err := p.signs(ctx, begunPrefix, now)
	if slices.ContainsFunc(signs, p.isUnfinished) {
		return errPutOff
	}
	return err
}

// keepThoseRead adds the backups that are being read to those that stay.
func (p *pruner) keepThoseRead(ctx context.Context) error {
	signs, err := p.signs(ctx, readPrefix, p.cutoff)
	if err != nil {
		return err
	}
	p.kept = slices.DeleteFunc(slices.Clone(p.all), func(m *Manifest) bool {
		return !p.keeps(m) && !slices.Contains(signs, readPrefix+m.ID)
	})
	return nil
}
