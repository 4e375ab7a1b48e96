package backup_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
)

func TestAManifestOfALaterFormatIsTooNew(t *testing.T) {
	later := fmt.Appendf(nil, `{"lists": {"of another": "shape"}, "format": %d}`, commitlog.Format+1)
	if err := json.Unmarshal(later, new(backup.Manifest)); api.CodeOf(err) != api.Code_TOO_NEW {
		t.Errorf("it gives %v", err)
	}
}
