package clustertest

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/sdk/conn"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// appendInDoubt returns the Writer of a new file, whose first save was applied and ended in ErrUnknown.
func appendInDoubt(t *testing.T, path string) (*client.Client, *client.Writer) {
	t.Parallel()
	var s saboteur
	c := dialWith(t, servertest.Start(t, 1, servertest.WithKeys(t)), s.use)
	w := openWriter(t, c, path)
	ok(t, second(w.Append([]byte("results"))))
	saveInDoubt(t, w, &s, false)
	return c, w
}

func TestARepeatedFirstSaveDoesNotTakeUpAnotherFile(t *testing.T) {
	c, w := appendInDoubt(t, "/f")
	must(t)(c.Move(t.Context(), "/f", "/moved", client.MoveOptions{}))
	must(t)(c.Put(t.Context(), "/f", []byte("another's"), client.PutOptions{}))
	if _, err := w.Sync(); err == nil {
		if _, err := w.WriteAt([]byte("RES"), 0); err == nil {
			_, _ = w.Sync() // It has to be refused.
		}
	}
	wantFile(t, c, "/f", []byte("another's"))
}

func TestASaveElsewhereThatSucceedsAfterOneInDoubtIsNotEmpty(t *testing.T) {
	c, w := appendInDoubt(t, "/f")
	saved, err := w.SaveTo(c.Begin(), "/elsewhere", client.SaveOptions{Create: true})
	if err == nil {
		wantFile(t, c, saved.Path, []byte("results"))
	}
}

// Another's cut may follow a save in its version. The Writer then has the size of the save, and the version has the shorter file.
func TestAWriterReadsNoZerosWhereItsBaseWasCut(t *testing.T) {
	c := start(t)
	w := c.NewWriter(t.Context(), "/f", put(t, c, "/f"), 10, client.WriterOptions{})
	defer w.Close()
	data := make([]byte, 10)
	if n, err := w.ReadAt(data, 0); string(data[:n]) != "/f" || err != io.EOF {
		t.Fatalf("read %q, %v", data[:n], err)
	}
}

// The first attempt goes unanswered, as when the server stalls. Callers such as the S3 endpoint try another way only after a denial.
func TestAWriteWithoutTheRightIsDeniedAlsoWhenItIsRepeated(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	operator := cluster.Client()
	put(t, operator, "/run/f")
	credential, err := admin.Of(operator).CreateToken(ctx, "worker", admin.TokenOptions{Grants: []*admin.Grant{{Path: "/run", Read: true, Write: true}}})
	ok(t, err)
	s := saboteur{once: true}
	c := dialWith(t, cluster, func(c *client.Config) {
		c.Token = credential.Bearer()
		s.use(c)
	})
	s.arm(false)
	wantCode(t, second(c.Remove(ctx, "/run/f", client.RemoveOptions{})), client.ErrDenied)
	put(t, c, "/run/next")
}

// Each transaction loses its write or its answer. Another client then leaves its directory alone, moves it, or replaces
// its file. Or its own client writes something else. The transaction is then committed again.
func TestARepeatedCommitAppliesEveryKindOfOperationOnce(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1), t.Context()
	other, s := cluster.Client(), new(saboteur)
	c := dialWith(t, cluster, s.use)
	replace := client.PutOptions{Replace: true}
	trashed := func(dir string) string {
		item, err := other.FindTrash(ctx, dir+"/old")
		ok(t, err)
		return item.GetId()
	}
	kinds := map[string]func(tx *client.Tx, dir string){
		"Mkdir":   func(tx *client.Tx, dir string) { tx.Mkdir(dir+"/new", client.MkdirOptions{}) },
		"Put":     func(tx *client.Tx, dir string) { tx.Put(dir+"/f", []byte("own"), replace) },
		"Symlink": func(tx *client.Tx, dir string) { tx.Symlink("target", dir+"/f", replace) },
		"Move":    func(tx *client.Tx, dir string) { tx.Move(dir+"/f", dir+"/bak", client.MoveOptions{Replace: true}) },
		"Copy":    func(tx *client.Tx, dir string) { tx.Copy(dir+"/f", dir+"/bak", client.CopyOptions{Replace: true}) },
		"Remove":  func(tx *client.Tx, dir string) { tx.Remove(dir+"/f", client.RemoveOptions{}) },
		"Update":  func(tx *client.Tx, dir string) { tx.Update(dir+"/f", client.Metadata{}) },
		"Patch":   func(tx *client.Tx, dir string) { tx.Add(optest.Ops("patch %s/f size=9", dir)[0]) },
		"PutChunks": func(tx *client.Tx, dir string) {
			lease, err := c.NewWriteLease(ctx, time.Hour)
			ok(t, err)
			chunk, err := lease.UploadChunk(ctx, random(100_000))
			ok(t, err)
			tx.PutChunks(dir+"/f", lease, []*client.Chunk{chunk}, replace)
		},
		"RemoveAll":      func(tx *client.Tx, dir string) { tx.RemoveAll(dir, client.Guarded{Force: true}) },
		"SetQuota":       func(tx *client.Tx, dir string) { tx.SetQuota(dir, client.Quota{Entries: 9}) },
		"NameDirectory":  func(tx *client.Tx, dir string) { tx.NameDirectory("new"+dir[1:], dir, 0) },
		"ReleaseVersion": func(tx *client.Tx, dir string) { tx.ReleaseVersion(dir[1:]) },
		"RestoreTrash":   func(tx *client.Tx, dir string) { tx.RestoreTrash(trashed(dir), "") },
		"EmptyTrash":     func(tx *client.Tx, dir string) { tx.EmptyTrash(trashed(dir)) },
	}
	meanwhile := map[string]func(dir string){
		"nothing": func(string) {},
		"moved":   func(dir string) { _, _ = other.Move(ctx, dir, dir+"-away", client.MoveOptions{}) }, // It may be gone.
		"replaced": func(dir string) {
			must(t)(other.Put(ctx, dir+"/f", nil, client.PutOptions{Replace: true, Parents: true}))
		},
		"wrote": func(dir string) { must(t)(c.Mkdir(ctx, dir+"-next", client.MkdirOptions{})) },
	}
	for kind, build := range kinds {
		for event, happen := range meanwhile {
			for _, landed := range []bool{false, true} {
				dir := fmt.Sprintf("/%s-%s-%v", kind, event, landed)
				must(t)(other.Apply(ctx, optest.Ops("mkdir %s; put %[1]s/f; put %[1]s/old; name %s", dir, dir[1:])...))
				must(t)(other.Remove(ctx, dir+"/old", client.RemoveOptions{}))
				tx := c.Begin()
				build(tx, dir)
				s.arm(!landed)
				wantCode(t, second(tx.Commit(ctx)), client.ErrUnknown)
				s.rest()
				happen(dir)
				before, err := other.Version(ctx)
				ok(t, err)

				version, err := tx.Commit(ctx)
				switch {
				case event == "wrote" && errors.Is(err, client.ErrUnknown):
				case landed && (err != nil || version > before):
					t.Errorf("%s: it was applied by version %d, and the repeat returns %d, %v", dir, before, version, err)
				case !landed && (err == nil && version <= before || err != nil && (event != "moved" || !client.Absent(err))):
					t.Errorf("%s: it was not applied by version %d, and the repeat returns %d, %v", dir, before, version, err)
				}
			}
		}
	}
}

// The repeat of a transaction tells its outcome, and must not land on the work of the lock's next holder.
func TestARepeatedCommitIsNotAppliedOnceItsLockIsLost(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	other := cluster.Client()
	for bits := range 1 << 2 {
		landed, closed := bits&1 > 0, bits&2 > 0
		path, s := fmt.Sprint("/", bits), new(saboteur)
		put(t, other, path)
		c := dialWith(t, cluster, s.use)
		lock := c.NewLock(client.Flock)
		ok(t, lock.Acquire(ctx, path, client.LockOptions{}))
		tx := c.Begin().Put(path, []byte("late"), client.PutOptions{Replace: true})
		s.arm(!landed)
		wantCode(t, second(tx.Commit(ctx)), client.ErrUnknown)
		s.rest()
		ok(t, second(admin.Of(other).DropLeases(ctx, &admin.LeaseFilter{Token: "admin"})))
		must(t)(other.Put(ctx, path, []byte("next"), client.PutOptions{Replace: true}))
		for !c.Fenced() {
			time.Sleep(10 * time.Millisecond)
		}
		if closed {
			wantCode(t, lock.Close(ctx), client.ErrFenced)
		}
		wantCode(t, second(tx.Commit(ctx)), map[bool]api.Code{true: api.Code_OK, false: client.ErrFenced}[landed])
		wantFile(t, other, path, []byte("next"))
	}
}

// The first attempt was refused because its lease had ended, and that answer was lost.
func TestARepeatThatIsToldOfAnOldLeaseKeepsTheNewOne(t *testing.T) {
	t.Parallel()
	cluster, ctx, s := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context(), new(saboteur)
	c := dialWith(t, cluster, s.use)
	link := c.Internal().Conn
	old, err := link.JoinLease(ctx)
	ok(t, err)
	write := conn.Request{Ops: optest.Ops("mkdir /d"), Ticket: new(conn.Ticket)}
	s.arm(true)
	wantCode(t, second(link.Do(ctx, write)), client.ErrUnknown)
	s.rest()
	ok(t, second(admin.Of(c).DropLeases(ctx, &admin.LeaseFilter{Token: "admin"})))
	s.deliver(t, cluster)
	ok(t, link.AskAbout(ctx, old))
	lease, err := link.JoinLease(ctx)
	ok(t, err)
	if _, err := link.Do(ctx, write); err != nil || link.Ended(lease) {
		t.Errorf("the repeat gives %v, and the new lease has ended: %v", err, link.Ended(lease))
	}
}

func TestARepeatedSaveIsNotAppliedOnceItsLockIsGone(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	other := cluster.Client()
	for bits := range 1 << 3 {
		landed, lost, byPath := bits&1 > 0, bits&2 > 0, bits&4 > 0
		path, s := fmt.Sprint("/", bits), new(saboteur)
		must(t)(other.Put(ctx, path, []byte("old."), client.PutOptions{}))
		c := dialWith(t, cluster, s.use)
		lock, w := c.NewLock(client.Flock), openWriter(t, c, path)
		save := func() error {
			if byPath {
				return second(w.SaveTo(c.Begin(), path, client.SaveOptions{}))
			}
			return second(w.Sync())
		}
		ok(t, lock.Acquire(ctx, path, client.LockOptions{}))
		ok(t, second(w.WriteAt([]byte("late"), 0)))
		s.arm(!landed)
		wantCode(t, save(), client.ErrUnknown)
		s.rest()
		if lost {
			ok(t, second(admin.Of(other).DropLeases(ctx, &admin.LeaseFilter{Token: "admin"})))
		}
		wantCode(t, lock.Close(ctx), map[bool]api.Code{true: client.ErrFenced, false: api.Code_OK}[lost])
		next := openWriter(t, other, path)
		ok(t, second(next.WriteAt([]byte("next"), 0)))
		ok(t, second(next.Sync()))
		wantCode(t, save(), map[bool]api.Code{true: api.Code_OK, false: client.ErrFenced}[landed])
		wantFile(t, other, path, []byte("next"))
	}
}
