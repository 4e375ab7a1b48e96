//go:build linux

package mount

import (
	"os"
	"testing"

	"github.com/coppicefs/coppice/client"
)

// The timer asks for the claim each time that it runs.
func TestAQuietOpenFileWithNoClaimDoesNotKeepChanging(t *testing.T) {
	r := newQuietRig(t)
	m, dir := r.mountTooDeep()
	file := r.open(m.at("log"), os.O_CREATE|os.O_APPEND, "line")
	r.ok(file.Sync())
	info, err := r.other.Stat(t.Context(), dir+"/log")
	r.ok(err)

	m.attend()
	r.committed(r.other.Begin().IfUnchanged(dir, info.Version).Put("/report", nil, client.PutOptions{}).Commit(t.Context()))
	r.ok(file.Close())
	r.awaitReleases(m)
	r.holds(dir+"/log", "line")
}
