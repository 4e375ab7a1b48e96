package backup

// A prune makes every backup under way fail, and a follower prunes every 15 minutes. So a longer single backup would never end
// beside one. Such a backup therefore shows that it is alive, and a follower puts off its prune for it.
// Safety does not rest on this: a prune that misses the sign stops the backup, as overlap.go describes.

import (
	"context"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
)

const (
	// aliveSuffix follows the key of a backup's marker. The marker itself is never written again, since that would undo its removal.
	aliveSuffix = "/alive"
	aliveEvery  = 4 * time.Minute
	// aliveFor is how long after its last sign a backup counts as under way.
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

// wantNoneAlive returns errPutOff if an unfinished backup has lately shown that it is alive, by the store's clock.
func (p *pruner) wantNoneAlive(ctx context.Context) error {
	for object, err := range patient(p.store).List(ctx, begunPrefix, "") {
		if err != nil {
			return err
		}
		if p.isUnfinished(object.Key) && p.cutoff.Sub(object.Modified) < aliveFor {
			return errPutOff
		}
	}
	return nil
}
