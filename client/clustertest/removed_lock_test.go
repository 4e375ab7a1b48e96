package clustertest

import (
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestALockIsLostIfAnotherTakesItsFileOutOfTheTree(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1), t.Context()
	other := cluster.Client()
	for change, want := range map[string]api.Code{
		"rm /run -r -force -trash":                             client.ErrFenced,
		"rm /run/f":                                            client.ErrFenced,
		"put /run/g; mv /run/g /run/f -replace":                client.ErrFenced,
		"mkdir /run/empty; cp /run/empty /run -replace -force": client.ErrFenced,
		"put /run/f new -replace":                              api.Code_OK,
		"mv /run /away; mv /away /run":                         api.Code_OK,
		"cp /run /copy; cp /copy /run -replace -force":         api.Code_OK,
		"put /run/g; rm /run/g":                                api.Code_OK,
	} {
		for _, byHolder := range []bool{false, true} {
			must(t)(other.Apply(ctx, optest.Ops("mkdir /run; put /run/f")...))
			holder, changer := other.Fork(), other
			if byHolder {
				changer, want = holder, api.Code_OK
			}
			lock := holder.NewLock(client.Flock)
			ok(t, lock.Acquire(ctx, "/run/f", client.LockOptions{}))
			must(t)(changer.Apply(ctx, optest.Ops("%s", change)...))
			if _, err := holder.Put(ctx, "/out", nil, client.PutOptions{Replace: true}); api.CodeOf(err) != want {
				t.Errorf("after %q, by the holder: %v, a write under the lock gives %v", change, byHolder, err)
			}
			wantCode(t, lock.Close(ctx), want)
			for _, dir := range []string{"/run", "/copy"} {
				if _, err := other.RemoveAll(ctx, dir, client.Guarded{Force: true}); !client.Absent(err) {
					ok(t, err)
				}
			}
		}
	}
}

func TestAWaiterForARemovedFileAsksAgainAndKeepsItsOtherLocks(t *testing.T) {
	holder, ctx := start(t), t.Context()
	for change, want := range map[string]api.Code{
		"rm /f":                     client.ErrNotFound,
		"rm /f; put /f":             api.Code_OK,
		"put /g; mv /g /f -replace": api.Code_OK,
	} {
		must(t)(holder.Apply(ctx, optest.Ops("put /f -replace; put /job -replace")...))
		waiter := holder.Fork()
		held, job, awaited := holder.NewLock(client.Flock), waiter.NewLock(client.Flock), waiter.NewLock(client.Flock)
		ok(t, held.Acquire(ctx, "/f", client.LockOptions{}))
		ok(t, job.Acquire(ctx, "/job", client.LockOptions{}))
		before, result := waiter.Seen(), make(chan error, 1)
		go func() { result <- awaited.Acquire(ctx, "/f", client.LockOptions{Wait: true}) }()
		for waiter.Seen() == before && len(result) == 0 {
			time.Sleep(time.Millisecond)
		}
		must(t)(holder.Apply(ctx, optest.Ops("%s", change)...))
		ok(t, held.Close(ctx))
		wantCode(t, <-result, want)
		if want == api.Code_OK {
			wantCode(t, held.Acquire(ctx, "/f", client.LockOptions{}), client.ErrBusy)
		}
		must(t)(waiter.Put(ctx, "/out", nil, client.PutOptions{Replace: true}))
		ok(t, awaited.Close(ctx))
		ok(t, job.Close(ctx))
	}
}
