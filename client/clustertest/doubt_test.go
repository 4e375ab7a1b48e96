package clustertest

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/sdk/write"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

var finishing = write.SaveOptions{Stage: api.Save_FINISHED}

func wantUnfinished(t *testing.T, c *client.Client, path string, want bool) {
	t.Helper()
	info, err := c.Stat(t.Context(), path)
	if err != nil || info.GetUnfinished() != want {
		t.Fatalf("%s: unfinished is %v, want %v: %v", path, info.GetUnfinished(), want, err)
	}
}

// The token of the writer may not read, so it could not find anything out by looking.
// A save loses its write or its answer, and the servers forget all outcomes. The file is moved, and another appends.
// Then the save is sent again, by its handle or by a resave under any token, and at last the lost write arrives.
func TestASaveInDoubtIsMadeOnceAndFinishesForItsWriterOnly(t *testing.T) {
	t.Parallel()
	var outcomes memory
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t), outcomes.use), t.Context()
	root := cluster.Client()
	blind, err := admin.Of(root).CreateToken(ctx, "blind", admin.TokenOptions{Grants: []*admin.Grant{{Path: "/", Write: true}}})
	ok(t, err)
	senders := map[string]*client.Client{"handle": nil, "admin": root, "stranger": dialAs(t, cluster, "stranger", false)}
	last := write.SaveOptions{Stage: api.Save_FINISHED, Metadata: &api.Metadata{Mode: new(uint32(0o400))}}

	var endings []func()
	for sender, resaver := range senders {
		for bits := range 1 << 5 {
			loseWrite, forget, appends, closing, shared := bits&1 > 0, bits&2 > 0, bits&4 > 0, bits&8 > 0, bits&16 > 0
			path := fmt.Sprintf("/%s %05b", sender, bits)
			must(t)(root.Put(ctx, path, []byte("-"), client.PutOptions{}))
			if shared {
				servertest.DeadWriter(t, root, path)
			}
			s := &saboteur{token: blind.Bearer()}
			file := servertest.OpenFile(t, root, path).Base()
			h := dialWith(t, cluster, s.use).Internal().Files.Open(file, write.Options{Settle: true})
			defer h.Close()
			ok(t, second(h.Save(ctx, write.SaveOptions{})))
			if appends {
				ok(t, second(h.Append(ctx, []byte("x"))))
			} else {
				ok(t, h.WriteAt(ctx, []byte("x"), 0))
			}
			first := write.SaveOptions{}
			if closing {
				first = last
			}
			s.arm(loseWrite)
			wantCode(t, second(h.Save(ctx, first)), client.ErrUnknown)
			s.rest()

			ending := func() {
				moved := path + " moved"
				must(t)(root.Move(ctx, path, moved, client.MoveOptions{}))
				rival := openWriter(t, root, moved)
				ok(t, errors.Join(second(rival.Append([]byte("r"))), second(rival.Sync())))
				if resaver == nil {
					ok(t, second(h.Save(ctx, last)))
				} else {
					kept, err := h.Keep(t.TempDir(), last)
					h.Close()
					ok(t, errors.Join(err, second(resaver.Resave(ctx, kept, ""))))
				}
				s.deliver(t, cluster)
				want := "xr"
				if appends {
					want = map[bool]string{true: "-rx", false: "-xr"}[loseWrite]
				}
				got, info, err := root.WithUnfinished().ReadFile(ctx, moved)
				if string(got) != want || info.GetUnfinished() != shared || info.GetMode() != 0o400 {
					t.Errorf("%s has %q for %q, and is %v: %v", moved, got, want, info.Entry, err)
				}
			}
			if forget {
				endings = append(endings, ending)
			} else {
				ending()
			}
		}
	}
	outcomes.forget(t, cluster)
	for _, ending := range endings {
		ending()
	}
}

// The save that was to make a file is in doubt, and is sent again once its outcome is forgotten.
func TestAFirstSaveInDoubtCanBeMadeLongAfterTheOutage(t *testing.T) {
	t.Parallel()
	var outcomes memory
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t), outcomes.use), t.Context()
	root, data := cluster.Client(), random(chunkSize+1000)
	var endings []func()
	for bits := range 1 << 3 {
		loseWrite, byHand, taken := bits&1 > 0, bits&2 > 0, bits&4 > 0
		path, s := fmt.Sprintf("/%03b", bits), new(saboteur)
		w := openWriter(t, dialWith(t, cluster, s.use), path)
		ok(t, second(w.Write(data)))
		_, err := w.SaveTo(root.Begin(), "/missing", client.SaveOptions{}) // This waits for the uploads.
		wantCode(t, err, client.ErrNotFound)
		saveInDoubt(t, w, s, loseWrite)
		want := data
		if taken {
			want = []byte("another's")
			_, _ = root.Move(ctx, path, path+" moved", client.MoveOptions{}) // There is none if the write was lost.
			must(t)(root.Put(ctx, path, want, client.PutOptions{}))
		}
		endings = append(endings, func() {
			save := w.Sync
			if byHand {
				kept, err := w.Keep(t.TempDir(), client.Metadata{})
				ok(t, errors.Join(err, w.Close()))
				save = func() (client.Saved, error) { return root.Resave(ctx, kept, "") }
			}
			if _, err := save(); (err != nil) != (taken && loseWrite) {
				t.Errorf("%s: %v", path, err)
			}
			s.deliver(t, cluster)
			wantFile(t, root, path, want)
			if taken && !loseWrite {
				wantFile(t, root, path+" moved", data)
			}
		})
	}
	outcomes.forget(t, cluster)
	for _, ending := range endings {
		ending()
	}
}

// The save that made a log is in doubt, and the log is rotated. Its writer knows no id by which to find it.
func TestAFirstSaveInDoubtMakesNoSecondFileAfterAMove(t *testing.T) {
	var outcomes memory
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t), outcomes.use), t.Context()
	root := cluster.Client()
	for _, dir := range []string{"/kept", "/forgotten"} {
		must(t)(root.Mkdir(ctx, dir, client.MkdirOptions{}))
		s := new(saboteur)
		w := openWriter(t, dialWith(t, cluster, s.use), dir+"/log")
		ok(t, second(w.Append([]byte("line"))))
		saveInDoubt(t, w, s, false)
		must(t)(root.Move(ctx, dir+"/log", dir+"/log.1", client.MoveOptions{}))
		if dir == "/kept" {
			kept, err := w.Keep(t.TempDir(), client.Metadata{})
			ok(t, errors.Join(err, w.Close(), second(root.Resave(ctx, kept, ""))))
		} else {
			outcomes.forget(t, cluster)
			ok(t, second(w.Sync()))
		}
		if got := filesIn(t, root, dir); got != "log.1=line" {
			t.Errorf("%s has %q", dir, got)
		}
	}
}

// The save that is in doubt is a Writer's, or that of a resave. A late copy of it arrives after all else.
func TestAKeptFirstSaveMakesItsFileOnce(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	root := cluster.Client()
	for bits := range 1 << 3 {
		loseWrite, byResave, removed := bits&1 > 0, bits&2 > 0, bits&4 > 0
		dir, s := fmt.Sprintf("/%03b", bits), new(saboteur)
		must(t)(root.Mkdir(ctx, dir, client.MkdirOptions{}))
		c := dialWith(t, cluster, s.use)
		w := openWriter(t, c, dir+"/log")
		ok(t, second(w.Append([]byte("line"))))
		if !byResave {
			saveInDoubt(t, w, s, loseWrite)
		}
		kept, err := w.Keep(t.TempDir(), client.Metadata{})
		ok(t, errors.Join(err, w.Close()))
		if byResave {
			s.arm(loseWrite)
			wantCode(t, second(c.Resave(ctx, kept, "")), client.ErrUnknown)
			s.rest()
		}
		if loseWrite {
			ok(t, second(root.Resave(ctx, kept, "")))
		}
		want := "log.1=line"
		must(t)(root.Move(ctx, dir+"/log", dir+"/log.1", client.MoveOptions{}))
		if removed {
			want = ""
			must(t)(root.Remove(ctx, dir+"/log.1", client.RemoveOptions{}))
		}
		if !loseWrite {
			ok(t, second(root.Resave(ctx, kept, "")))
		}
		s.deliver(t, cluster)
		if got := filesIn(t, root, dir); got != want {
			t.Errorf("%s has %q", dir, got)
		}
	}
}

func TestACreateInDoubtLeavesNoWriterBehind(t *testing.T) {
	t.Parallel()
	cluster, s := servertest.Start(t, 1), new(saboteur)
	c := dialWith(t, cluster, s.use)
	s.arm(false)
	exclusive := write.CreateOptions{Exclusive: true}
	_, _, err := c.Internal().Files.Create(t.Context(), api.RootRef(), "f", exclusive, write.Options{Settle: true})
	wantCode(t, err, client.ErrUnknown)
	for ctx := within(t, time.Minute); !c.AwaitFinish(ctx, "/f"); {
		ok(t, ctx.Err())
	}
	wantFile(t, c, "/f", nil)
}

// The file holds "one ". An append of "two" is applied, its answer is lost, and another replaces the file.
func TestASaveThatWasOvertakenIsNeitherLostNorMadeAgain(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1), t.Context()
	for then, want := range map[string]string{
		"close": "f=other trash=one two", "sync": "f=other trash=one two", "append": "f=other+", "edit": "f=other trash=One two",
	} {
		s, f := new(saboteur), "/"+then+"/f"
		c := dialWith(t, cluster, s.use)
		must(t)(c.Put(ctx, f, []byte("one "), client.PutOptions{Parents: true}))
		h := servertest.LiveWriter(t, c, f)
		ok(t, second(h.Append(ctx, []byte("two"))))
		s.arm(false)
		wantCode(t, second(h.Save(ctx, write.SaveOptions{})), client.ErrUnknown)
		must(t)(c.Put(ctx, f, []byte("other"), client.PutOptions{Replace: true, Force: true}))
		switch then {
		case "sync":
			ok(t, second(h.Save(ctx, write.SaveOptions{})))
		case "append":
			ok(t, second(h.Append(ctx, []byte("+"))))
		case "edit":
			ok(t, h.WriteAt(ctx, []byte("O"), 0))
		}
		saved, err := h.Save(ctx, finishing)
		if ok(t, err); saved.TrashID != "" {
			must(t)(c.RestoreTrash(ctx, saved.TrashID, "/"+then+"/trash"))
		}
		if got := filesIn(t, c, "/"+then); got != want || saved.Gone {
			t.Errorf("%s: got %q after %+v", then, got, saved)
		}
	}
}

func TestTheItemOfAnAppendThatWasOvertakenHasWhatOthersHadAppended(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1), t.Context()
	for i, inDoubt := range []write.SaveOptions{{}, finishing, {}} {
		s, f := new(saboteur), fmt.Sprint("/", i)
		c := dialWith(t, cluster, s.use)
		must(t)(c.Put(ctx, f, []byte("one "), client.PutOptions{}))
		h := servertest.LiveWriter(t, c, f)
		ok(t, appendAndSync(openWriter(t, c, f), "two "))
		ok(t, second(h.Append(ctx, []byte("three"))))
		s.arm(false)
		wantCode(t, second(h.Save(ctx, inDoubt)), client.ErrUnknown)
		must(t)(c.Put(ctx, f, []byte("other"), client.PutOptions{Replace: true, Force: true}))
		if goesOn := i == 2; goesOn {
			ok(t, h.WriteAt(ctx, []byte("o"), 0))
		}
		saved, err := h.Save(ctx, finishing)
		ok(t, err)
		must(t)(c.RestoreTrash(ctx, saved.TrashID, f+" item"))
		wantFile(t, c, f+" item", []byte("one two three"))
		wantFile(t, c, f, []byte("other"))
	}
}
