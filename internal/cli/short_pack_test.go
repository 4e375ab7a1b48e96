package cli_test

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// A pack of small files has lost its second half, and the files that were there are removed, as the manual says.
// If fsck then finds nothing, collections and backups must work again.
func TestATreeThatFsckPassesCanBeCollectedAndBackedUp(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) {
		cfg.History = 200 * time.Millisecond
		cfg.Trash = 200 * time.Millisecond
		cfg.Commit.CheckpointEvery = 50 * time.Millisecond
		cfg.Collect.Every = -1
	})
	apply := func(ops []*api.Op) {
		version, err := c.Client().Apply(t.Context(), ops...)
		if err != nil {
			t.Fatal(err)
		}
		c.Await(0, func(s *api.ServerStatus) bool { return s.GetCheckpointed() >= version })
	}
	coppice := func(args ...string) (string, error) {
		cmd := exec.CommandContext(t.Context(), "coppice", args...)
		cmd.Env = append(cmd.Environ(), "COPPICE_SERVER="+c.Addresses[0])
		out, err := cmd.CombinedOutput()
		return string(out), err
	}
	const files = 20
	random := rand.NewChaCha8([32]byte{})
	var puts, removes []*api.Op
	for i := range files {
		path, data := fmt.Sprintf("/%02d", i), make([]byte, 1000)
		_, _ = random.Read(data)
		puts = append(puts, &api.Op{Op: &api.Op_Put{Put: &api.Put{Path: path, Content: &api.Put_Data{Data: data}}}})
		if i >= files/2-1 {
			removes = append(removes, &api.Op{Op: &api.Op_Remove{Remove: &api.Remove{Path: path, SkipTrash: true}}})
		}
	}
	apply(puts)
	c.Kill(0)
	store := c.Store.Config
	s3 := fakestoretest.Open(t, store)
	for object, err := range s3.List(t.Context(), "packs/", "") {
		if err == nil && strings.Contains(object.Key, "-b0000000") {
			var half []byte
			if half, err = s3.Get(t.Context(), object.Key, objstore.Range{Length: object.Size / 2}); err == nil {
				err = s3.Put(t.Context(), object.Key, half)
			}
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	c.Restart(0)
	c.Await(0, (*api.ServerStatus).GetReady)
	run := runner(t, c.Addresses[0])
	run(10, "damage   /19 in the live tree", "fsck")

	apply(removes)
	_, _ = coppice("trash", "empty", "--all")
	for range 3 { // This lets history pass.
		time.Sleep(500 * time.Millisecond)
		_, _ = coppice("gc")
	}
	if out, err := coppice("fsck", "--data"); err != nil {
		t.Fatalf("the damaged files have gone, and fsck gives %v:\n%s", err, out)
	}
	if out, err := coppice("gc"); err != nil {
		t.Errorf("fsck finds no damage, and every collection fails: %v\n%s", err, out)
	}
	out, err := coppice("backup", "s3://"+store.Bucket+"/vault",
		"--store-endpoint", store.Endpoints[0], "--store-access-key", store.AccessKey, "--store-secret-key", store.SecretKey)
	if err != nil {
		t.Errorf("fsck finds no damage, and every backup fails: %v\n%s", err, out)
	}
}
