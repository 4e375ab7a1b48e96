package replica

import "github.com/coppicefs/coppice/internal/base/shrink"

func init() {
	shrink.Allow("replica.worthSkipping", &worthSkipping, 2, 8)
	shrink.Allow("replica.maxPublished", &maxPublished, 1, 2)
	shrink.Allow("replica.movesBytes", &movesBytes, 256, 4<<10)
}
