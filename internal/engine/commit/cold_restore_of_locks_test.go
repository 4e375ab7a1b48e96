package commit_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// hidingStore takes 30 ms to say that it has no pack, so each block has to come from a peer.
type hidingStore struct{ objstore.Store }

func (s hidingStore) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	if !strings.HasPrefix(key, "packs/") {
		return s.Store.Get(ctx, key, r)
	}
	time.Sleep(30 * time.Millisecond)
	return nil, objstore.ErrMissing
}

// Each lock stays only if the restored directory has its file. One after another, those blocks would take a minute to come.
func TestAColdDirectoryIsRestoredOverAThousandLocks(t *testing.T) {
	const samples = 1000
	for _, external := range []bool{false, true} {
		simulate(t, func(t *testing.T, c *Cluster) {
			first := c.Lead("first", commit.Options{})
			for _, dir := range []string{"/old", "/run"} {
				var ops []*api.Op
				for i := range samples {
					ops = append(ops, optest.Ops("mkdir -p %s/%d/work; put %[1]s/%[2]d/work/lock %[1]s%[2]d", dir, i)...)
				}
				first.DoOps(ops...)
			}
			Checkpoint()
			old, err := first.Reader().Lookup(first.Latest().Root, "/old")
			if err != nil {
				t.Fatal(err)
			}

			c.Store = hidingStore{c.Store}
			n := c.Lead("second", commit.Options{})
			holder, rival := newClaimant(t, n, "one", 60), newClaimant(t, n, "two", 60)
			var locks []*api.Op
			for i := range uint64(samples) {
				locks = append(locks, lock(i, fmt.Sprintf("/run/%d/work/lock", i), wholeFile))
			}
			holder.want(api.Code_OK, locks...)

			restore := &commit.Request{Write: Write("cp /old /run -replace -force")}
			if external {
				restore.GetWrite().GetOps()[0].GetCopy().At = &api.At{Which: &api.At_Number{Number: 1}}
				restore.Externals = []*commit.ExternalSubtree{{Entry: old.Append(nil)}}
			}
			wantCode(t, n.SendRequest(restore), api.Code_OK)
			rival.want(api.Code_BUSY, lock(1, "/run/123/work/lock", wholeFile))
		})
	}
}
