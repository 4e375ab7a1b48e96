package cli_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// harms take the first block of a pack from every copy.
var harms = map[string]func(t *testing.T, store objstore.Store, key string){
	"damaged": func(t *testing.T, store objstore.Store, key string) {
		committest.FlipBit(t, committest.EveryCopy(store), key, len(block.PackHeader)+4)
	},
	"missing": func(t *testing.T, store objstore.Store, key string) {
		if err := committest.EveryCopy(store).Delete(t.Context(), key); err != nil {
			t.Fatal(err)
		}
	},
}

// Whoever looks for the files that are being written beneath a directory is led to the block that is lost.
func TestALostDirectoryWithAnUnfinishedFileStopsNothingElse(t *testing.T) {
	t.Parallel()
	for name, harm := range harms {
		for _, changed := range []string{"/sound", "/d"} {
			t.Run(name+", with a tail in "+changed, func(t *testing.T) {
				t.Parallel()
				c := startTailCluster(t)
				part := &api.Patch{Path: "/d/part", Create: true, Save: &api.Save{Writer: 1, Number: 1}}
				version, err := c.Client().Apply(t.Context(),
					&api.Op{Op: &api.Op_Mkdir{Mkdir: &api.Mkdir{Path: "/d"}}}, &api.Op{Op: &api.Op_Patch{Patch: part}})
				if err != nil {
					t.Fatal(err)
				}
				c.awaitCheckpoint(version)
				key := c.keyOf("*-n00000000")
				c.awaitCheckpoint(c.mkdirs("/sound"))
				c.crashAfter(changed + "/new")
				harm(t, c.s3, key)
				c.Restart(0)
				c.Await(0, (*api.ServerStatus).GetReady)

				c.run(map[string]int{"damaged": 10, "missing": 7}[name], "", "ls", "--timeout", "5s", "/d")
				c.run(0, "", "stat", "--timeout", "2m", "/")
				c.run(0, "", "version", "create", "later")
				c.run(0, "lost     1 files", "discard", "--visibility-timeout", "100ms", "/d")
				c.run(0, "", "ls", "/d")
			})
		}
	}
}

func TestBackupGetLeavesOutOnlyWhatIsLost(t *testing.T) {
	t.Parallel()
	for name, harm := range harms {
		for lost, pattern := range map[string]string{"/d": "*-n00000000", "/d/file": "*-b00000000"} {
			t.Run(name+" "+lost, func(t *testing.T) {
				t.Parallel()
				c := startTailCluster(t)
				put := func(dir string) {
					body := &api.Put_Data{Data: []byte(strings.Repeat(dir, 100))}
					op := &api.Op{Op: &api.Op_Put{Put: &api.Put{Path: dir + "/file", Content: body}}}
					version, err := c.Client().Apply(t.Context(), &api.Op{Op: &api.Op_Mkdir{Mkdir: &api.Mkdir{Path: dir}}}, op)
					if err != nil {
						t.Fatal(err)
					}
					c.awaitCheckpoint(version)
				}
				put("/d")
				key := c.keyOf("%s", pattern)
				put("/sound")
				c.held.Store(true)
				c.mkdirs("/d/in-the-tail")
				vault := c.Store.Config
				vault.Prefix = "vault"
				url := "s3://" + vault.Bucket + "/vault"
				c.run(0, "copied", c.withStore("backup", "--settle", "1ms", url)...)
				harm(t, fakestoretest.Open(t, vault), key)

				local := filepath.Join(t.TempDir(), "tree")
				c.run(1, `left out "`+lost+`"`, c.withStore("backup", "get", "--settle", "1ms", url, "/", local)...)
				if _, err := os.Stat(filepath.Join(local, "sound/file")); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

func TestBackupGetGoesOnPastALostBlockAndKeepsModes(t *testing.T) {
	t.Parallel()
	c := startTailCluster(t)
	mkdirs := func(mode uint32, paths ...string) {
		var ops []*api.Op
		for _, path := range paths {
			ops = append(ops, &api.Op{Op: &api.Op_Mkdir{Mkdir: &api.Mkdir{Path: path, Metadata: &api.Metadata{Mode: &mode}}}})
		}
		version, err := c.Client().Apply(t.Context(), ops...)
		if err != nil {
			t.Fatal(err)
		}
		c.awaitCheckpoint(version)
	}
	numbered := func(prefix string) (paths []string) {
		for i := range 300 {
			paths = append(paths, fmt.Sprint(prefix, 100+i))
		}
		return paths
	}
	mkdirs(0o755, append([]string{"/d"}, numbered("/d/a")...)...)
	key := c.keyOf("*-n00000000")
	mkdirs(0o3575, numbered("/d/z")...)
	vault := c.Store.Config
	vault.Prefix = "vault"
	url := "s3://" + vault.Bucket + "/vault"
	c.run(0, "copied", c.withStore("backup", "--settle", "1ms", url)...)
	harms["missing"](t, fakestoretest.Open(t, vault), key)

	local := filepath.Join(t.TempDir(), "d")
	c.run(1, `left out "/d"`, c.withStore("backup", "get", "--settle", "1ms", url, "/d", local)...)
	info, err := os.Stat(filepath.Join(local, "z399"))
	if want := os.ModeDir | os.ModeSetgid | os.ModeSticky | 0o575; err != nil || info.Mode() != want {
		t.Errorf("the last entry is %v, %v, want the mode %v", info, err, want)
	}
}

func TestBackupGetKeepsOutThoseWhomADirectoryAboveDid(t *testing.T) {
	t.Parallel()
	c := startTailCluster(t)
	mkdir := func(path string, mode uint32) *api.Op {
		return &api.Op{Op: &api.Op_Mkdir{Mkdir: &api.Mkdir{Path: path, Metadata: &api.Metadata{Mode: &mode}}}}
	}
	if _, err := c.Client().Apply(t.Context(), mkdir("/home", 0o700), mkdir("/home/run", 0o755), mkdir("/home/run/d", 0o775)); err != nil {
		t.Fatal(err)
	}
	c.run(0, "", "version", "create", "run", "/home/run")
	url, lab := "s3://"+c.Store.Config.Bucket+"/vault", t.TempDir()
	c.run(0, "copied", c.withStore("backup", "--settle", "1ms", url)...)
	if err := errors.Join(os.Chmod(lab, os.ModeSetgid|0o775), os.Mkdir(lab+"/plain", 0o700)); err != nil {
		t.Fatal(err)
	}
	modeOf := func(name string) os.FileMode {
		info, err := os.Stat(filepath.Join(lab, name))
		if err != nil {
			t.Fatal(err)
		}
		return info.Mode()
	}
	c.run(0, "", c.withStore("backup", "get", "--settle", "1ms", url, "/home/run", lab+"/newest")...)
	c.run(0, "", c.withStore("backup", "get", "--settle", "1ms", url, "/home/run", lab+"/named", "--at", "run")...)
	for _, name := range []string{"newest", "named"} {
		if top, inner := modeOf(name), modeOf(name+"/d"); top != modeOf("plain") || inner != modeOf("plain")|0o775 {
			t.Errorf("%s has the modes %v and %v", name, top, inner)
		}
	}
}
