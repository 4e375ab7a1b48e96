package commit_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
)

func TestAWriteFollowsThoseThatItNames(t *testing.T) {
	for name, c := range map[string]struct {
		first string
		delay time.Duration // The first write arrives so long after the second.
		want  api.Code
	}{
		"they come together":   {"mkdir /d", 0, api.Code_OK},
		"the first is late":    {"mkdir /d", 500 * time.Millisecond, api.Code_OK},
		"the first is refused": {"mkdir /no/d", 500 * time.Millisecond, api.Code_NOT_FOUND},
		"the first is lost":    {"mkdir /d", time.Minute, api.Code_UNAVAILABLE},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := committest.New(t, fakestore.NewInProcess(fakestore.Calm(), 1)).Lead("a", commit.Options{})
				first, second := committest.Write("%s", c.first), committest.Write("put /d/f")
				second.Client, second.Sequence, second.After = first.GetClient(), 2, []uint64{1}
				call := n.Send(second)
				time.Sleep(c.delay)
				before := n.Send(first).Outcome().GetVersion()
				if call.Code() != c.want {
					t.Errorf("the second write got %v", call.Outcome())
				}
				if again := n.Send(second).Outcome(); again.GetVersion() < before {
					t.Errorf("a repeat got %v, and the first write is of version %d", again, before)
				}
			})
		})
	}
}

// Under overload thousands of writes wait so. If each batch took them up again, it would have no room for any other.
func TestAWriteRestsUntilTheOneThatItFollowsHasCome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const followers = 100
		n := committest.New(t, fakestore.NewInProcess(fakestore.Calm(), 1)).Lead("a", commit.Options{})
		first := committest.Write("mkdir /d")
		var calls []*committest.Call
		for i := range uint64(followers) {
			w := committest.Write("put /d/%d", i)
			w.Client, w.Sequence, w.After = first.GetClient(), 2+i, []uint64{1}
			calls = append(calls, n.Send(w))
		}
		time.Sleep(800 * time.Millisecond)
		wantCode(t, n.Send(first), api.Code_OK)
		later := n.Do("mkdir /later")
		for _, call := range calls {
			if o := call.Outcome(); o.GetError() != nil || o.GetVersion() > later {
				t.Fatalf("a follower got {%v}, and a later write version %d", o, later)
			}
		}
		if parked := n.Committer.Parked.Load(); parked > 5*followers {
			t.Errorf("%d writes were set aside %d times", followers, parked)
		}
	})
}

func TestAFullQueueStillTakesAFinish(t *testing.T) {
	simulate(t, func(t *testing.T, c *committest.Cluster) {
		n := c.Lead("a", commit.Options{MaxQueue: 1 << 20})
		save := func(save *api.Save) *api.Op {
			return &api.Op{Op: &api.Op_Patch{Patch: &api.Patch{Path: "/f", Create: save.GetNumber() == 1, Save: save}}}
		}
		n.DoOps(save(&api.Save{Writer: 1, Number: 1}))
		stop := n.StopAt(commit.BeforeSwing)
		var last *committest.Call
		for i := range 400 {
			last = n.Send(committest.Write("put /%d %s", i, strings.Repeat("x", 16<<10)))
			committest.Pass(5 * time.Millisecond)
		}
		finish := n.Send(committest.WriteOf(save(&api.Save{Writer: 1, Number: 2, Stage: api.Save_FINISHED})))
		stop.Release()
		wantCode(t, last, api.Code_OVERLOADED)
		wantCode(t, finish, api.Code_OK)
	})
}

// The groups are many enough to be applied in parts. Some of their files have been moved or removed.
func TestAGroupOfFinishesSucceedsOnlyIfEachDoes(t *testing.T) {
	simulate(t, func(t *testing.T, c *committest.Cluster) {
		const groups, files = 30, 10
		n := c.Lead("a", commit.Options{})
		var writes []*api.Write
		for group := range groups {
			w := committest.WriteOf()
			w.Tentative = true
			for file := range files {
				n.Do("mkdir -p /%d", file)
				open := &api.Patch{Path: fmt.Sprint("/", file, "/", group), Create: true}
				open.Save = &api.Save{Writer: 1, Number: 1}
				o := n.Send(described(&api.Op{Op: &api.Op_Patch{Patch: open}})).Outcome()
				finish := &api.Patch{Path: "/", Save: &api.Save{Writer: 1, Number: 2, Stage: api.Save_FINISHED}}
				ref := &api.Ref{Id: o.GetEntry().GetId(), Path: o.GetPath(), Version: o.GetVersion()}
				w.Ops = append(w.Ops, &api.Op{Base: ref, Op: &api.Op_Patch{Patch: finish}})
			}
			writes = append(writes, w)
		}
		n.Do("mv /3/0 /3/moved; mv /3/moved /3/0; mv /4/1 /4/moved; rm /5/2 -force")
		serial := n.Committer.Serial.Load()
		var calls []*committest.Call
		for _, w := range writes {
			calls = append(calls, n.Send(w))
		}
		for group, call := range calls {
			if group == 2 {
				wantCode(t, call, api.Code_STALE)
				continue
			}
			wantCode(t, call, api.Code_OK)
			for file := range files {
				path := fmt.Sprint("/", file, "/", group)
				if path == "/4/1" {
					path = "/4/moved"
				}
				wantUnfinished(t, n, path, false)
			}
		}
		if tried := n.Committer.Serial.Load() - serial; tried != 2 {
			t.Errorf("%d groups were tried whole", tried)
		}
		if again := c.Lead("b", commit.Options{}).Send(writes[9]).Outcome(); !proto.Equal(again, calls[9].Outcome()) {
			t.Errorf("a repeat gave {%v}", again)
		}
	})
}
