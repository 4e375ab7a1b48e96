//go:build linux

package mount

import (
	"os"
	"syscall"
	"testing"

	"github.com/coppicefs/coppice/client"
)

func TestAMountOfADirectoryOutlastsItsRestoreButNotItsRemoval(t *testing.T) {
	bothKinds(t, func(r *rig, config Config) {
		r.replace("/projects/liver/run/f", "paper")
		paper := r.other.At(r.version())
		config.Root = "/projects/liver"
		m := r.mount(config)
		for _, dir := range []string{"/projects/liver", "/projects"} {
			r.write(m.at("run/f"), "later")
			r.committed(r.other.Restore(r.Context(), paper, dir, client.Guarded{Force: true}))
			r.shows(m.at("run/f"), "paper")
			r.write(m.at("new"), "text")
			r.lists(m.dir, "new", "run")
		}
		r.committed(r.other.RemoveAll(r.Context(), config.Root, client.Guarded{Force: true}))
		r.replace("/projects/liver/run/f", "another project")
		_, err := os.Stat(m.at("run"))
		r.fails(err, syscall.ESTALE)
	})
}
