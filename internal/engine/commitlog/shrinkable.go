package commitlog

import "github.com/coppicefs/coppice/internal/base/shrink"

func init() {
	shrink.Allow("commitlog.manyChanges", &manyChanges, 0, 1)
	shrink.Allow("commitlog.maxInterest", &maxInterest, 2)
	shrink.Allow("commitlog.minRenewal", &minRenewal, 1, 2)
	shrink.Allow("commitlog.maxSegmentBytes", &maxSegmentBytes, 100, 1000)
	shrink.Allow("commitlog.minSegmentBytes", &minSegmentBytes, 1, 300)
}
