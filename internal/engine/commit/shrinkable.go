package commit

import "github.com/coppicefs/coppice/internal/base/shrink"

func init() {
	shrink.Allow("commit.maxBatchBytes", &maxBatchBytes, 30_000)
	shrink.Allow("commit.bulkOps", &bulkOps, 2)
	shrink.Allow("commit.firstSegments", &firstSegments, 1)
}
