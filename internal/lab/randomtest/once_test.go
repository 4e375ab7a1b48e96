package randomtest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// Many clients fight over a few names, while the reply cache forgets and committers change. Each write of data carries
// a record of its own. That must exist once if the write was acknowledged, never if it was refused, and at most once
// if its outcome is unknown. And the version of a write must show what it left.
func TestEachWriteAppliesOnce(t *testing.T) {
	d := newDice(0)
	room := pick(d, 6000, 30_000)
	faults := fakestore.Faults{PutTime: fakestore.Hostile().PutTime, Hidden: 300 * time.Millisecond, ErrorRate: 0.005}
	c := servertest.StartOn(t, faults, 3, servertest.WithKeys(t), func(_ int, cfg *server.NodeConfig) {
		cfg.Commit.Memory, cfg.Commit.MaxReplyBytes, cfg.Commit.CheckpointEvery = time.Second, room, 300*time.Millisecond
	})
	other, err := admin.Of(c.Client()).
		CreateToken(t.Context(), "other", admin.TokenOptions{Grants: []*api.Grant{{Path: "/", Admin: true}}})
	must(t, err)

	const writers, writesBetweenRestarts = 24, 150
	ctx, stop := context.WithCancel(t.Context())
	results := make(chan sent, writers)
	var running sync.WaitGroup
	for i := range writers {
		user, err := client.Dial(ctx, c.Config([]string{c.Admin, other.Bearer()}[i%2]))
		must(t, err)
		defer user.Close()
		running.Go(func() {
			for d, n := newDice(1+i), 0; ctx.Err() == nil; n++ {
				results <- fight(ctx, user, d, fmt.Sprintf("%d.%d", i, n))
			}
		})
	}
	var all []sent
	for range 3 * *rounds {
		for range writesBetweenRestarts {
			all = append(all, <-results)
		}
		victim := pick(d, c.Committer(), c.Committer(), d.IntN(3))
		c.Restart(victim)
		c.Await(victim, (*api.ServerStatus).GetReady)
	}
	stop()
	go func() { running.Wait(); close(results) }()
	for w := range results {
		all = append(all, w)
	}
	judge(t, c.Client(), all)
}

// sent is a write, and what became of it.
type sent struct {
	path, record string // The record is empty if the write has no data.
	whole        bool   // The record is all that the file then holds.
	version      uint64
	code         api.Code
}

func fight(ctx context.Context, user *client.Client, d dice, record string) sent {
	dir := func() string { return fmt.Sprint("/d", d.IntN(4), pick(d, "", "/s0", "/s1")) }
	file := func() string { return fmt.Sprint(dir(), "/f", d.IntN(3)) }
	w, tx, line := sent{path: file()}, user.Begin(), []byte(record+"\n")
	switch d.IntN(10) {
	case 0, 1:
		w.record, w.whole = record, true
		tx.Put(w.path, line, client.PutOptions{Replace: true, Parents: d.oneIn(2)})
	case 2, 3, 4:
		w.record = record
		tx.Patch(
			&api.Patch{
				Path:   w.path,
				Create: true,
				Edits:  []*api.Edit{{Append: true, Content: &api.Edit_Data{Data: line}}},
			},
		)
	case 5:
		w.record, w.whole = record, true
		tx.Put(w.path+record, line, client.PutOptions{Parents: true}).
			Move(w.path+record, w.path, client.MoveOptions{Replace: true})
		if d.oneIn(4) {
			tx.NameVersion("n"+record, 0)
		}
	case 6:
		tx.Move(file(), w.path, client.MoveOptions{Replace: true})
	case 7:
		tx.Move(dir(), dir(), client.MoveOptions{Replace: true})
	case 8:
		tx.Remove(w.path, client.RemoveOptions{})
	case 9:
		tx.RemoveAll(dir(), client.Guarded{Seen: max(user.Seen(), 1)})
	}
	if d.oneIn(4) { // This client gives up early.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Duration(d.IntN(300))*time.Millisecond)
		defer cancel()
	}
	version, err := tx.Commit(ctx)
	w.version, w.code = version, api.CodeOf(err)
	return w
}

func judge(t *testing.T, c *client.Client, all []sent) {
	found := countRecords(t, c)
	for _, w := range all {
		n := found[w.record]
		switch {
		case w.record == "":
		case n > 1, w.code == api.Code_OK && n != 1, w.code != api.Code_OK && w.code != api.Code_UNKNOWN && n != 0:
			t.Errorf("%+v exists %d times", w, n)
		case w.code == api.Code_OK:
			data, _, err := c.At(w.version).ReadFile(t.Context(), w.path)
			if lines := strings.Fields(string(data)); !slices.Contains(lines, w.record) || w.whole && len(lines) != 1 {
				t.Errorf("the version of %+v has %q (%v)", w, data, err)
			}
		}
	}
}

// countRecords brings the whole trash back, and counts the records in a version whose trash is empty.
// A write that was given up may still be on its way, and send something else there.
func countRecords(t *testing.T, c *client.Client) map[string]int {
	ctx := t.Context()
	for {
		version, err := c.Version(ctx)
		must(t, err)
		var restores errgroup.Group
		empty := true
		for item, err := range c.Trash(ctx) {
			must(t, err)
			empty = false
			restores.Go(func() error {
				_, err := c.RestoreTrash(ctx, item.Id, "/"+item.Id)
				if errors.Is(err, client.ErrUnknown) || errors.Is(err, client.ErrNotFound) { // The next listing tells.
					return nil
				}
				return err
			})
		}
		must(t, restores.Wait())
		if empty {
			return recordsIn(t, c.At(version))
		}
	}
}

func recordsIn(t *testing.T, view client.View) map[string]int {
	found := map[string]int{}
	for info, err := range view.Walk(t.Context(), "/") {
		must(t, err)
		if info.IsDir() {
			continue
		}
		data, _, err := view.ReadFile(t.Context(), "/"+info.Name)
		must(t, err)
		for record := range strings.FieldsSeq(string(data)) {
			found[record]++
		}
	}
	return found
}
