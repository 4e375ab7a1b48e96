package recovery_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/maintenance/recovery"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// runEpochs has one committer after another make so many writes, and returns the paths.
func runEpochs(c *Cluster, name string, writes []int) (paths []string) {
	for _, count := range writes {
		n := c.Lead(name, commit.Options{})
		Pass(10 * time.Millisecond)
		for range count {
			paths = append(paths, fmt.Sprintf("/%s%03d", name, len(paths)))
			n.Do("put %s", paths[len(paths)-1])
		}
		n.Kill()
	}
	return paths
}

// startIdly has so many committers name a version each, and returns the last one's.
func startIdly(c *Cluster, starts int) (named uint64) {
	for i := range starts {
		Pass(time.Minute)
		n := c.Lead("idle", commit.Options{})
		named = n.DoOps(&api.Op{Op: &api.Op_NameVersion{NameVersion: &api.NameVersion{Name: fmt.Sprint("start", i)}}})
		n.Kill()
	}
	return named
}

func TestTheBranchThatWasWrittenLastIsRecovered(t *testing.T) {
	for name, writes := range map[string]struct{ abandoned, live []int }{
		"an epoch's number was given twice":   {[]int{1, 1, 1}, []int{1}},
		"both have just that epoch":           {[]int{3}, []int{1}},
		"the live one has passed a later one": {[]int{0, 0, 1}, []int{3, 1}},
		"an earlier one has passed it":        {[]int{3, 0, 1}, []int{0, 1}},
		"the live one has the highest epoch":  {[]int{3}, []int{0, 0, 1}},
		"a long one lies behind many":         {slices.Repeat([]int{1}, 10), []int{600}},
	} {
		t.Run(name, func(t *testing.T) {
			simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
				paths := runEpochs(c, "first", []int{1})
				old := c.Register.Root()
				runEpochs(c, "abandoned", writes.abandoned)
				paths = append(paths, runEpochs(At(t, c.Store, old), "live", writes.live)...)
				_, err := recovery.Survey(t.Context(), recovery.Config{Store: c.Store, DryRun: true})
				if !errors.Is(err, recovery.ErrLoss) {
					t.Errorf("without consent to lose the other branch: %v", err)
				}
				_, n, plan := rebuild(t, recovery.Config{Store: c.Store, AcceptLoss: true})
				wantPaths(t, n, paths...)
				if !plan.LostWrites {
					t.Error("a token that was revoked on the other branch would work again")
				}
				wantSecondRecoveryToKeepAll(t, c, n, paths)
			})
		})
	}
}

// The members were started on old disks, and stopped before anybody had changed a file.
func TestABranchThatChangedNoFileDisplacesNone(t *testing.T) {
	for name, story := range map[string]struct {
		writes []int
		starts int
	}{
		"it has a lower epoch":  {[]int{1, 1, 1}, 1},
		"it has the same epoch": {[]int{3}, 1},
		"it has a higher epoch": {[]int{3}, 3},
		"it has many epochs":    {[]int{600}, 10},
	} {
		t.Run(name, func(t *testing.T) {
			simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
				paths := runEpochs(c, "first", []int{1})
				old := At(t, c.Store, c.Register.Root())
				paths = append(paths, runEpochs(c, "live", story.writes)...)
				startIdly(old, story.starts)
				if _, err := recovery.Survey(t.Context(), recovery.Config{Store: c.Store, DryRun: true}); !errors.Is(err, recovery.ErrLoss) {
					t.Errorf("without consent to lose that start's names: %v", err)
				}
				_, n, plan := rebuild(t, recovery.Config{Store: c.Store, AcceptLoss: true})
				wantPaths(t, n, paths...)
				if !plan.LostWrites {
					t.Error("a token that was revoked in that start would work again")
				}
				wantSecondRecoveryToKeepAll(t, c, n, paths)
			})
		})
	}
}

// The listing is read only so far in each epoch, and the old disks were copied after that.
func TestAForkLateInALongEpochIsFoundBehindManyOthers(t *testing.T) {
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		n := c.Lead("live", commit.Options{})
		for i := range 600 {
			n.Do("put /%d", i)
		}
		old := At(t, c.Store, c.Register.Root())
		for i := range 5 {
			n.Do("put /late%d", i)
		}
		paths := n.Paths()
		n.Kill()
		startIdly(old, 10)
		if _, err := recovery.Survey(t.Context(), recovery.Config{Store: c.Store, DryRun: true}); !errors.Is(err, recovery.ErrLoss) {
			t.Errorf("without consent to lose a branch: %v", err)
		}
		_, n, _ = rebuild(t, recovery.Config{Store: c.Store, AcceptLoss: true})
		wantPaths(t, n, paths...)
	})
}

func TestTheLastOfThreeBranchesIsRecovered(t *testing.T) {
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		paths := runEpochs(c, "first", []int{1})
		old := c.Register.Root()
		runEpochs(c, "abandoned", []int{1, 1, 1, 1, 1})
		runEpochs(At(t, c.Store, old), "second", []int{1, 1, 1})
		paths = append(paths, runEpochs(At(t, c.Store, old), "live", []int{1})...)
		_, n, _ := rebuild(t, recovery.Config{Store: c.Store, AcceptLoss: true})
		wantPaths(t, n, paths...)
	})
}

func TestExpiryInAFalseStartIsNobodysWrite(t *testing.T) {
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		paths := runEpochs(c, "first", []int{1})
		old, expired := At(t, c.Store, c.Register.Root()), paths[0]
		paths = append(paths, runEpochs(c, "live", []int{3})...)
		Pass(time.Minute)
		n := old.Lead("old", commit.Options{})
		removal := Write("rm %s", expired)
		removal.Since = n.Latest().Number
		n.SendRequest(&commit.Request{Write: removal, Who: commitlog.Collector})
		Pass(time.Second)
		wantPaths(t, n)
		n.Kill()
		_, n, _ = rebuild(t, recovery.Config{Store: c.Store, AcceptLoss: true})
		wantPaths(t, n, paths...)
	})
}

// The false start ended with two commits in flight, of which only the second was stored.
func TestAGapInAFalseStartIsNobodysWrite(t *testing.T) {
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		paths := runEpochs(c, "first", []int{1})
		old := At(t, c.Store, c.Register.Root())
		paths = append(paths, runEpochs(c, "live", []int{3})...)
		Pass(time.Minute)
		n := old.Lead("old", commit.Options{})
		n.DoOps(&api.Op{Op: &api.Op_NameVersion{NameVersion: &api.NameVersion{Name: "start"}}})
		n.StopAt(commit.BeforeSwing)
		for _, write := range []string{"rm /missing", "mkdir /unanswered"} {
			n.Send(Write("%s", write))
			Pass(time.Second)
		}
		n.Kill()
		head := old.Register.Root().Head
		c.Lose(commitlog.ID{Number: head.Number + 1, Epoch: head.Epoch}.Pack())
		_, n, _ = rebuild(t, recovery.Config{Store: c.Store, AcceptLoss: true})
		wantPaths(t, n, paths...)
	})
}

func TestABranchIsNotGivenUpForACommitThatTheStoreRefuses(t *testing.T) {
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		paths := runEpochs(c, "first", []int{1})
		old := At(t, c.Store, c.Register.Root())
		paths = append(paths, runEpochs(c, "live", []int{3})...)
		startIdly(old, 3)
		root := c.Register.Root()
		cfg := recovery.Config{Store: failFor(time.Hour, c.Store, false, root.Tree.Copies(root.Head.Pack())...), AcceptLoss: true}
		if _, err := recovery.Survey(t.Context(), cfg); !errors.Is(err, api.Code_UNAVAILABLE) {
			t.Errorf("while the store refuses: %v", err)
		}
		Pass(time.Hour)
		_, n, _ := rebuild(t, cfg)
		wantPaths(t, n, paths...)
	})
}

// The bucket has two epochs of one number until collection deletes those of the false start.
func TestATreeThatWasRecoveredFromAFalseStartCanBeRelocated(t *testing.T) {
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		runEpochs(c, "first", []int{1})
		old := At(t, c.Store, c.Register.Root())
		runEpochs(c, "live", []int{3})
		startIdly(old, 1)
		c, _, _ = rebuild(t, recovery.Config{Store: c.Store, AcceptLoss: true})
		root := c.Register.Root()
		_, err := recovery.CheckCopy(t.Context(), recovery.Config{Store: c.Store}, root)
		must(t, err)

		// Without the marker, the other epoch could be that of a twin which still runs.
		must(t, c.Store.Delete(t.Context(), root.Tree.StopMarker(0)))
		if _, err := recovery.CheckCopy(t.Context(), recovery.Config{Store: c.Store}, root); api.CodeOf(err) != api.Code_EXISTS {
			t.Errorf("a copy without the marker gives %v", err)
		}
	})
}

func TestWhatFollowedAFalseStartOnTheRightDisksIsKept(t *testing.T) {
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		paths := runEpochs(c, "first", []int{1})
		old := At(t, c.Store, c.Register.Root())
		paths = append(paths, runEpochs(c, "live", []int{3})...)
		startIdly(old, 2)
		named := startIdly(c, 2)
		_, n, plan := rebuild(t, recovery.Config{Store: c.Store, AcceptLoss: true})
		wantPaths(t, n, paths...)
		if plan.Head.Number < named {
			t.Errorf("the tree goes on from version %d, and %d was named", plan.Head.Number, named)
		}
	})
}

// wantSecondRecoveryToKeepAll has a recovered tree's committer change no file, and recovers that tree again.
func wantSecondRecoveryToKeepAll(t *testing.T, c *Cluster, n *Node, paths []string) {
	t.Helper()
	Pass(time.Minute)
	named := n.DoOps(&api.Op{Op: &api.Op_NameVersion{NameVersion: &api.NameVersion{Name: "paper"}}})
	n.Kill()
	_, n, plan := rebuild(t, recovery.Config{Store: c.Store})
	wantPaths(t, n, paths...)
	if plan.LostWrites || plan.Head.Number < named {
		t.Errorf("the second recovery goes on from version %d, and %d was named: %+v", plan.Head.Number, named, plan)
	}
}

func TestALateCommitOfADeposedCommitterIsNoBranch(t *testing.T) {
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		paths := runEpochs(c, "first", []int{1})
		deposed := At(t, c.Store, c.Register.Root()).Lead("deposed", commit.Options{})
		deposed.StopAt(commit.BeforeSwing)
		paths = append(paths, runEpochs(c, "live", []int{0, 2})...)
		for i := range 5 {
			Pass(100 * time.Millisecond)
			deposed.Send(Write("put /late%d", i))
		}
		Pass(time.Second)
		deposed.Kill()
		_, n, _ := rebuild(t, recovery.Config{Store: c.Store})
		wantPaths(t, n, paths...)
	})
}

func TestABackupsOwnCommitIsNoPartOfTheLog(t *testing.T) {
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		n, vault := c.Lead("a", commit.Options{}), objstore.NewMemory()
		n.Do("put /old")
		_, err := backup.NewCopier(c.Store, vault).Take(t.Context(), c.Register.Root(), func(*api.Damage) {})
		must(t, err)
		n.Do("put /new")
		Checkpoint()
		n.Kill()
		copyObjects(t, vault, c.Store, "log/")
		_, n, _ = rebuild(t, recovery.Config{Store: c.Store})
		wantPaths(t, n, "/new", "/old")
	})
}

func TestADiskFromBeforeAnEarlierRecoveryIsRefused(t *testing.T) {
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		runEpochs(c, "first", []int{1})
		cfg := recovery.Config{Store: c.Store, Disks: []register.Remains{{Value: c.Register.Root().Encode()}}}
		_, n, _ := rebuild(t, cfg)
		n.Do("put /later")
		n.Kill()
		if _, err := recovery.Survey(t.Context(), cfg); !errors.Is(err, api.Code_INVALID) {
			t.Errorf("with the disk of the register before the last: %v", err)
		}
	})
}
