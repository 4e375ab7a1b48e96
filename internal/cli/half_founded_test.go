package cli_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/engine/stopmarker"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/maintenance/recovery"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/register/registerpb"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// lostCluster has three members. Its tree had a file, and its disks are now empty.
func lostCluster(t *testing.T, before func(*servertest.Cluster)) *servertest.Cluster {
	c := servertest.Start(t, 3, servertest.RealTick)
	runner(t, strings.Join(c.Addresses, ","))(0, "", "put", "-", "/reads")
	before(c)
	wipeAll(c)
	return c
}

func wipeAll(c *servertest.Cluster) {
	for i := range c.Addresses {
		c.Kill(i)
		c.Wipe(i)
	}
	for i := range c.Addresses {
		c.Restart(i)
	}
}

// foundOne takes the last step of a recovery or a restore, and is cut off when one member has the root.
func foundOne(t *testing.T, c *servertest.Cluster, store objstore.S3Config, root commitlog.Root) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	dial := server.Dialer(grpc.WithChainUnaryInterceptor(
		func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			err := invoke(ctx, method, request, reply, conn, options...)
			if err == nil && method == registerpb.Register_Found_FullMethodName {
				cancel()
				return net.ErrClosed
			}
			return err
		}))
	root.Store = server.LocationOf(store)
	if err := server.InitAt(ctx, dial, c.Addresses, root); !errors.Is(err, register.ErrUnknown) {
		t.Fatalf("the first try ended with %v", err)
	}
}

func recoveredRoot(t *testing.T, c *servertest.Cluster) commitlog.Root {
	t.Helper()
	store := objstore.Retry(fakestoretest.Open(t, c.Store.Config))
	plan, err := recovery.Survey(t.Context(), recovery.Config{Store: store, Settle: 1})
	if err != nil {
		t.Fatal(err)
	}
	root, err := plan.Root(t.Context(), store)
	if err != nil {
		t.Fatal(err)
	}
	return root
}

func wantServing(t *testing.T, c *servertest.Cluster) {
	t.Helper()
	for i := range c.Addresses {
		c.Await(i, (*api.ServerStatus).GetReady)
	}
	run := runner(t, strings.Join(c.Addresses, ","))
	run(0, "ACGT", "cat", "/reads")
	run(0, "", "mkdir", "/new")
}

func TestARecoveryThatHasFoundedOneMemberCanBeRunAgain(t *testing.T) {
	t.Parallel()
	c := lostCluster(t, func(*servertest.Cluster) {})
	foundOne(t, c, c.Store.Config, recoveredRoot(t, c))
	members := strings.Join(c.Addresses, ",")
	runner(t, members)(0, "collection is off", recoverArgs(c, members)...)
	wantServing(t, c)
}

func readCommit(t *testing.T, store objstore.Store, tree block.Layout, id commitlog.ID) *commitlog.Commit {
	t.Helper()
	pack, err := store.Get(t.Context(), tree.Pack(id.Pack()), objstore.Range{})
	if err != nil {
		t.Fatal(err)
	}
	c, err := commitlog.OpenCommit(id, pack)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestARecoveryDoesNotFinishARegisterThatIsOutOfDate(t *testing.T) {
	t.Parallel()
	for name, overtake := range map[string]func(*testing.T, *servertest.Cluster, commitlog.Root){
		"the tree has gone on": func(t *testing.T, c *servertest.Cluster, root commitlog.Root) {
			root.Store = server.LocationOf(c.Store.Config)
			if err := server.InitAt(t.Context(), server.Dialer(), c.Addresses, root); err != nil {
				t.Fatal(err)
			}
			wantServing(t, c)
			wipeAll(c)
		},
		"the log ends in another commit of the same number": func(t *testing.T, c *servertest.Cluster, root commitlog.Root) {
			store := fakestoretest.Open(t, c.Store.Config)
			other := readCommit(t, store, root.Tree, readCommit(t, store, root.Tree, root.Head).Parent)
			other.Epoch = other.Epoch.Next()
			other.EpochStart = other.Number
			other.Rows = append(other.Rows, commitlog.EpochRow(other))
			canonical := other.Seal(0)
			if err := store.Put(t.Context(), root.Tree.Pack(other.Pack()), commitlog.PackCommit(other.Hash, canonical)); err != nil {
				t.Fatal(err)
			}
		},
		"its own commit is lost": func(t *testing.T, c *servertest.Cluster, root commitlog.Root) {
			if err := fakestoretest.Open(t, c.Store.Config).Delete(t.Context(), root.Tree.Copies(root.Head.Pack())...); err != nil {
				t.Fatal(err)
			}
		},
		"another recovery has begun": func(t *testing.T, c *servertest.Cluster, root commitlog.Root) {
			err := fakestoretest.Open(t, c.Store.Config).Put(t.Context(), root.Tree.StopMarker(root.Epoch.Era()), []byte(stopmarker.Content))
			if err != nil {
				t.Fatal(err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := lostCluster(t, func(*servertest.Cluster) {})
			root := recoveredRoot(t, c)
			overtake(t, c, root)
			foundOne(t, c, c.Store.Config, root)
			members := strings.Join(c.Addresses, ",")
			runner(t, members)(4, "empty disks", recoverArgs(c, members)...)
		})
	}
}

func TestARestoreThatHasFoundedOneMemberCanBeRunAgain(t *testing.T) {
	t.Parallel()
	var (
		vault, fresh objstore.S3Config
		flags        []string
	)
	c := lostCluster(t, func(c *servertest.Cluster) {
		vault, fresh = c.Store.Config, c.Store.Config
		vault.Prefix, fresh.Prefix = "vault", "fresh"
		flags = []string{
			"s3://" + vault.Bucket + "/vault", "--settle", "1ms",
			"--store-endpoint", vault.Endpoints[0], "--store-access-key", vault.AccessKey, "--store-secret-key", vault.SecretKey,
		}
		runner(t, strings.Join(c.Addresses, ","))(0, "copied", slices.Concat([]string{"backup"}, flags)...)
		for i := range c.Addresses {
			c.Configure(i, servertest.On(t, fresh))
		}
	})
	members := strings.Join(c.Addresses, ",")
	restore := slices.Concat([]string{"backup", "restore", "--peers", members, "--store", "s3://" + fresh.Bucket + "/fresh"}, flags)

	foundOne(t, c, fresh, commitlog.NewRoot())
	runner(t, members)(4, "empty disks", restore...)
	wipeAll(c)

	copier := backup.NewCopier(fakestoretest.Open(t, vault), fakestoretest.Open(t, fresh))
	copier.Settle = 1
	m, err := copier.Choose(t.Context(), "")
	if err != nil {
		t.Fatal(err)
	}
	root, err := copier.Restore(t.Context(), m)
	if err != nil {
		t.Fatal(err)
	}
	foundOne(t, c, fresh, root)
	runner(t, members)(0, "collection is off", restore...)
	wantServing(t, c)
}
