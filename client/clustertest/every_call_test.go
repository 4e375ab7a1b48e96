package clustertest

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// A scene is a directory in which one call is tried. It has a file, a removed file, and a name.
type scene struct {
	t                     *testing.T
	ctx                   context.Context
	c, other              *client.Client
	dir, file, free, gone string
	name, item            string // These are the directory's name, and the removed file's id in the trash.
	before                uint64 // This version still has that file.
}

func newScene(t *testing.T, c, other *client.Client, name string) *scene {
	dir := "/" + name
	s := &scene{t: t, ctx: t.Context(), c: c, other: other, name: name}
	s.dir, s.file, s.free, s.gone = dir, dir+"/file", dir+"/free", dir+"/gone"
	s.before = put(t, other, s.file, s.gone)
	must(t)(other.Begin().Remove(s.gone, client.RemoveOptions{}).NameDirectory(name, dir, 0).Commit(s.ctx))
	item, err := other.FindTrash(s.ctx, s.gone)
	ok(t, err)
	s.item = item.Id
	return s
}

// state describes all that a call can change in the scene, but for the file's former contents in the trash.
func (s *scene) state() string {
	var lines []string
	note := func(err error, facts ...any) {
		ok(s.t, err)
		lines = append(lines, strings.ReplaceAll(fmt.Sprintln(facts...), s.name, "scene"))
	}
	top, err := s.other.Stat(s.ctx, s.dir)
	note(err, "quota", top.GetQuota().GetEntries())
	for info, err := range s.other.List(s.ctx, s.dir, client.ListOptions{}) {
		note(err, info.GetName(), info.GetKind(), info.GetMode(), "unfinished:", info.GetUnfinished())
		if path := api.Join(s.dir, info.Name); info.Kind == api.Kind_FILE {
			data, _, err := s.other.WithUnfinished().ReadFile(s.ctx, path)
			note(err, info.Name, "sum", crc32.ChecksumIEEE(bytes.ReplaceAll(data, []byte(s.name), nil)))
			holder, _, err := s.other.NewLock(client.Fcntl).Test(s.ctx, path, client.LockOptions{})
			note(err, info.Name, "locked:", holder != nil)
		}
	}
	note(nil, "in the trash:", s.trashed(s.gone))
	for _, name := range []string{s.name, s.name + "2"} {
		note(nil, "name", name, api.CodeOf(second(s.other.AtName(name).Stat(s.ctx, s.dir))))
	}
	slices.Sort(lines)
	return strings.Join(lines, "")
}

func (s *scene) trashed(path string) int {
	ids, err := names(s.other.ListTrash(s.ctx, client.TrashOptions{Path: path}), (*client.TrashItem).GetId)
	ok(s.t, err)
	return len(ids)
}

func (s *scene) chunks() (*client.WriteLease, []*client.Chunk) {
	lease, err := s.c.NewWriteLease(s.ctx, time.Hour)
	ok(s.t, err)
	chunks, err := lease.Upload(s.ctx, bytes.NewReader(random(api.MaxInline+1)))
	ok(s.t, err)
	return lease, chunks
}

func (s *scene) appender(path string) *client.Writer {
	w := openWriter(s.t, s.c, path)
	ok(s.t, second(w.Append([]byte("more"))))
	return w
}

func (s *scene) mark() *client.Mark {
	m, _, err := s.c.Mark(s.ctx, s.file, client.MarkOptions{})
	ok(s.t, err)
	return m
}

// counted begins a transaction that leaves a byte for each time that it is applied.
func (s *scene) counted() *client.Tx { return s.c.Begin().Patch(appendTo(s.dir + "/count")) }

func appendTo(path string) *api.Patch {
	return &api.Patch{Path: path, Create: true, Edits: []*api.Edit{{Append: true, Content: &api.Edit_Data{Data: []byte("x")}}}}
}

// An attempt makes a call, with the same arguments each time.
type attempt func() error

var (
	replacing = client.PutOptions{Replace: true}
	forced    = client.Guarded{Force: true}
	ownerOnly = client.Metadata{Mode: new(uint32(0o600))}
)

func archivedObject() *client.Reference {
	archive := fakestore.DefaultArchive()
	return &client.Reference{Bucket: fakestore.ArchiveBucket, Key: archive.Key(7), Size: uint64(archive.Size(7)), Etag: archive.ETag(7)}
}

// txSteps has the methods of Tx. The transaction's Commit is what is repeated.
var txSteps = map[string]func(*scene, *client.Tx){
	"Add":            func(s *scene, tx *client.Tx) { tx.Add(&api.Op{Op: &api.Op_Patch{Patch: appendTo(s.file)}}) },
	"Commit":         func(*scene, *client.Tx) {},
	"Copy":           func(s *scene, tx *client.Tx) { tx.Copy(s.file, s.free, client.CopyOptions{}) },
	"DropWriteLease": func(s *scene, tx *client.Tx) { lease, _ := s.chunks(); tx.DropWriteLease(lease) },
	"EmptyTrash":     func(s *scene, tx *client.Tx) { tx.EmptyTrash(s.item) },
	"Finish":         func(s *scene, tx *client.Tx) { tx.Finish(s.mark(), s.file, false) },
	"IfSame":         func(s *scene, tx *client.Tx) { tx.IfSame(s.file, s.before) },
	"IfUnchanged":    func(s *scene, tx *client.Tx) { tx.IfUnchanged(s.file, s.before) },
	"Mark":           func(s *scene, tx *client.Tx) { tx.Mark(s.c.NewMark(), s.file, false) },
	"Mkdir":          func(s *scene, tx *client.Tx) { tx.Mkdir(s.free, client.MkdirOptions{}) },
	"Move":           func(s *scene, tx *client.Tx) { tx.Move(s.file, s.free, client.MoveOptions{Replace: true}) },
	"NameDirectory":  func(s *scene, tx *client.Tx) { tx.NameDirectory(s.name+"2", s.dir, 0) },
	"NameVersion":    func(s *scene, tx *client.Tx) { tx.NameVersion(s.name+"2", 0) },
	"Patch":          func(s *scene, tx *client.Tx) { tx.Patch(appendTo(s.file)) },
	"Put":            func(s *scene, tx *client.Tx) { tx.Put(s.file, nil, replacing) },
	"PutChunks": func(s *scene, tx *client.Tx) {
		lease, chunks := s.chunks()
		tx.PutChunks(s.file, lease, chunks, replacing)
	},
	"PutReference":   func(s *scene, tx *client.Tx) { tx.PutReference(s.file, archivedObject(), replacing) },
	"ReleaseVersion": func(s *scene, tx *client.Tx) { tx.ReleaseVersion(s.name) },
	"Remove":         func(s *scene, tx *client.Tx) { tx.Remove(s.file, client.RemoveOptions{}) },
	"RemoveAll":      func(s *scene, tx *client.Tx) { tx.RemoveAll(s.file, forced) },
	"RestoreTrash":   func(s *scene, tx *client.Tx) { tx.RestoreTrash(s.item, "") },
	"SetQuota":       func(s *scene, tx *client.Tx) { tx.SetQuota(s.dir, client.Quota{Entries: 99}) },
	"Symlink":        func(s *scene, tx *client.Tx) { tx.Symlink("target", s.file, replacing) },
	"Update":         func(s *scene, tx *client.Tx) { tx.Update(s.file, ownerOnly) },
}

// repeatable has the other calls whose repeat is the same write.
var repeatable = map[string]func(*scene) attempt{
	"Tx.CommitPatch": func(s *scene) attempt {
		tx := s.c.Begin().Patch(appendTo(s.file))
		return func() error { _, _, err := tx.CommitPatch(s.ctx); return err }
	},
	"Mark.Finish": func(s *scene) attempt {
		m := s.mark()
		return func() error { return second(m.Finish(s.ctx, s.counted())) }
	},
	"Writer.Sync": func(s *scene) attempt {
		w := s.appender(s.file)
		return func() error { return second(w.Sync()) }
	},
	"Writer.Sync-new": func(s *scene) attempt {
		must(s.t)(s.other.Remove(s.ctx, s.file, client.RemoveOptions{}))
		w := s.appender(s.file)
		return func() error { return second(w.Sync()) }
	},
	"Writer.SaveTo": func(s *scene) attempt { return s.saveTo(s.counted(), client.SaveOptions{}) },
	"Writer.SaveTo-replace": func(s *scene) attempt {
		return s.saveTo(s.counted(), client.SaveOptions{Replace: true})
	},
	"Writer.SaveTo-mark": func(s *scene) attempt {
		return s.saveTo(s.counted().Mark(s.c.NewMark(), s.file, false), client.SaveOptions{})
	},
	"Writer.SaveTo-finish": func(s *scene) attempt {
		return s.saveTo(s.counted().Finish(s.mark(), s.file, false), client.SaveOptions{})
	},
	"Client.Resave": func(s *scene) attempt {
		w := s.appender(s.file)
		kept, err := w.Keep(s.t.TempDir(), client.Metadata{})
		ok(s.t, err)
		ok(s.t, w.Close())
		return func() error { return second(s.c.Resave(s.ctx, kept, "")) }
	},
	"Lock.Release": func(s *scene) attempt {
		lock := s.lock()
		return func() error { return lock.Release(s.ctx, 0, 0) }
	},
	"Lock.Close": func(s *scene) attempt {
		lock := s.lock()
		return func() error { return lock.Close(s.ctx) }
	},
}

func (s *scene) saveTo(tx *client.Tx, o client.SaveOptions) attempt {
	w := s.appender(s.file)
	return func() error { return second(w.SaveTo(tx, s.file, o)) }
}

func (s *scene) lock() *client.Lock {
	lock := s.c.NewLock(client.Fcntl)
	ok(s.t, lock.Acquire(s.ctx, s.file, client.LockOptions{}))
	return lock
}

// singleCalls has the calls with no object that could tell a repeat from a second write, which it therefore is.
var singleCalls = map[string]func(*scene) (any, error){
	"Client.Apply": func(s *scene) (any, error) {
		return s.c.Apply(s.ctx, &api.Op{Op: &api.Op_Patch{Patch: appendTo(s.file)}})
	},
	"Client.Copy":         func(s *scene) (any, error) { return s.c.Copy(s.ctx, s.file, s.free, client.CopyOptions{}) },
	"Client.DeclareWhole": func(s *scene) (any, error) { return s.c.DeclareWhole(s.ctx, s.file) },
	"Client.EmptyTrash":   func(s *scene) (any, error) { return s.c.EmptyTrash(s.ctx, s.item) },
	"Client.Mark": func(s *scene) (any, error) {
		m, _, err := s.c.Mark(s.ctx, s.file, client.MarkOptions{})
		return m, err
	},
	"Client.Mkdir":         func(s *scene) (any, error) { return s.c.Mkdir(s.ctx, s.free, client.MkdirOptions{}) },
	"Client.Move":          func(s *scene) (any, error) { return s.c.Move(s.ctx, s.file, s.free, client.MoveOptions{}) },
	"Client.NameDirectory": func(s *scene) (any, error) { return s.c.NameDirectory(s.ctx, s.name+"2", s.dir, s.before) },
	"Client.NameVersion":   func(s *scene) (any, error) { return s.c.NameVersion(s.ctx, s.name+"2", 0) },
	"Client.PinFor":        func(s *scene) (any, error) { return nil, s.c.PinFor(s.ctx, s.before, time.Minute) },
	"Client.Put":           func(s *scene) (any, error) { return s.c.Put(s.ctx, s.file, nil, replacing) },
	"Client.PutBack":       func(s *scene) (any, error) { return s.c.PutBack(s.ctx, s.gone, s.before) },
	"Client.PutChunks": func(s *scene) (any, error) {
		lease, chunks := s.chunks()
		return s.c.PutChunks(s.ctx, s.file, lease, chunks, replacing)
	},
	"Client.PutFrom": func(s *scene) (any, error) {
		return s.c.PutFrom(s.ctx, s.file, bytes.NewReader(random(api.MaxInline+1)), replacing)
	},
	"Client.PutReference":       func(s *scene) (any, error) { return s.c.PutReference(s.ctx, s.file, archivedObject(), replacing) },
	"Client.ReleaseVersion":     func(s *scene) (any, error) { return s.c.ReleaseVersion(s.ctx, s.name) },
	"Client.Remove":             func(s *scene) (any, error) { return s.c.Remove(s.ctx, s.file, client.RemoveOptions{}) },
	"Client.RemoveAll":          func(s *scene) (any, error) { return s.c.RemoveAll(s.ctx, s.file, forced) },
	"Client.Restore":            func(s *scene) (any, error) { return s.c.Restore(s.ctx, s.c.At(s.before), s.file, forced) },
	"Client.RestoreItem":        func(s *scene) (any, error) { return s.c.RestoreItem(s.ctx, s.item, "") },
	"Client.RestoreMoved":       func(s *scene) (any, error) { return s.c.RestoreMoved(s.ctx, s.c.At(s.before), s.gone, s.file, forced) },
	"Client.RestorePath":        func(s *scene) (any, error) { return s.c.RestorePath(s.ctx, s.gone, client.RestoreOptions{}) },
	"Client.RestoreTrash":       func(s *scene) (any, error) { return s.c.RestoreTrash(s.ctx, s.item, "") },
	"Client.RestoreWithParents": func(s *scene) (any, error) { return s.c.RestoreWithParents(s.ctx, s.item, "") },
	"Client.SetQuota":           func(s *scene) (any, error) { return s.c.SetQuota(s.ctx, s.dir, client.Quota{Entries: 99}) },
	"Client.Symlink":            func(s *scene) (any, error) { return s.c.Symlink(s.ctx, "target", s.file, replacing) },
	"Client.Update":             func(s *scene) (any, error) { return s.c.Update(s.ctx, s.file, ownerOnly) },
}

// A doubtfulCall is a row of the table of all calls.
type doubtfulCall struct {
	prepare func(*scene) attempt
	once    bool // Its repeat is the same write.
	undone  bool // The SDK takes back a try that is in doubt.
}

func everyCall() map[string]doubtfulCall {
	calls := map[string]doubtfulCall{
		"Lock.Acquire": {undone: true, prepare: func(s *scene) attempt {
			lock := s.c.NewLock(client.Fcntl)
			return func() error { return lock.Acquire(s.ctx, s.file, client.LockOptions{}) }
		}},
		"Writer.CopyRange": {prepare: func(s *scene) attempt {
			w := openWriter(s.t, s.c, s.file)
			return func() error { return w.CopyRange(0, s.c.At(s.before), s.gone, int64(len(s.gone)-1), 1) }
		}},
	}
	for name, step := range txSteps {
		calls["Tx."+name] = doubtfulCall{once: true, prepare: func(s *scene) attempt {
			tx := s.counted()
			step(s, tx)
			return func() error { return second(tx.Commit(s.ctx)) }
		}}
	}
	for name, prepare := range repeatable {
		calls[name] = doubtfulCall{once: true, prepare: prepare}
	}
	for name, call := range singleCalls {
		calls[name] = doubtfulCall{prepare: func(s *scene) attempt { return func() error { return second(call(s)) } }}
	}
	return calls
}

// Each call loses its write or its answer, another client acts, and the call is repeated.
// The answer and the scene must be those of a twin scene, in which no message was lost.
func TestEveryCallInDoubtCanBeRepeated(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	var stories sync.WaitGroup // They mostly wait, so more run at once than t.Parallel would allow.
	for _, meanwhile := range []string{"left", "moved", "replaced"} {
		for fate, lands := range map[string]bool{"landed": true, "lost": false} {
			stories.Go(func() {
				for name, call := range everyCall() {
					t.Run(name+"-"+meanwhile+"-"+fate, func(t *testing.T) { call.check(t, cluster, meanwhile, lands) })
				}
			})
		}
	}
	stories.Wait()
}

func (s *scene) interfere(how string) {
	switch how {
	case "moved":
		if err := second(s.other.Move(s.ctx, s.file, s.dir+"/moved", client.MoveOptions{})); !client.Absent(err) {
			ok(s.t, err)
		}
	case "replaced":
		must(s.t)(s.other.Put(s.ctx, s.file, []byte("another's"), client.PutOptions{Replace: true, Force: true}))
	}
}

func (call doubtfulCall) check(t *testing.T, cluster *servertest.Cluster, meanwhile string, lands bool) {
	_, name, _ := strings.Cut(t.Name(), "/")
	sound := func(*client.Config) {}
	other := dialWith(t, cluster, sound)
	twin := newScene(t, dialWith(t, cluster, sound), other, name+"-twin")
	plain := call.prepare(twin)
	if lands && !call.undone {
		ok(t, plain())
	}
	twin.interfere(meanwhile)
	var want error
	if !lands || !call.once {
		want = plain()
	}

	var fault saboteur
	s := newScene(t, dialWith(t, cluster, fault.use), other, name+"-real")
	try := call.prepare(s)
	fault.arm(!lands)
	wantCode(t, try(), client.ErrUnknown)
	fault.rest()
	s.interfere(meanwhile)
	if got := try(); api.CodeOf(got) != api.CodeOf(want) {
		t.Errorf("the repeat gives %v, want %v", got, want)
	}
	if call.once {
		fault.deliver(t, cluster)
	}
	for wait := within(t, time.Minute); call.undone && s.state() != twin.state() && wait.Err() == nil; {
		time.Sleep(10 * time.Millisecond) // That is done in the background.
	}
	if got, want := s.state(), twin.state(); got != want {
		t.Errorf("the scene has\n%swant\n%s", got, want)
	}
	// A writer that cannot tell whose bytes it overwrites keeps them too.
	if got, want := s.trashed(s.file), twin.trashed(twin.file); got < want {
		t.Errorf("the trash has %d former files, want %d", got, want)
	}
}

func TestTheTableOfCallsInDoubtIsComplete(t *testing.T) {
	listed := slices.Collect(maps.Keys(everyCall()))
	for kind, methods := range map[string]string{
		// These only read, or change only what the client holds.
		"Client.": `At AtName AtTime AwaitStored Begin Close Diff DiffPages Fenced FindTrash Fork Internal Lagging ListTrash
			Log NewLock NewMark NewWriter OpenWriter ParseView ReadableVersions ResumeWriteLease Review Seen Trash TrashUsage
			Versions Watch WatchPages Whoami ` +
			// These take a lease that expires unless its answer arrives, or make the calls of the table or of their caller.
			`NewWriteLease Pin EmptyAllTrash Stage Call`,
		"Tx.":     "KeepPrivate Len",
		"Writer.": "Append Close Dirty IsNew Keep ReadAt Size Truncate Unfinished Write WriteAt",
		"Lock.":   "Fence Held Test",
		"Mark.":   "Lost Redirect Abandon Forget", // The SDK itself repeats the last two.
	} {
		for method := range strings.FieldsSeq(methods) {
			listed = append(listed, kind+method)
		}
	}
	for _, value := range []any{new(client.Client), new(client.Tx), new(client.Writer), new(client.Lock), new(client.Mark)} {
		kind := reflect.TypeOf(value)
		for method := range kind.Methods() {
			_, reads := reflect.TypeFor[client.View]().MethodByName(method.Name)
			if name := kind.Elem().Name() + "." + method.Name; !reads && !slices.Contains(listed, name) {
				t.Errorf("%s has no row in everyCall, and is not known to need none", name)
			}
		}
	}
}
