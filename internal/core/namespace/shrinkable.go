package namespace

import "github.com/coppicefs/coppice/internal/base/shrink"

func init() {
	shrink.Allow("namespace.minSharedBody", &minSharedBody, maxLeafData+1)
	shrink.Allow("namespace.stackDepth", &stackDepth, 2)
	shrink.Allow("namespace.stretchEntries", &stretchEntries, 2)
	shrink.Allow("namespace.smallEntries", &smallEntries, 2)
	shrink.Allow("namespace.aheadEntries", &aheadEntries, 8)
}
