package access_test

import (
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

func TestLocksAndMarksNeedRights(t *testing.T) {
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
	_, _, err = h.Mark(ctx, "/a/f", client.MarkOptions{})
	l.denied("a mark", err)

	version, err := h.Apply(ctx, &api.Op{Op: &api.Op_TakeClaimLease{TakeClaimLease: &api.TakeClaimLease{Nonce: 7, Seconds: 60}}})
	l.ok(err)
	lease, other := &api.Lease{Version: version, Nonce: 7}, l.holder("a:/")
	l.denied("ending another's lease", failure(other.Apply(ctx, &api.Op{Op: &api.Op_EndClaimLease{EndClaimLease: &api.EndClaimLease{Lease: lease}}})))
	l.denied("waiting under it", l.ask(other, &api.Request{Request: &api.Request_AwaitLock{AwaitLock: &api.AwaitLock{Lease: lease}}}).GetError())
}

func TestAMarkTellsOnlyOfPathsThatItsTokenMayWrite(t *testing.T) {
	l := newLab(t)
	l.prepare("mkdir /a; mkdir /secret; put /a/f")
	ctx, admin := l.Context(), l.holder("a:/")
	mark, _, err := l.holder("w:/a").Mark(ctx, "/a/f", client.MarkOptions{})
	l.ok(err)
	for _, step := range []struct{ from, to, want string }{{"/a/f", "/a/g", "/a/g"}, {"/a/g", "/secret/g", ""}} {
		l.ok(failure(admin.Move(ctx, step.from, step.to, client.MoveOptions{})))
		path, _, err := mark.Find(ctx)
		if err != nil || path != step.want {
			t.Errorf("moved to %s, the file is found at %q, %v", step.to, path, err)
		}
	}
}
