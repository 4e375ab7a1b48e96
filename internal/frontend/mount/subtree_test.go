//go:build linux

package mount

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server"
)

// newEnvironment returns a mount that holds /env, in which jobs have started until that needs no server.
func newEnvironment(t *testing.T) (*rig, mounted) {
	r := newRig(t, func(_ int, cfg *server.NodeConfig) { cfg.Commit.Quiet = time.Millisecond })
	for _, name := range []string{"a", "b", "removed"} {
		r.replace("/env/lib/"+name, "module "+name)
	}
	r.committed(r.other.Remove(r.Context(), "/env/lib/removed", client.RemoveOptions{}))
	m := r.mount(Config{})
	r.await("a job starts without a request", func() bool {
		before := r.serverReads()
		r.lists(m.at("env/lib"), "a", "b")
		r.stat(m.at("env/lib"))
		r.shows(m.at("env/lib/a"), "module a")
		r.shows(m.at("env/lib/b"), "module b")
		_, err := os.Stat(m.at(fmt.Sprint("env/lib/never-asked-for-", before)))
		r.fails(err, syscall.ENOENT)
		return r.serverReads() == before
	})
	return r, m
}

func (r *rig) serverReads() (sum uint64) {
	for i := range r.cluster.Addresses {
		sum += r.cluster.Status(i).GetCounters()["reads"]
	}
	return sum
}

func TestEveryChangeInAQuietSubtreeShowsAtOnce(t *testing.T) {
	for name, change := range map[string]func(*rig, mounted){
		"a put": func(r *rig, m mounted) {
			r.replace("/env/lib/a", "changed")
			r.shows(m.at("env/lib/a"), "changed")
		},
		"a restore to where the item was": func(r *rig, m mounted) {
			for item, err := range r.other.Trash(r.Context()) {
				r.ok(err)
				r.committed(r.other.RestoreTrash(r.Context(), item.Id, ""))
			}
			r.lists(m.at("env/lib"), "a", "b", "removed")
		},
		"a move": func(r *rig, m mounted) {
			r.moves("/env/lib/a", "/a")
			r.lists(m.at("env/lib"), "b")
		},
		"its own append": func(r *rig, m mounted) {
			r.ok(appendTo(m.at("env/lib/a"), []byte("!")))
			r.settle()
			r.shows(m.at("env/lib/a"), "module a!")
		},
		"its own new file": func(r *rig, m mounted) {
			r.write(m.at("env/lib/c"), "module c")
			r.lists(m.at("env/lib"), "a", "b", "c")
		},
	} {
		t.Run(name, func(t *testing.T) { change(newEnvironment(t)) })
	}
}
