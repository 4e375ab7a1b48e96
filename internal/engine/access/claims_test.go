package access_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/sdk/write"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestLocksAndSavesNeedRights(t *testing.T) {
	l := newLab(t)
	l.prepare("mkdir /a; mkdir /b; put /a/f; put /b/f")
	ctx, h := l.Context(), l.holder("r:/a w:/b")
	shared, exclusive := client.LockOptions{Shared: true}, client.LockOptions{}

	lock := h.NewLock(client.Fcntl)
	l.denied("an exclusive lock", lock.Acquire(ctx, "/a/f", exclusive))
	l.denied("a shared lock", lock.Acquire(ctx, "/b/f", shared))
	l.ok(lock.Acquire(ctx, "/a/f", shared))
	l.denied("an upgrade that names another file", lock.Acquire(ctx, "/b/f", exclusive))
	l.ok(h.NewLock(client.Fcntl).Acquire(ctx, "/b/f", exclusive))
	_, _, err := lock.Test(ctx, "/b/f", shared)
	l.denied("a test", err)
	l.denied("an open", failure(servertest.OpenFile(t, h.Client, "/a/f").Save(ctx, write.SaveOptions{})))

	version, err := h.Apply(ctx, &api.Op{Op: &api.Op_TakeClaimLease{TakeClaimLease: &api.TakeClaimLease{Nonce: 7, Seconds: 60}}})
	l.ok(err)
	lease, other := &api.Lease{Version: version, Nonce: 7}, l.holder("a:/")
	l.denied("ending another's lease", failure(other.Apply(ctx, &api.Op{Op: &api.Op_EndClaimLease{EndClaimLease: &api.EndClaimLease{Lease: lease}}})))
	l.denied("waiting under it", l.ask(other, &api.Request{Request: &api.Request_AwaitLock{AwaitLock: &api.AwaitLock{Lease: lease}}}).GetError())
}

func TestASaveTellsOnlyOfPathsThatItsTokenMayRead(t *testing.T) {
	l := newLab(t)
	l.prepare("mkdir -p /a/seen; mkdir /secret; put /a/f")
	ctx, admin := l.Context(), l.holder("a:/")
	info, err := admin.Stat(ctx, "/a/f") // The writer's token may not look.
	l.ok(err)
	file := write.Target{Path: "/a/f", Version: info.Version, Entry: info.Entry}
	open := l.holder("w:/a r:/a/seen").Internal().Files.Open(file, write.Options{Settle: true})
	defer open.Close()
	for _, step := range []struct {
		from, to, want string
		code           api.Code
	}{
		{"/a/f", "/a/g", "", api.Code_OK},
		{"/a/g", "/a/seen/g", "/a/seen/g", api.Code_OK},
		{"/a/seen/g", "/secret/g", "", api.Code_DENIED},
	} {
		l.ok(failure(admin.Move(ctx, step.from, step.to, client.MoveOptions{})))
		saved, err := open.Save(ctx, write.SaveOptions{})
		if api.CodeOf(err) != step.code || saved.Path != step.want || strings.Contains(fmt.Sprint(err), "secret") {
			t.Errorf("moved to %s, the file is found at %q, %v", step.to, saved.Path, err)
		}
	}
}
