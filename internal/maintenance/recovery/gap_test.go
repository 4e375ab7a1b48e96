package recovery_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/maintenance/fsck"
	"github.com/coppicefs/coppice/internal/maintenance/gc"
	"github.com/coppicefs/coppice/internal/maintenance/recovery"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// gapped is a tree that is recovered or restored again and again, and what its readers should find.
type gapped struct {
	*Cluster
	*Node
	t        *testing.T
	versions map[uint64][]string // It has the paths of each version that a write made, and that was not undone.
	held     []uint64            // These are named or pinned.
	undone   []uint64
	issued   uint64 // This is the highest number that any client has seen.
}

// write makes a few versions, and holds two of them.
func (g *gapped) write() {
	i := len(g.versions)
	put := g.Do("put /%03d", i)
	if put <= g.issued {
		g.t.Errorf("version %d is issued after %d", put, g.issued)
	}
	named := g.Do("name n%d", i)
	pin := &api.TakeLease{Nonce: commitlog.Nonce(), Seconds: 3600, Pin: true, Version: put}
	g.issued = g.DoOps(&api.Op{Op: &api.Op_TakeLease{TakeLease: pin}})
	g.versions[put], g.versions[named] = g.Paths(), g.Paths()
	g.held = append(g.held, put, named)
}

// writeInVain makes versions that are about to be undone.
func (g *gapped) writeInVain() {
	for i := range 3 {
		g.issued = g.Do("put /undone%d", i)
		g.undone = append(g.undone, g.issued)
	}
}

func (g *gapped) recover() {
	g.Kill()
	g.Cluster, g.Node, _ = rebuild(g.t, recovery.Config{Store: g.Store})
}

// recoverCopy recovers from a copy of the bucket, which shows nothing of the last writes.
func (g *gapped) recoverCopy() {
	store := objstore.NewMemory()
	copyObjects(g.t, g.Store, store, "")
	g.writeInVain()
	g.Store = store
	g.recover()
}

func (g *gapped) restore() {
	vault, store := objstore.NewMemory(), objstore.NewMemory()
	root := g.Register.Root()
	g.writeInVain()
	m, err := backup.NewCopier(g.Store, vault).Take(g.t.Context(), root, func(*api.Damage) {})
	must(g.t, err)
	g.Kill()
	root, err = backup.NewCopier(vault, store).Restore(g.t.Context(), m)
	must(g.t, err)
	g.Cluster = At(g.t, store, root)
	g.Node = g.Lead("restored", commit.Options{})
	names := map[uint64]bool{} // A backup keeps no pins.
	for name, err := range catalog.Names.Scan(g.Log.Catalog(g.t.Context(), g.Latest()), "") {
		must(g.t, err)
		names[name.Value.GetVersion()] = true
	}
	if len(names) != len(g.versions)/2 {
		g.t.Errorf("%d names were restored", len(names))
	}
	g.held = slices.DeleteFunc(g.held, func(version uint64) bool { return !names[version] })
}

// check reads the log in every way, on a server that has nothing in memory.
func (g *gapped) check() {
	g.Kill()
	g.Node = g.Lead("cold", commit.Options{})
	t, ctx := g.t, g.t.Context()
	horizon, err := g.Log.Catalog(ctx, g.Latest()).Horizon()
	must(t, err)
	var recent []uint64
	for version, paths := range g.versions {
		if version < horizon && !slices.Contains(g.held, version) {
			continue
		}
		v, err := g.Replica.Resolve(ctx, &api.At{Which: &api.At_Number{Number: version}})
		must(t, err)
		if got := g.PathsOf(v); !slices.Equal(got, paths) {
			t.Errorf("version %d holds %v, want %v", version, got, paths)
		}
		if version <= horizon {
			continue
		}
		recent = append(recent, version)
		dated, err := g.Replica.Resolve(ctx, &api.At{Which: &api.At_TimeMs{TimeMs: v.TimeMs}})
		must(t, err)
		if dated.Number < version || dated.TimeMs != v.TimeMs {
			t.Errorf("the time of version %d leads to %d", version, dated.Number)
		}
	}
	feed := g.Replica.Feed("/", horizon)
	for at := horizon; at < g.Latest().Number; {
		var commits []*commitlog.Commit
		commits, at, err = feed.Next(ctx)
		must(t, err)
		for _, c := range commits {
			recent = slices.DeleteFunc(recent, func(version uint64) bool {
				return version == c.Number || version == c.Number+1
			})
		}
	}
	if len(recent) > 0 {
		t.Errorf("a watch misses the writes of versions %v", recent)
	}
	for _, version := range g.undone {
		g.wantRefused(version)
	}
	_, err = fsck.CheckOffline(ctx, g.Store, g.Log, g.Latest(), time.Hour, func(d *api.Damage) {
		t.Errorf("fsck: {%v}", d)
	})
	must(t, err)
}

func (g *gapped) wantRefused(version uint64) {
	_, readErr := g.Replica.Resolve(g.t.Context(), &api.At{Which: &api.At_Number{Number: version}})
	_, _, watchErr := g.Replica.Feed("/", version).Next(g.t.Context())
	send := func(op *api.Op) api.Code {
		w := WriteOf(op)
		w.Since = g.Latest().Number
		return g.Send(w).Code()
	}
	got := []api.Code{
		api.CodeOf(readErr), api.CodeOf(watchErr),
		send(&api.Op{Op: &api.Op_TakeLease{TakeLease: &api.TakeLease{Nonce: 1, Seconds: 60, Pin: true,
			Version: version}}}),
		send(&api.Op{Op: &api.Op_Remove{Remove: &api.Remove{Path: "/000", Seen: version}}}),
	}
	if !slices.Equal(got, []api.Code{api.Code_EXPIRED, api.Code_EXPIRED, api.Code_EXPIRED, api.Code_CONFLICT}) {
		g.t.Errorf("a read, a watch, a pin and a guard of the undone version %d get %v", version, got)
	}
}

func TestEveryReaderOfTheLogCrossesAGap(t *testing.T) {
	ways := map[string]func(*gapped){"recover": (*gapped).recover, "copy": (*gapped).recoverCopy,
		"restore": (*gapped).restore}
	between := map[string]func(*gapped){
		"nothing":      func(*gapped) {},
		"a tail":       func(g *gapped) { g.check(); g.write(); g.check() },
		"a checkpoint": func(g *gapped) { g.write(); Checkpoint(); g.check() },
	}
	for first := range ways {
		for second := range ways {
			for pause := range between {
				t.Run(fmt.Sprint(first, ",", pause, ",", second), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) { crossGaps(t, ways[first], between[pause], ways[second]) })
				})
			}
		}
	}
}

func crossGaps(t *testing.T, steps ...func(*gapped)) {
	g := &gapped{Cluster: New(t, objstore.NewMemory()), t: t, versions: map[uint64][]string{}}
	g.Node = g.Lead("a", commit.Options{})
	g.write()
	Checkpoint()
	g.write()
	for _, step := range steps {
		step(g)
	}
	g.write()
	g.check()
	Checkpoint()
	g.check()

	must(t, gc.New(collectorConfig(g.Node, time.Second)).Switch(t.Context(), true))
	for _, history := range []time.Duration{time.Hour, time.Minute, time.Second, time.Second} {
		if traced := collect(t, g.Node, history).GetTracedBlocks(); traced > 200 {
			t.Errorf("a collection read %d blocks", traced)
		}
		Checkpoint()
		g.check()
	}
}

// The writer has seen only the file that was undone, although its base is later than the stamp of the one that is back.
func TestAPatchFromAnUndoneVersionKeepsWhatItOverwrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &gapped{Cluster: New(t, objstore.NewMemory()), t: t}
		g.Node = g.Lead("a", commit.Options{})
		overwrite := func(path string, base uint64) {
			edits := []*api.Edit{{Content: &api.Edit_Data{Data: fmt.Append(nil, base)}}}
			w := WriteOf(&api.Op{Op: &api.Op_Patch{Patch: &api.Patch{Path: path, Create: true, Base: base, Edits: edits}}})
			w.Since = g.Latest().Number
			if code := g.Send(w).Code(); code != api.Code_OK {
				t.Fatalf("a patch of %s from version %d gets %v", path, base, code)
			}
		}
		overwrite("/seen", 0)
		overwrite("/unseen", 0)
		kept := g.Latest().Number
		g.recoverCopy()
		overwrite("/seen", kept)
		overwrite("/unseen", g.issued)
		if got := trashPaths(t, g.Node); !slices.Equal(got, []string{"/unseen"}) {
			t.Errorf("the trash holds %v", got)
		}
	})
}

func TestASaveThatGoesOnFromUndoneBytesLeavesItsFileUnfinished(t *testing.T) {
	data := &api.Edit_Data{Data: []byte("C")}
	written, appended := []*api.Edit{{Offset: 2, Content: data}}, []*api.Edit{{Append: true, Content: data}}
	for name, c := range map[string]struct {
		edits      []*api.Edit
		ownUndone  bool // The undone bytes are the writer's own, and not just ones that it saw.
		unfinished bool
	}{
		"a write":                  {written, true, true},
		"an append":                {appended, true, true},
		"only the finish":          {nil, true, true},
		"a rewrite":                {[]*api.Edit{{Content: &api.Edit_Size{}}, {Content: data}}, true, false},
		"a write after another's":  {written, false, true},
		"an append to another log": {appended, false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			g := &gapped{Cluster: New(t, objstore.NewMemory()), t: t}
			g.Node = g.Lead("a", commit.Options{})
			save := &api.Save{Writer: 1, Number: 4, Stage: api.Save_RESTING, Settle: true, BaseSize: 2}
			save.EditedIn = g.Do("put /f A")
			g.recoverCopy()
			if c.ownUndone {
				save.EditedIn = g.issued
			}
			w := WriteOf(&api.Op{Op: &api.Op_Patch{Patch: &api.Patch{Path: "/f", Base: g.issued, Edits: c.edits, Save: save}}})
			w.Since, w.Describe = g.Latest().Number, true
			o := g.Send(w).Outcome()
			if o.GetError() != nil || o.GetEntry().GetUnfinished() != c.unfinished || o.GetPatched().GetFromPart() != c.unfinished {
				t.Errorf("%s comes to %v", name, o)
			}
		})
	}
}

func TestEachRestoreIsATreeOfItsOwnAndARecoveryIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &gapped{Cluster: New(t, objstore.NewMemory()), t: t}
		g.Node = g.Lead("a", commit.Options{})
		g.Do("put /f")
		id := func() uint64 {
			id, err := g.Log.Catalog(t.Context(), g.Latest()).RestoreID()
			must(t, err)
			return id
		}
		vault := objstore.NewMemory()
		m, err := backup.NewCopier(g.Store, vault).Take(t.Context(), g.Register.Root(), func(*api.Damage) {})
		must(t, err)
		seen := map[uint64]string{}
		for _, tree := range []string{"the original", "a restore", "another", "one of format 6", "another of format 6"} {
			if tree != "the original" {
				g.Kill()
				store := objstore.NewMemory()
				root, err := backup.NewCopier(vault, store).Restore(t.Context(), m)
				must(t, err)
				g.Cluster = At(t, store, root)
				g.Node = g.Lead("restored", commit.Options{})
			}
			if strings.HasSuffix(tree, "format 6") {
				w, rows := WriteOf(), commit.RowsOf(catalog.Change{Key: catalog.RestoreIDRow(1).Key, Delete: true})
				w.Since = g.Latest().Number
				if code := g.SendRequest(&commit.Request{Write: w, Amendment: &commit.Amendment{Change: rows}}).Code(); code != api.Code_OK {
					t.Fatal(code)
				}
			}
			before := id()
			if other, taken := seen[before]; taken {
				t.Errorf("%s has the id of %s", tree, other)
			}
			seen[before] = tree
			g.recover()
			if after := id(); after != before {
				t.Errorf("a recovery changed the id of %s from %x to %x", tree, before, after)
			}
		}
	})
}

func TestAFenceIsRefusedOnlyIfItsLockWasUndone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &gapped{Cluster: New(t, objstore.NewMemory()), t: t}
		g.Node = g.Lead("a", commit.Options{})
		taken := g.DoOps(&api.Op{Op: &api.Op_TakeClaimLease{TakeClaimLease: &api.TakeClaimLease{Nonce: 1, Seconds: 8}}})
		g.recoverCopy()
		for version, want := range map[uint64]api.Code{taken: api.Code_OK, g.undone[0]: api.Code_FENCED} {
			for _, w := range []*api.Write{WriteOf(), Write("put /f")} {
				w.Since = g.Latest().Number
				w.Fence = &api.Fence{Lease: &api.Lease{Version: taken, Nonce: 1}, LockedIn: []uint64{version, w.GetSince()}}
				if got := g.Send(w).Code(); got != want {
					t.Errorf("%v gets %v, want %v", w, got, want)
				}
			}
		}
	})
}

func TestATimeThatARestoreHasUndoneIsRefused(t *testing.T) {
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		g := &gapped{Cluster: c, Node: c.Lead("a", commit.Options{}), t: t, versions: map[uint64][]string{}}
		want := map[int64]api.Code{}
		passTime := func(code api.Code) {
			Pass(time.Second)
			want[time.Now().UnixMilli()] = code
			Pass(time.Second)
		}
		check := func() {
			for ms, code := range want {
				if _, err := g.Log.NumberAt(t.Context(), g.Latest(), ms); api.CodeOf(err) != code {
					t.Errorf("at %d ms, want %v: %v", ms, code, err)
				}
			}
		}
		g.write()
		want[g.Latest().TimeMs] = api.Code_OK
		passTime(api.Code_EXPIRED)
		g.restore()
		passTime(api.Code_OK)
		check()
		g.write()
		passTime(api.Code_OK)
		g.recover()
		check()
	})
}

// Disks may be snapshots, and nothing need show that.
func TestNoNumberOfDisksProvesThatNothingWasLost(t *testing.T) {
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		root := c.Register.Root()
		root.Replicated = true
		c = At(t, c.Store, root)
		runEpochs(c, "a", []int{2})
		Pass(time.Second)
		downMs := time.Now().UnixMilli()
		disk := register.Remains{Value: c.Register.Root().Encode(), Parcels: c.Register.Parcels()}
		_, n, _ := rebuild(t, recovery.Config{Store: c.Store, Disks: []register.Remains{disk, disk, disk}})
		if _, err := n.Log.NumberAt(t.Context(), n.Latest(), downMs); api.CodeOf(err) != api.Code_EXPIRED {
			t.Errorf("a time after the last known commit: %v", err)
		}
	})
}
