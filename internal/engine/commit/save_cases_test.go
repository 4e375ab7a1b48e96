package commit_test

import (
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/core/trash"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
)

// These are the cases that the model of saves leaves out: it has one write to a file in each batch, and one token.

func described(ops ...*api.Op) *api.Write {
	w := WriteOf(ops...)
	w.Describe = true
	return w
}

// openAs opens /f, and returns the writer's next save, which overwrites the start of the file.
func openAs(t *testing.T, n *Node, writer uint64, data string) *api.Op {
	open := &api.Patch{Path: "/f", Create: true, Save: &api.Save{Writer: writer, Number: 1}}
	call := n.Send(described(&api.Op{Op: &api.Op_Patch{Patch: open}}))
	wantCode(t, call, api.Code_OK)
	o := call.Outcome()
	return &api.Op{
		Base: &api.Ref{Id: o.GetEntry().GetId(), Path: "/f", Version: o.GetVersion()},
		Op: &api.Op_Patch{Patch: &api.Patch{
			Path: "/", Base: o.GetVersion(), BaseContent: o.GetPatched().GetBaseContent(),
			Edits: []*api.Edit{{Content: &api.Edit_Data{Data: []byte(data)}}},
			Save:  &api.Save{Writer: writer, Number: 2, Born: o.GetEntry().GetBorn(), Settle: true},
		}},
	}
}

// A writer reads its own bytes from the version of its save, so nothing may replace them within that version.
func TestASavesVersionShowsItsFile(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		saves := map[string]*api.Op{}
		for i, data := range []string{"plain", "new", "newer", "newest"} {
			saves[data] = openAs(t, n, uint64(i+1), data)
			saves[data].GetPatch().Save.Rewrite = data != "plain"
		}
		cut := saves["newest"].GetPatch()
		cut.Save.Rewrite, cut.Edits = false, append([]*api.Edit{{Content: &api.Edit_Size{}}}, cut.Edits...)

		hold := n.StopAt(commit.BeforeSwing)
		n.Send(Write("put /first"))
		hold.Await() // The next batch is not due yet, so it gets all that follows.
		calls := map[string]*Call{}
		for _, data := range []string{"plain", "new", "newer", "newest"} {
			calls[data] = n.Send(described(saves[data]))
		}
		hold.Release()
		for data, call := range calls {
			wantCode(t, call, api.Code_OK)
			v, err := n.Replica.Resolve(t.Context(), (&api.FileAt{Version: call.Outcome().GetVersion()}).At())
			if err != nil {
				t.Fatal(err)
			}
			if file, err := n.Reader().Lookup(v.Root, "/f"); err != nil || file.Data != data {
				t.Errorf("the version that saved %q has %v: %v", data, file.Entry, err)
			}
		}
	})
}

func TestASaveWhoseStartHasExpiredLeavesItsBytesUnfinishedInTheTrash(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		op := openAs(t, n, 1, "mine")
		save := op.GetPatch().GetSave()
		save.Start, save.Stage = &api.FileAt{Path: "/f", Version: 2}, api.Save_FINISHED
		n.Do("put /f other -replace")
		expired := []*commit.ExternalSubtree{{Refusal: &api.Error{Code: api.Code_EXPIRED}}}
		patched := n.SendRequest(&commit.Request{Write: described(op), Starts: expired}).Outcome().GetPatched()
		item, err := n.Log.TrashReader(t.Context()).Get(n.Latest().Trash, trash.IDOf(patched.GetTrashId()))
		if err != nil || item.Entry == nil || item.Entry.Data != "mine" || !item.Entry.Unfinished() {
			t.Errorf("it came to %v, with the item %v: %v", patched, item.Entry, err)
		}
		wantUnfinished(t, n, "/f", false)
	})
}

func TestACarefulSaveOverwritesNothingNewer(t *testing.T) {
	for meanwhile, want := range map[string]api.Code{
		"mv /f /g": api.Code_OK, "rm /f": api.Code_OK,
		"patch /f newer": api.Code_CONFLICT, "put /f -replace": api.Code_CONFLICT,
	} {
		t.Run(meanwhile, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *Cluster) {
				n := c.Lead("a", commit.Options{})
				op := openAs(t, n, 1, "mine")
				op.GetPatch().Save.Careful = true
				n.DoOps(optest.Parse(meanwhile))
				wantCode(t, n.Send(described(op)), want)
			})
		})
	}
}

func TestACarefulSaveWithNoFingerprintFollowsAMove(t *testing.T) {
	for meanwhile, want := range map[string]api.Code{
		"mkdir /other": api.Code_OK, "patch /d/f newer": api.Code_CONFLICT,
	} {
		t.Run(meanwhile, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *Cluster) {
				n := c.Lead("a", commit.Options{})
				op := openAs(t, n, 1, "mine")
				n.DoOps(optest.Parse("mkdir /d"), optest.Parse("mv /f /d/f"))
				patch := op.GetPatch()
				patch.Save.Careful, patch.Base, patch.BaseContent = true, n.Latest().Number, 0
				n.DoOps(optest.Parse(meanwhile), optest.Parse("mv /d /e"))
				wantCode(t, n.Send(described(op)), want)
			})
		})
	}
}

func TestNobodyWritesUnderAnothersLease(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		n.Do("put /f")
		open := newClaimant(t, n, "one", 60).open("/f")
		wantCode(t, n.SendRequest(&commit.Request{Write: WriteOf(open), Who: "another"}), api.Code_DENIED)
	})
}
