//go:build linux

package mount

import (
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
)

func TestAFileThatIsReplacedBetweenItsLastSaveAndItsCloseIsWholeInTheTrash(t *testing.T) {
	known.Bug(t)
	r := newRig(t)
	file, _ := r.openMarked(r.mount(Config{}), "f", "all of it")
	r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	r.ok(file.Close())
	r.holds("/f", "another")
	r.trashed("/f", "all of it")
}
