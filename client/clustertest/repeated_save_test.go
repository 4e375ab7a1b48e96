package clustertest

import (
	"errors"
	"fmt"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestASaveThatIsTriedAgainWithTheSameTransactionAppendsOnce(t *testing.T) {
	c, ctx := start(t), t.Context()
	w := openWriter(t, c, "/run/log")
	ok(t, second(w.Append([]byte("line\n"))))
	tx := c.Begin().Put("/done", nil, client.PutOptions{})
	save := func() error { return second(w.SaveTo(tx, "/run/log", client.SaveOptions{Create: true})) }
	wantCode(t, save(), client.ErrNotFound)
	must(t)(c.Mkdir(ctx, "/run", client.MkdirOptions{}))
	ok(t, save())
	wantFile(t, c, "/run/log", []byte("line\n"))
}

func TestASaveToInDoubtCommitsItsTransactionOnce(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1), t.Context()
	for bits := range 1 << 4 {
		loseWrite, replace, marks, newMode := bits&1 > 0, bits&2 > 0, bits&4 > 0, bits&8 > 0
		path, s := fmt.Sprintf("/%04b", bits), new(saboteur)
		c := dialWith(t, cluster, s.use)
		must(t)(c.Put(ctx, path, []byte("old"), client.PutOptions{}))
		w := c.NewWriter(ctx, path, 0, 0, client.WriterOptions{})
		defer w.Close()
		ok(t, second(w.Append([]byte("new"))))
		tx := c.Begin().Move(path, path+".bak", client.MoveOptions{Replace: true})
		if marks {
			tx.Finish(c.NewMark(), path, false)
		}
		o := client.SaveOptions{Create: true, Replace: replace, Metadata: client.Metadata{Mode: new(uint32(0o640))}}
		s.arm(loseWrite)
		wantCode(t, second(w.SaveTo(tx, path, o)), client.ErrUnknown)
		s.rest()
		if newMode {
			o.Mode = new(uint32(0o600))
		}
		ok(t, second(w.SaveTo(tx, path, o)))
		wantFile(t, c, path, []byte("new"))
		wantFile(t, c, path+".bak", []byte("old"))
		if info, err := c.Stat(ctx, path); info.GetMode() != *o.Mode {
			t.Errorf("%s has the mode %o: %v", path, info.GetMode(), err)
		}
	}
}

func TestARepeatedSyncIsRefusedOnlyIfItWasNeverApplied(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1), t.Context()
	other := cluster.Client()
	for name, c := range map[string]struct {
		meanwhile           func(path string) *client.Tx
		applied, notApplied api.Code
	}{
		"moved": {func(path string) *client.Tx {
			return other.Begin().Move(path, path+".1", client.MoveOptions{})
		}, api.Code_OK, client.ErrNotFound},
		"replaced": {func(path string) *client.Tx {
			return other.Begin().Put(path, nil, client.PutOptions{Replace: true})
		}, api.Code_OK, client.ErrConflict},
		"removed": {func(path string) *client.Tx {
			return other.Begin().Remove(path, client.RemoveOptions{})
		}, client.ErrUnknown, client.ErrUnknown},
	} {
		for loseWrite, want := range map[bool]api.Code{false: c.applied, true: c.notApplied} {
			path, s := fmt.Sprint("/", name, loseWrite), new(saboteur)
			w := dialWith(t, cluster, s.use).NewWriter(ctx, path, put(t, other, path), 0, client.WriterOptions{})
			defer w.Close()
			ok(t, second(w.Append([]byte("record"))))
			saveInDoubt(t, w, s, loseWrite)
			must(t)(c.meanwhile(path).Commit(ctx))
			wantCode(t, second(w.Sync()), want)
			if want == api.Code_OK { // The next save is a new one, of a file that has left its path.
				ok(t, second(w.Append([]byte("another"))))
				wantCode(t, second(w.Sync()), c.notApplied)
			}
		}
	}
}

func TestAKeptSaveToOfAnotherFileLeavesItsSourceAlone(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1), t.Context()
	for _, fate := range []string{"applied", "lost", "refused"} {
		source, target, s := "/template "+fate, "/sheet "+fate, new(saboteur)
		c := dialWith(t, cluster, s.use)
		must(t)(c.Put(ctx, source, []byte("n=?"), client.PutOptions{}))
		w, tx := openWriter(t, c, source), c.Begin()
		ok(t, second(w.WriteAt([]byte("7"), 2)))
		want := client.ErrUnknown
		if fate == "refused" {
			tx.Remove("/nothing", client.RemoveOptions{})
			want = client.ErrNotFound
		} else {
			s.arm(fate == "lost")
		}
		wantCode(t, second(w.SaveTo(tx, target, client.SaveOptions{Replace: true})), want)
		s.rest()
		kept, err := w.Keep(t.TempDir(), client.Metadata{})
		ok(t, errors.Join(err, w.Close()))
		wantCode(t, second(c.Resave(ctx, kept, "")), client.ErrConflict)
		ok(t, second(c.Resave(ctx, kept, target)))
		wantFile(t, c, source, []byte("n=?"))
		wantFile(t, c, target, []byte("n=7"))
	}
}
