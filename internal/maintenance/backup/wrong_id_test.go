package backup_test

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
)

func TestAnIDThatNoBackupHasIsNotDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := backup.NewCopier(hostile(), hostile()).Choose(t.Context(), "mistyped")
		if !errors.Is(err, api.Code_NOT_FOUND) {
			t.Errorf("got %v", err)
		}
	})
}
