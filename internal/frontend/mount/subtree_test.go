//go:build linux

package mount

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/sdk/write"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// newEnvironment returns a mount that holds /env, in which jobs have started until that needs no server.
func newEnvironment(t *testing.T) (*rig, mounted) {
	r := newRig(t, func(_ int, cfg *server.NodeConfig) { cfg.Commit.Quiet = time.Millisecond })
	for _, name := range []string{"a", "b", "removed"} {
		r.replace("/env/lib/"+name, "module "+name)
	}
	r.committed(r.other.Remove(r.Context(), "/env/lib/removed", client.RemoveOptions{}))
	m := r.mount(Config{})
	r.holdEnvironment(m, "env")
	return r, m
}

func (r *rig) holdEnvironment(m mounted, dir string) {
	r.await("a job starts without a request", func() bool {
		before := r.serverReads()
		r.lists(m.at(dir+"/lib"), "a", "b")
		r.stat(m.at(dir + "/lib"))
		r.shows(m.at(dir+"/lib/a"), "module a")
		r.shows(m.at(dir+"/lib/b"), "module b")
		_, err := os.Stat(m.at(fmt.Sprint(dir, "/lib/never-asked-for-", before)))
		r.fails(err, syscall.ENOENT)
		return r.serverReads() == before
	})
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
		"a put that makes its parents": func(r *rig, m mounted) {
			r.replace("/env/lib/new/deep/c", "module c")
			r.shows(m.at("env/lib/new/deep/c"), "module c")
		},
		"a restore of the root": func(r *rig, m mounted) {
			first, err := r.other.Stat(r.Context(), "/env/lib/a")
			r.ok(err)
			r.restore(first.Changed, "/")
			r.lists(m.at("env/lib"), "a")
		},
		"a save by a name from before a move": func(r *rig, m mounted) {
			info, err := r.other.Stat(r.Context(), "/env/lib/a")
			r.ok(err)
			r.moves("/env", "/moved")
			r.holdEnvironment(m, "moved")
			target := write.Target{Path: "/env/lib/a", Version: info.Version, Entry: info.Entry}
			w := otherWriter{r.other.Internal().Files.Open(target, write.Options{Settle: true}), r}
			defer w.Close()
			r.ok(w.WriteAt(r.Context(), []byte("M"), 0))
			w.finish()
			r.shows(m.at("moved/lib/a"), "Module a")
		},
		"a put under the next committer": func(r *rig, m mounted) {
			r.cluster.Kill(r.cluster.Committer())
			r.replace("/env/lib/a", "changed")
			r.shows(m.at("env/lib/a"), "changed")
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

// A token that only passes through a directory is not told when that last changed.
func TestAListingIsNotKeptOnceItsDirectoryMayOnlyBePassed(t *testing.T) {
	r := newRig(t, servertest.WithKeys(t))
	r.committed(r.other.Mkdir(t.Context(), "/open/p/dir", client.MkdirOptions{Parents: true}))
	m := r.mountAs("guest", &admin.Grant{Path: "/open", Read: true}, &admin.Grant{Path: "/shut/dir/mine", Read: true})
	r.lists(m.at("open/p/dir"))
	r.moves("/open/p", "/shut")
	r.replace("/shut/dir/mine", "text")
	r.lists(m.at("shut/dir"), "mine")
}
