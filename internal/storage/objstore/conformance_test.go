package objstore_test

import (
	"testing"
	"testing/synctest"

	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/storage/objstore"
	"github.com/coppicefs/coppice/internal/storage/objstore/storetest"
)

func TestMemoryConforms(t *testing.T) { storetest.Run(t, objstore.NewMemory()) }

func TestInProcessConforms(t *testing.T) {
	for _, faults := range []fakestore.Faults{fakestore.Calm(), fakestore.Hostile()} {
		synctest.Test(t, func(t *testing.T) { storetest.Run(t, fakestore.NewInProcess(faults, 1)) })
	}
}

func TestWrappersConform(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hedged := objstore.Hedge(objstore.Meter(fakestore.NewInProcess(fakestore.Hostile(), 1)), objstore.HedgeConfig{})
		defer hedged.Close()
		storetest.Run(t, hedged)
	})
}
