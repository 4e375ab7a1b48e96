package blockstore

import "github.com/coppicefs/coppice/internal/base/shrink"

func init() {
	shrink.Allow("blockstore.maxBaseBlocks", &maxBaseBlocks, 1)
}
