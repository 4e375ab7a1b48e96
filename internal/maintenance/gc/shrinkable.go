package gc

import (
	"time"

	"github.com/coppicefs/coppice/internal/base/shrink"
)

func init() {
	shrink.Allow("gc.maxAmendmentRows", &maxAmendmentRows, 8, 24)
	shrink.Allow("gc.maxMergeSources", &maxMergeSources, 1, 3)
	shrink.Allow("gc.mergesPerRound", &mergesPerRound, 4, 16)
	shrink.Allow("gc.maxSparseBytes", &maxSparseBytes, 4000, 20_000)
	shrink.Allow("gc.condemnBatch", &condemnBatch, 16)
	shrink.Allow("gc.maxExpiries", &maxExpiries, 1)
	shrink.Allow("gc.maxSearched", &maxSearched, 1, 4)
	shrink.Allow("gc.maxRoundNames", &maxRoundNames, 1, 2)
	shrink.Allow("gc.sparseShare", &sparseShare, 0.95)
	shrink.Allow("gc.sparseNurseryShare", &sparseNurseryShare, 0.95)
	shrink.Allow("gc.maxSpans", &maxSpans, 1, 2, 4)
	shrink.Allow("gc.routineSweep", &routineSweep, 3, 20)
	shrink.Allow("gc.roundNodes", &roundNodes, 3, 16)
	shrink.Allow("gc.manyChunks", &manyChunks, 1)
	shrink.Allow("gc.judgeBatch", &judgeBatch, 2, 16)
	shrink.Allow("gc.auditRows", &auditRows, 2, 16)
	shrink.Allow("gc.auditHistories", &auditHistories, 0, 1)
	shrink.Allow("gc.minSmallPause", &minSmallPause, 100*time.Millisecond, 500*time.Millisecond)
	shrink.Allow("gc.saveEvery", &saveEvery, 150*time.Millisecond, 400*time.Millisecond)
}
