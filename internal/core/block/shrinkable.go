package block

import "github.com/coppicefs/coppice/internal/base/shrink"

func init() {
	shrink.Allow("block.fullPack", &fullPack, 1000, 4000)
}
