package commit_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// damageTail leaves a cluster with no server, whose tail changes a damaged block in each way. It returns that block, and the tree's root.
func damageTail(t *testing.T, c *Cluster) (*block.Ref, *namespace.Entry) {
	a := c.Lead("a", commit.Options{})
	a.Do("mkdir /damaged; put /damaged/f old; put /damaged/out 12345; mkdir /sound; put /sound/f; put /sound/in 123")
	Checkpoint()
	dir, err := a.Reader().Lookup(a.Latest().Root, "/damaged")
	if err != nil {
		t.Fatal(err)
	}
	c.Flip(dir.Children.Ref())
	a.Do("put /damaged/g; put /damaged/f newer -replace -trash")
	a.Do("mv /damaged/out /sound/out; mv /sound/in /damaged/in")
	root := a.Latest().Root
	a.Kill()
	return dir.Children.Ref(), root
}

func wantLookups(t *testing.T, n *Node, v *commitlog.Version, want api.Code, paths ...string) {
	t.Helper()
	for _, path := range paths {
		if _, err := n.Reader().Lookup(v.Root, path); api.CodeOf(err) != want {
			t.Errorf("%s: got %v, want %v", path, err, want)
		}
	}
}

func TestAGoodCopyMendsATailThatWasSkippedAndLosesNothing(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		ref, root := damageTail(t, c)
		nodes := []*Node{c.Lead("b", commit.Options{}), c.Start("c", commit.Options{})}
		b := nodes[0]
		Pass(time.Minute)
		for _, n := range nodes {
			v := &n.Latest().Version
			if got, want := v.Root.Describe(""), root.Describe(""); !proto.Equal(got, want) {
				t.Errorf("the root is {%v}, and was {%v} in the same version", got, want)
			}
			wantLookups(t, n, v, api.Code_CORRUPT, "/damaged/f", "/damaged/g", "/damaged/in", "/damaged/out", "/sound/out")
			wantLookups(t, n, v, api.Code_NOT_FOUND, "/sound/in")
			wantLookups(t, n, v, api.Code_OK, "/damaged", "/sound/f")
		}
		wantCode(t, b.Send(Write("put /damaged/h")), api.Code_CORRUPT)
		wantCode(t, b.Send(Write("rm /damaged")), api.Code_NOT_EMPTY)
		during := b.Do("put /sound/g")
		b.Do("mv /damaged /moved")
		Checkpoint()
		if failure := b.Committer.DescribeCheckpoints(b.Latest()).GetFailure(); !strings.Contains(failure, "damaged block") {
			t.Errorf("the failure of checkpoints is given as %q", failure)
		}
		if damage := fmt.Sprint(b.Latest().Damage); !strings.Contains(damage, ref.String()) || !strings.Contains(damage, "coppice discard /") {
			t.Errorf("the block and the way out are given as %q", damage)
		}

		c.Flip(ref) // This puts the good copy back.
		Pass(mendsWithin)
		for _, n := range nodes {
			wantPaths(t, n, "/moved", "/moved/f", "/moved/g", "/moved/in", "/sound", "/sound/f", "/sound/g", "/sound/out")
			v, err := n.Replica.Resolve(t.Context(), &api.At{Which: &api.At_Number{Number: during}})
			if err != nil {
				t.Fatal(err)
			}
			wantLookups(t, n, v, api.Code_OK, "/damaged/g")
		}
		Checkpoint()
		s := b.Latest()
		if s.Base < during || b.Committer.Epochs.Load() != 1 {
			t.Errorf("after %d epochs, checkpoints have not resumed: {%v}", b.Committer.Epochs.Load(), b.Committer.DescribeCheckpoints(s))
		}
		item, err := b.Log.TrashReader(t.Context()).Get(s.Trash, s.Trash.Floor.ID)
		if err != nil || item.Entry == nil || item.Entry.Data != "old" {
			t.Errorf("the trash holds %+v (%v)", item, err)
		}
	})
}

// Another server may still have the whole version in memory. But all may be as badly off, and then one must lead.
func TestACommitterThatHasSkippedGivesWayOnce(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		damageTail(t, c)
		var resigned atomic.Int64
		c.Resign = func(context.Context) error {
			resigned.Add(1)
			return nil
		}
		b := c.Lead("b", commit.Options{})
		Pass(10 * time.Minute)
		b.Do("put /sound/g")
		if got := resigned.Load(); got != 1 {
			t.Errorf("it resigned %d times", got)
		}
	})
}

// mendsWithin is how long servers may take to notice that a block is back.
const mendsWithin = 10 * time.Second

// No checkpoint can empty the tail, so it must not fill before an operator has had a say.
func TestATailThatWasSkippedKeepsRoomToGiveUpWhatIsLost(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		damageTail(t, c)
		b := c.Lead("b", commit.Options{MaxTailCommits: 40})
		Pass(time.Minute)
		for i := 0; b.Send(Write("put /sound/%d", i)).Code() != api.Code_OVERLOADED; i++ {
			if i > 40 {
				t.Fatal("the tail has no bound")
			}
		}
		wantCode(t, b.SendRequest(&commit.Request{Who: commit.Discarder, Write: Write("rm -r /damaged -force; rm -r /sound -force")}), api.Code_OK)
		Checkpoint()
		for item := range b.Log.TrashReader(t.Context()).Recent(b.Latest().Trash) {
			if s := b.Latest(); s.Damage == nil || !strings.Contains(s.Damage.Error(), "trash empty "+item.ID.String()) {
				t.Fatalf("the way out is given as: %v", s.Damage)
			}
			b.DoOps(&api.Op{Op: &api.Op_EmptyTrash{EmptyTrash: &api.EmptyTrash{Id: item.ID.String()}}})
			Checkpoint()
		}
		version := b.Do("put /after")
		Checkpoint()
		b.Kill()
		restarted := c.Lead("c", commit.Options{})
		wantPaths(t, restarted, "/after")
		if s := restarted.Latest(); s.Base < version || s.Damage != nil {
			t.Errorf("version %d is in no checkpoint: %v", version, s.Damage)
		}
	})
}

// Under load the tail is that full within minutes, long before a daily backup comes.
func TestATailThatWasSkippedHasSomeRoomForABackup(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		damageTail(t, c)
		b := c.Lead("b", commit.Options{MaxTailCommits: 40})
		Pass(time.Minute)
		admitted := func(request func(i int) *commit.Request) (count int) {
			for count < 40 && b.SendRequest(request(count)).Code() == api.Code_OK {
				count++
			}
			return count
		}
		admitted(func(i int) *commit.Request { return &commit.Request{Write: Write("put /sound/%d", i)} })
		hold := &commit.Amendment{Change: commit.RowsOf(catalog.Backups.Set("", &catalog.BackupLeases{}))}
		if admitted(func(int) *commit.Request { return &commit.Request{Write: WriteOf(), Amendment: hold} }) == 0 {
			t.Error("a backup cannot take its lease")
		}
		wantCode(t, b.SendRequest(&commit.Request{Who: commit.Discarder, Write: Write("rm -r /damaged -force")}), api.Code_OK)
	})
}

// A large commit is replayed on several cores, and not in its order.
func TestALargeCommitIsSkippedOnlyWhereItMeetsDamage(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		const dirs, files = 4, 200
		name := func(i int) string { return fmt.Sprintf("/%d/%03d", i%dirs, i/dirs) }
		a := c.Lead("a", commit.Options{})
		ops := []string{"mkdir /0; mkdir /1; mkdir /2; mkdir /3"}
		for i := range dirs * files {
			ops = append(ops, fmt.Sprintf("put %s %d", name(i), i)) // Equal leaves would be good copies of each other.
		}
		a.Do("%s", strings.Join(ops, ";"))
		Checkpoint()
		dir, err := a.Reader().Lookup(a.Latest().Root, "/1")
		if err != nil {
			t.Fatal(err)
		}
		node, err := a.Reader().Root(dir.Children)
		if err != nil {
			t.Fatal(err)
		}
		c.Flip(node.Children[1].Ref())
		var calls []*Call
		for i := range dirs * files {
			forms := []string{"put %[1]s newer -replace -trash", "rm %[1]s -trash", "patch %[1]s x -append", "mv %[1]s %[1]s.moved", "cp %[1]s %[1]s.moved"}
			calls = append(calls, a.Send(Write(forms[i%len(forms)], name(i))))
		}
		for _, call := range calls {
			wantCode(t, call, api.Code_OK)
		}
		want, reader := a.Latest(), a.Reader()
		entries := map[string]*api.Entry{}
		for e, err := range reader.List(want.Root, namespace.Listing{Recursive: true}) {
			if err != nil {
				t.Fatal(err)
			}
			entries["/"+e.Name] = e.Describe("")
		}
		a.Kill()

		b := c.Start("b", commit.Options{})
		got := b.Latest()
		if got.Damage == nil || got.Trash.Summary != want.Trash.Summary {
			t.Errorf("with damage %v, the trash is %+v, want %+v", got.Damage, got.Trash.Summary, want.Trash.Summary)
		}
		unreadable := 0
		for path, entry := range entries {
			found, err := b.Reader().Lookup(got.Root, path)
			switch {
			case api.CodeOf(err) == api.Code_CORRUPT && api.Within(path, "/1"):
				unreadable++
			case err != nil:
				t.Errorf("%s: %v", path, err)
			case !proto.Equal(found.Describe(""), entry):
				t.Errorf("%s is {%v}, want {%v}", path, found.Describe(""), entry)
			}
		}
		if unreadable == 0 || unreadable > files/2 {
			t.Errorf("one damaged leaf makes %d entries unreadable", unreadable)
		}
	})
}

func TestADamagedBlockThatTheTailChangesDoesNotStopCheckpoints(t *testing.T) {
	for copyIndex := range 2 {
		simulate(t, func(t *testing.T, c *Cluster) {
			a := c.Lead("a", commit.Options{})
			a.Do("mkdir /damaged; put /damaged/f; mkdir /sound")
			Checkpoint()
			ref := childrenOf(t, a, "/damaged").Ref()
			FlipBit(t, c.Store, c.Register.Root().Tree.Copies(ref.Pack)[copyIndex], int(ref.Offset+ref.Length-1))
			a.Do("put /damaged/g")
			a.Kill()

			b := c.Lead("b", commit.Options{})
			Pass(time.Minute)
			version := b.Do("put /sound/g")
			Checkpoint()
			if s := b.Latest(); s.Checkpoint.Number < version {
				t.Errorf("a write elsewhere is in no checkpoint: {%v}", b.Committer.DescribeCheckpoints(s))
			}
			wantPaths(t, b, "/damaged", "/damaged/f", "/damaged/g", "/sound", "/sound/g")
		})
	}
}

// Collection may be waiting for the discard, and the bucket for collection.
func TestAFullBucketTakesADiscard(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		a := c.Lead("a", commit.Options{})
		a.Committer.SetFull(true)
		wantCode(t, a.Send(Write("mkdir /d")), api.Code_OVERLOADED)
		wantCode(t, a.SendRequest(&commit.Request{Who: commit.Discarder, Write: Write("mkdir /d")}), api.Code_OK)
	})
}

// It has the whole tree in memory, but nobody could replay its write on the newest checkpoint.
func TestANewCommitterTakesNoWriteThatAPlaceholderStandsFor(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		ref, _ := damageTail(t, c)
		b := c.Lead("b", commit.Options{MaxTailCommits: 40})
		Pass(time.Minute)
		for i := range 22 {
			b.Do("put /sound/%d", i)
		}
		before := b.Latest()
		Pass(mendsWithin)
		after := b.Latest()
		if after.Damage != nil || after.PrecedesPlaceholders() || before.PrecedesPlaceholders() {
			t.Fatalf("checkpoints have not gone on: %v", after.Damage)
		}
		commits, err := b.Log.Between(t.Context(), after, before.Number, after.Number)
		if err != nil {
			t.Fatal(err)
		}
		c.Flip(ref)
		whole, err := b.Log.Mend(t.Context(), before)
		if err == nil {
			whole, err = b.Log.Advance(t.Context(), whole, commits)
		}
		if err != nil || !whole.PrecedesPlaceholders() {
			t.Errorf("a committer would go on from the whole tree (%v)", err)
		}
	})
}

func TestStatusTellsOfACommitterThatCannotTakeOver(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		root := commitlog.NewRoot()
		root.Store = commitlog.NewLocation(nil, "elsewhere", "")
		a := At(t, c.Store, root).Lead("a", commit.Options{})
		Pass(time.Second)
		if status := a.Committer.DescribeWrites(a.Latest()); status.GetFailure() == "" {
			t.Errorf("the status of writes is {%v}", status)
		}
	})
}
