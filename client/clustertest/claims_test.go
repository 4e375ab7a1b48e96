package clustertest

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func wantError(t *testing.T, what string, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func create(t *testing.T, c *client.Client, path string) error {
	_, err := c.Begin().Put(path, nil, client.PutOptions{Parents: true}).Commit(t.Context())
	return err
}

func TestByteRangeLocks(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1), t.Context()
	c := cluster.Client()
	a, b := c.NewLock(client.Fcntl), cluster.Client().NewLock(client.Fcntl)
	wantError(t, "create", create(t, c, "/f"), nil)
	wantError(t, "lock", a.Acquire(ctx, "/f", client.LockOptions{Offset: 10, Length: 30}), nil)
	wantError(t, "release the middle", a.Release(ctx, 20, 10), nil)
	wantError(t, "lock the middle", b.Acquire(ctx, "/f", client.LockOptions{Offset: 20, Length: 10}), nil)
	wantError(t, "lock one byte more", b.Acquire(ctx, "/f", client.LockOptions{Offset: 20, Length: 11, Shared: true}), client.ErrBusy)
	holder, blocker, err := b.Test(ctx, "/f", client.LockOptions{Offset: 20})
	if err != nil || holder == nil || blocker.GetFirst() != 30 || blocker.GetLast() != 39 {
		t.Errorf("in the way are %v and %v: %v", holder, blocker, err)
	}

	// A wait that is given up must leave the queue, or it would be granted to nobody.
	brief, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
	defer cancel()
	if err := c.NewLock(client.Fcntl).Acquire(brief, "/f", client.LockOptions{Wait: true}); err == nil {
		t.Fatal("a locked file was granted")
	}
	granted := make(chan error)
	go func() { granted <- b.Acquire(ctx, "/f", client.LockOptions{Wait: true}) }()
	wantError(t, "close", a.Close(ctx), nil)
	wantError(t, "wait", <-granted, nil)
	wantError(t, "close", b.Close(ctx), nil)
	wantError(t, "lock it all", a.Acquire(ctx, "/f", client.LockOptions{Wait: true}), nil)
}

func TestAClientThatWasCutOffIsFencedUntilItGivesUp(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1), t.Context()
	c := cluster.Client()
	sleeper, line := cluster.ClientOnLine()
	writer, writersLine := cluster.ClientOnLine()

	put(t, writer, "/run/out")
	open := servertest.LiveWriter(t, writer, "/run/out")
	info, err := c.Stat(ctx, "/run/out")
	if err != nil || !info.GetUnfinished() || info.GetWriter() == nil {
		t.Fatalf("an open file is %v: %v", info, err)
	}
	for listed, err := range c.List(ctx, "/", client.ListOptions{Recursive: true}) {
		if err != nil || !listed.IsDir() && listed.GetWriter() == nil {
			t.Fatalf("an open file is listed as %v: %v", listed, err)
		}
	}
	_, err = c.RemoveAll(ctx, "/run", client.Guarded{Seen: info.Version})
	wantError(t, "remove", err, client.ErrBusy)

	first, second := sleeper.NewLock(client.Flock), sleeper.NewLock(client.Fcntl)
	wantError(t, "lock", first.Acquire(ctx, "/run/out", client.LockOptions{}), nil)
	wantError(t, "lock", second.Acquire(ctx, "/run/out", client.LockOptions{}), nil)
	writersLine.Cut()
	line.Cut()
	wantError(t, "wait", c.NewLock(client.Flock).Acquire(ctx, "/run/out", client.LockOptions{Wait: true}), nil)
	line.Mend()
	wantError(t, "a write", create(t, sleeper, "/elsewhere"), client.ErrFenced)
	wantError(t, "release", first.Release(ctx, 0, 0), client.ErrFenced)
	wantError(t, "close", first.Close(ctx), client.ErrFenced)
	wantError(t, "a write, with one lost lock left", create(t, sleeper, "/elsewhere"), client.ErrFenced)
	wantError(t, "close", second.Close(ctx), client.ErrFenced)
	wantError(t, "a write, with none", create(t, sleeper, "/elsewhere"), nil)
	wantError(t, "lock again", second.Acquire(ctx, "/run/out", client.LockOptions{}), nil)

	for info.GetWriter() != nil {
		time.Sleep(20 * time.Millisecond)
		info, err = c.Stat(ctx, "/run/out")
		wantError(t, "stat", err, nil)
	}
	if !info.GetUnfinished() {
		t.Error("a dead writer's file passes for whole")
	}
	writersLine.Mend()
	wantError(t, "a write by one who lost no lock", create(t, writer, "/more"), nil)
	_, err = open.Save(ctx, finishing)
	wantError(t, "finish", err, nil)
	if info, err := c.Stat(ctx, "/run/out"); err != nil || info.GetUnfinished() {
		t.Errorf("a finished file is %v: %v", info, err)
	}
}
