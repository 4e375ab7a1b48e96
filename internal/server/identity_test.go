package server_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

func noError(t *testing.T) func(any, error) {
	return func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
}

func mentions(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Fatalf("got %v, want an error that mentions %q", err, want)
	}
}

func TestAServerWithAnotherStoreExits(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 3)
	noError(t)(c.Client().Mkdir(t.Context(), "/before", client.MkdirOptions{}))
	wrong := c.Store.Config
	wrong.Prefix = "tere"
	c.Kill(2)
	c.Configure(2, servertest.On(t, wrong))
	c.Restart(2)
	mentions(t, c.Exit(2), `the prefix in --store is "tere"`)
	noError(t)(c.Client().Mkdir(t.Context(), "/after", client.MkdirOptions{}))
	if usage, err := c.Store.Usage(t.Context(), "tere/"); err != nil || usage.Objects > 0 {
		t.Errorf("in the wrong place: %+v, %v", usage, err)
	}
}

func TestAServerWithAWrongSecretDoesNotServe(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 3)
	noError(t)(c.Client().Mkdir(t.Context(), "/before", client.MkdirOptions{}))
	wrong := c.Store.Config
	wrong.SecretKey = "mistyped"
	c.Kill(2)
	c.Configure(2, servertest.On(t, wrong))
	c.Restart(2)

	chunk := &api.Chunk{Size: 1 << 20, Sha256: make([]byte, 32), IndexSha256: make([]byte, 32)}
	for denied := false; !denied; time.Sleep(time.Millisecond) {
		status := c.Status(2)
		denied = status.GetStore().GetDenied() && status.GetReady()
		_, err := c.Node(2).SignUpload(t.Context(), &api.SignUploadRequest{Chunks: []*api.Chunk{chunk}})
		if api.CodeOf(err) != api.Code_UNAVAILABLE || status.GetCommitting() || c.Node(2).Check(t.Context()) == nil {
			t.Fatalf("signing gave %v, and the status is %v", err, status)
		}
	}
	mentions(t, errors.New(c.Status(2).GetStore().GetTrouble()), "--store-secret-key")

	body := bytes.Repeat([]byte("ACGT"), api.MaxInline)
	for i := range 6 {
		noError(t)(c.Client().Put(t.Context(), fmt.Sprint("/f", i), body, client.PutOptions{}))
	}
}

// revocable is a store whose credentials can be taken away.
type revocable struct {
	objstore.Store
	revoked atomic.Bool
}

func (r *revocable) Put(ctx context.Context, key string, data []byte) error {
	if r.revoked.Load() {
		return objstore.ErrRefused
	}
	return r.Store.Put(ctx, key, data)
}

func TestAnIdleLeaderThatIsDeniedHandsOverAndComesBack(t *testing.T) {
	t.Parallel()
	var stores [3]revocable
	c := servertest.Start(t, 3, func(i int, cfg *server.NodeConfig) {
		storeTime := cfg.StoreTime
		stores[i].Store, cfg.Store = cfg.Store, &stores[i]
		cfg.StoreTime = func(ctx context.Context) (time.Time, error) {
			if stores[i].revoked.Load() {
				return time.Time{}, objstore.ErrRefused
			}
			return storeTime(ctx)
		}
	})
	leader := c.Committer()
	stores[leader].revoked.Store(true)
	c.Await(leader, func(s *api.ServerStatus) bool {
		return s.GetStore().GetDenied() && !s.GetCommitting() && s.GetCommitter() != "" && s.GetCommitter() != s.GetAddress()
	})
	noError(t)(c.Client().Mkdir(t.Context(), "/meanwhile", client.MkdirOptions{}))
	stores[leader].revoked.Store(false)
	c.Await(leader, func(s *api.ServerStatus) bool { return s.GetStore().GetTrouble() == "" })
	noError(t)(c.Client(leader).Mkdir(t.Context(), "/after", client.MkdirOptions{}))
}

func TestInitRefusesAPlaceWithATree(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string]fakestore.Faults{"listed": {}, "too young to be listed": {ListLag: 1000 * time.Hour}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := servertest.StartOn(t, faults, 1)
			noError(t)(c.Client().Mkdir(t.Context(), "/precious", client.MkdirOptions{}))
			if err := server.Init(t.Context(), server.Dialer(), c.Addresses); !errors.Is(err, register.ErrExists) {
				t.Errorf("on a server with a tree: %v", err)
			}
			c.Kill(0)
			c.Wipe(0)
			if faults.ListLag == 0 { // the commits alone must do
				noError(t)(nil, fakestoretest.Open(t, c.Store.Config).Delete(t.Context(), "in-use"))
			}
			c.Restart(0)
			mentions(t, server.Init(t.Context(), server.Dialer(), c.Addresses), "already holds a tree")
			noError(t)(nil, server.InitWith(t.Context(), server.Dialer(), c.Addresses, server.InitOptions{Beside: true}))
		})
	}
}

func TestInitRefusesMembersThatDifferOrAreDenied(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 3)
	fresh := c.Store.Config
	fresh.Prefix = "fresh"
	blank := func(i int, store objstore.S3Config) {
		c.Kill(i)
		c.Wipe(i)
		c.Configure(i, servertest.On(t, store))
		c.Restart(i)
	}
	for i := range 3 {
		c.Kill(i)
	}
	blank(0, fresh)
	blank(1, fresh)
	wrong := fresh
	wrong.Prefix = "frseh"
	blank(2, wrong)
	mentions(t, server.Init(t.Context(), server.Dialer(), c.Addresses), `the prefix in --store is "frseh"`)
	wrong = fresh
	wrong.SecretKey = "mistyped"
	blank(2, wrong)
	mentions(t, server.Init(t.Context(), server.Dialer(), c.Addresses), "--store-secret-key")
}

func TestRelocate(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1)
	noError(t)(c.Client().Mkdir(t.Context(), "/kept", client.MkdirOptions{}))
	moved := c.Store.Config
	moved.Prefix = "moved"
	from, to := fakestoretest.Open(t, c.Store.Config), fakestoretest.Open(t, moved)
	copyAll := func() {
		for object, err := range from.List(t.Context(), "", "") {
			noError(t)(object, err)
			if !strings.HasPrefix(object.Key, "moved/") {
				data, err := from.Get(t.Context(), object.Key, objstore.Range{})
				noError(t)(data, err)
				noError(t)(nil, to.Put(t.Context(), object.Key, data))
			}
		}
	}
	remote := register.NewRemote(register.RemoteConfig{Peers: c.Addresses, Dial: server.Dialer()})
	defer remote.Close()
	mentions(t, server.Relocate(t.Context(), remote, to, server.LocationOf(moved)), "shows no commit")
	copyAll()
	noError(t)(nil, server.Relocate(t.Context(), remote, to, server.LocationOf(moved)))
	mentions(t, c.Exit(0), `the prefix in --store is "", not "moved"`)
	copyAll()
	c.Configure(0, servertest.On(t, moved))
	c.Restart(0)
	noError(t)(c.Client().Mkdir(t.Context(), "/kept/more", client.MkdirOptions{}))
}

func TestOneClockCannotEmptyTheTrash(t *testing.T) {
	t.Parallel()
	const year = 365 * 24 * time.Hour
	for _, members := range []int{1, 3} {
		for _, restart := range []bool{false, true} {
			for _, by := range []time.Duration{year, -year} {
				t.Run(fmt.Sprintf("%d members, restart %v, %v", members, restart, by), func(t *testing.T) {
					t.Parallel()
					testAWrongClock(t, members, restart, by)
				})
			}
		}
	}
}

func testAWrongClock(t *testing.T, members int, restart bool, by time.Duration) {
	var skews [3]atomic.Int64
	c := servertest.Start(t, members, func(i int, cfg *server.NodeConfig) {
		cfg.Commit.Now = func() time.Time { return time.Now().Add(time.Duration(skews[i].Load())) }
		cfg.Commit.Rival = restart && i == 0 // so that it commits again, whoever leads
	})
	ctx, victim := t.Context(), 0
	if !restart {
		victim = c.Committer()
	}
	trash := func(path string) {
		cl := c.Client(victim)
		noError(t)(cl.Mkdir(ctx, path, client.MkdirOptions{}))
		noError(t)(cl.RemoveAll(ctx, path, client.Guarded{Force: true}))
	}
	if by > 0 { // a clock that is behind can do most harm to a tree with no commit yet
		trash("/old")
	}
	skews[victim].Store(int64(by))
	if restart {
		c.Restart(victim)
	}
	trash("/new")
	if ahead := time.Duration(c.Status(victim).GetClockAheadMs()) * time.Millisecond; (ahead - by).Abs() > time.Hour {
		t.Errorf("the status says that the clock is %v ahead, want %v", ahead, by)
	}
	skews[victim].Store(0)
	trash("/later")

	// Expiry compares the time of an item with that of the newest commit, and with nothing else.
	count := 0
	for item, err := range c.Client().Trash(ctx) {
		noError(t)(item, err)
		count++
		if age := time.Since(time.UnixMilli(item.GetTimeMs())); age.Abs() > time.Hour {
			t.Errorf("%s is dated %v ago", item.GetPath(), age)
		}
	}
	if count < 2 {
		t.Errorf("the trash has %d items", count)
	}
}

func TestInitRefusesAPlaceOfBackupsEvenBeside(t *testing.T) {
	t.Parallel()
	c := servertest.StartBlank(t, fakestore.Calm(), 1)
	noError(t)(nil, fakestoretest.Open(t, c.Store.Config).Put(t.Context(), "backup-lists/1/0", nil))
	mentions(t, server.InitWith(t.Context(), server.Dialer(), c.Addresses, server.InitOptions{Beside: true}), "holds backups")
}
