package leases_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/leases"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/sdk/lease"
)

const (
	promptly = 200 * time.Millisecond
	longest  = 5 * time.Second // No silent mount delays a writer by more.
)

var op = optest.Parse

var stories = map[string]func(*world){
	"a warm stat at depth 12 costs one request": func(w *world) {
		dir := strings.Repeat("/d", 11)
		w.committer().Do("mkdir %s -p; put %[1]s/file", dir)
		m := w.holder(dir)
		w.committer().Do("put %s/other; touch %[1]s mtime=1; rm /f; mv /x /y", dir)
		committest.Pass(time.Minute)
		before := m.stats.Load()
		answer, err := m.walk(dir + "/file")
		if cost := m.stats.Load() - before; err != nil || answer.Found.GetEntry() == nil || cost != 1 {
			w.Errorf("it gave %v and %v, in %d requests", answer, err, cost)
		}
		if polls := m.polls.Load(); polls > 80 {
			w.Errorf("an idle minute took %d polls", polls)
		}
	},
	"one request renews the times of the held directories on its way, or beneath it": func(w *world) {
		m := w.mount(lease.Options{Times: time.Second})
		m.warm("/a/b/c")
		top, _ := m.walk("/a")
		for name, request := range map[string]func(){
			"a name": func() { _, _ = m.walk("/a/b/c/none") },
			"itself": func() { _, _ = m.Lookup(w.Context(), refTo(top), "") },
		} {
			version := w.committer().Do("put /a/b/c/file -replace")
			committest.Pass(time.Second)
			before, began := m.stats.Load(), time.Now()
			request()
			for _, path := range []string{"/a", "/a/b", "/a/b/c"} {
				if got, _ := m.walk(path); got.Found.GetEntry().GetChanged() != version || !got.Asked.Equal(began) {
					w.Errorf("after a request about %s, %s gave %v", name, path, got)
				}
			}
			if cost := m.stats.Load() - before; cost != 1 {
				w.Errorf("it took %d requests", cost)
			}
		}
	},
	"after a write and any other request, the way to the write costs nothing": func(w *world) {
		m := w.holder("/x")
		_, _ = m.walk("/a/b/c")
		w.committer().Do("put /a/b/c/file") // So the grants do not cover what was read.
		m.WorksIn("/a/b/c")
		committest.Pass(promptly)
		_, _ = m.walk("/x/none")
		before := m.stats.Load()
		if answer, _ := m.walk("/a/b/c"); !answer.Leased || m.stats.Load() != before {
			w.Errorf("it gave %v, in %d requests", answer, m.stats.Load()-before)
		}
	},
	"a place covers what was read before its grant, unless a directory on its way has changed since": func(w *world) {
		m := w.holder("/x")
		for change, covered := range map[string]bool{
			"put /a/b/c/file; mv /a/b/c/file /a/b/c/moved; mkdir /y; rm /y": true,
			"mv /a /old; mkdir /a/b/c -p":                                   false,
		} {
			w.committer().Do("mv /a /z; mv /z /a") // The mount holds nothing there.
			_, _ = m.walk("/a/b/c")
			w.committer().Do("%s", change)
			m.WorksIn("/a/b/c")
			committest.Pass(promptly)
			if answer, _ := m.Lookup(w.Context(), w.root, "a"); answer.Leased != covered {
				w.Errorf("after %s the mount found %v", change, answer)
			}
		}
	},
	"after a recall above it, the way to a mount's last write costs few requests": func(w *world) {
		way := strings.Repeat("/d", 10)
		w.committer().Do("mkdir /a%s -p", way)
		m := w.holder("/a" + way)
		m.WorksIn("/a" + way)
		for _, c := range []struct{ change, top string }{{"rm /a", "/a"}, {"mv /a /z", "/z"}} { // The first is refused.
			committest.Pass(time.Second)
			w.send(committest.Write("%s", c.change))
			before := m.stats.Load()
			if answer, _ := m.walk(c.top + way); !answer.Leased || m.stats.Load() > before+4 {
				w.Errorf("after %s it gave %v, in %d requests", c.change, answer, m.stats.Load()-before)
			}
		}
	},
	"a directory that rides along is named by the parent that it has then": func(w *world) {
		m := w.holder("/x")
		old, _ := m.walk("/a")
		_, _ = m.walk("/a/b")
		w.committer().Do("mv /a /old; mkdir /a; mv /old/b /a/b")
		m.WorksIn("/a/b")
		committest.Pass(promptly)
		_, _ = m.walk("/x/none")
		if answer, _ := m.Lookup(w.Context(), refTo(old), "b"); answer.Found.GetError() == nil {
			w.Errorf("in the directory that it has left, the mount found %v", answer)
		}
		if answer, _ := m.walk("/a/b"); !answer.Leased {
			w.Errorf("in its new one, the mount found %v", answer)
		}
	},
	"directories that are looked up twice share one more poll a second": func(w *world) {
		const count = 50
		for i := range count {
			w.committer().Do("mkdir /x/%d", i)
		}
		m := w.holder("/x")
		before := m.polls.Load()
		for i := range 2 * count {
			_, _ = m.walk(fmt.Sprint("/x/", i/2))
			time.Sleep(100 * time.Millisecond)
		}
		polls := m.polls.Load() - before
		if first, _ := m.walk("/x/0"); !first.Leased || polls > 25 {
			w.Errorf("ten seconds took %d polls, and the first is %v", polls, first)
		}
	},
	"in a subtree a lookup brings the directories beneath it": func(w *world) {
		w.committer().Do("mkdir /a/new/b/c -p")
		m := w.reader("/a/none")
		before := m.stats.Load()
		if answer, _ := m.walk("/a/new/b/c"); !answer.Still || m.stats.Load() != before+1 {
			w.Errorf("it gave %v, in %d requests", answer, m.stats.Load()-before)
		}
		w.expectWait(0, promptly, op("rm /a/new/b/c"))
		if answer, _ := m.walk("/a/new/b/c"); answer.Found.GetError() == nil {
			w.Errorf("after the removal the mount found %v", answer)
		}
	},
	"without leases every lookup asks a server": func(w *world) {
		m := w.mount(lease.Options{NoLeases: true})
		for range 10 {
			_, _ = m.walk("/a/b")
			committest.Pass(time.Second)
		}
		if got := m.stats.Load(); got != 20 {
			w.Errorf("20 lookups made %d requests", got)
		}
	},
	"a dead mount delays only the writes that break its places, and once": func(w *world) {
		w.holder("/a/b/c").cut.Store(true)
		w.expectWait(0, promptly, op("mv /x /y"), op("mkdir /a/b/d"), op("mv /a/b/d /a/b/cc"))
		w.expectWait(3*time.Second, longest, op("mv /a/b /b"))
		w.expectWait(0, promptly, op("mv /a /z"))
	},
	"a mount that has closed delays nobody": func(w *world) {
		w.holder("/a/b").Close()
		w.expectWait(0, promptly, op("mv /a /z"))
		w.failOver()
		w.expectWait(0, promptly, op("mv /z /a"))
	},
	"a mount that polls and never obeys delays a writer as a dead one does": func(w *world) {
		m := w.holder("/a")
		m.cut.Store(true)
		go func() {
			for range 100 {
				w.committer().SendRequest(&commit.Request{Poll: &api.Poll{Client: m.client}}).Outcome()
				time.Sleep(100 * time.Millisecond)
			}
		}()
		w.expectWait(3*time.Second, longest, chmod("/a", 0o700))
	},
	"a mount's own write needs no recall": func(w *world) {
		m := w.holder("/a/b/c")
		dir, _ := m.walk("/a/b")
		err := m.change("mv /a/b /b", refTo(dir))
		after, _ := m.walk("/a/b")
		recalls := w.committer().Committer.Recalls.Load()
		if err != nil || recalls != 0 || after.Found.GetError() == nil {
			w.Errorf("it gave %v after %d recalls, and left %v", err, recalls, after)
		}
	},
	"mounts that keep asking for a place do not starve a move": func(w *world) {
		for i := range 20 {
			m := w.holder("/a/b")
			m.delay.Store(int64(i+1) * int64(time.Millisecond))
			go func() {
				for start := time.Now(); time.Since(start) < 10*time.Second; time.Sleep(5 * time.Millisecond) {
					_, _ = m.walk("/a/b")
				}
			}()
		}
		w.expectWait(0, promptly, op("mv /a /z"))
	},
	"a place does not cover what an unpublished move has made stale": func(w *world) {
		m := w.holder("/x")
		stop := w.committer().StopAt(commit.BeforeSwing)
		move := w.committer().Send(committest.Write("mv /a /z"))
		stop.Await()
		for range 5 {
			_, _ = m.walk("/a")
			committest.Pass(50 * time.Millisecond)
		}
		stop.Release()
		move.Outcome()
		if answer, _ := m.walk("/a"); answer.Found.GetError() == nil {
			w.Errorf("after the move the mount found %v", answer)
		}
	},
	"a new committer waits only until the listed mounts have checked in": func(w *world) {
		m := w.holder("/a")
		w.failOver()
		w.expectWait(0, promptly, op("mv /a /z"))
		if answer, _ := m.walk("/a"); answer.Found.GetError() == nil {
			w.Errorf("after the move the mount found %v", answer)
		}
	},
	"a new committer holds only changes of directories for a silent mount": func(w *world) {
		w.holder("/a").cut.Store(true)
		w.failOver()
		w.expectWait(0, promptly, op("mv /f /g"), op("put /h -replace"), op("mkdir /a/new"))
		w.expectWait(3*time.Second, longest, op("mv /a /z"))
		w.failOver()
		w.expectWait(0, promptly, op("mv /z /a"))
	},
	"a failover costs a mount no request, and few polls": func(w *world) {
		m := w.reader("/a/b/none")
		w.committer().Do("mkdir /x/busy")
		m.warm("/x/busy")
		stats, polls := m.stats.Load(), m.polls.Load()
		for range 2 {
			w.failOver()
			for range 50 {
				w.committer().Send(committest.Write("put /x/busy/file -replace"))
				_, _ = m.walk("/x/busy")
				_, _ = m.walk("/a/b/none")
				time.Sleep(10 * time.Millisecond)
			}
		}
		committest.Pass(longest)
		_, _ = m.walk("/a/b/none")
		if stats, polls = m.stats.Load()-stats, m.polls.Load()-polls; stats != 0 || polls > 12 {
			w.Errorf("two cost %d requests and %d polls", stats, polls)
		}
		w.expectWait(0, promptly, op("put /a/b/none"), op("mv /x/busy /moved"))
		m.expectFresh("/a/b/none", "/x/busy")
	},
	"a mount keeps no place for which a write waits at the new committer": func(w *world) {
		for change, path := range map[string]string{"put /a/b/none": "/a/b/none", "mv /x /y": "/x/none"} {
			m := w.reader(path)
			m.warm("/a")
			m.cut.Store(true)
			w.failOver()
			time.AfterFunc(time.Second, func() { m.cut.Store(false) })
			w.expectWait(time.Second, time.Second+promptly, op(change))
			m.expectFresh(path, "/x")
		}
	},
	"a mount that has missed an epoch with commits keeps nothing": func(w *world) {
		m := w.holder("/a")
		m.cut.Store(true)
		w.failOver()
		w.expectWait(0, promptly, op("put /g"))
		w.failOver()
		m.cut.Store(false)
		committest.Pass(promptly)
		if answer, _ := m.walk("/a"); answer.Leased {
			w.Errorf("it found %v", answer)
		}
	},
	"a mount keeps nothing under a new lease, though a failover hides that it is new": func(w *world) {
		m := w.holder("/a")
		m.cut.Store(true)
		w.expectWait(3*time.Second, longest, op("mv /a /z"))
		w.committer().SendRequest(&commit.Request{Poll: &api.Poll{Client: m.client}}).Outcome() // It is lost.
		w.failOver()
		m.cut.Store(false)
		committest.Pass(promptly)
		m.expectFresh("/a")
	},
	"a mount keeps more places and subtrees than one poll has room for": func(w *world) {
		var ops []*api.Op
		var paths []string
		for i := range api.MaxPlaces + 1 {
			ops = append(ops, op(fmt.Sprintf("mkdir /x/%d", i)))
			paths = append(paths, fmt.Sprint("/x/", i))
		}
		w.committer().DoOps(ops...)
		committest.Pass(15 * time.Second)
		w.committer().Do("put /x/file")
		m := w.holder("/x")
		for _, path := range paths[:api.MaxSubtrees+1] {
			m.settle(path + "/none")
			paths = append(paths, path+"/none")
		}
		walk := func() int64 {
			before := m.stats.Load()
			for _, path := range paths {
				_, _ = m.walk(path)
			}
			return m.stats.Load() - before
		}
		w.committer().Do("put /x/file -replace")
		for range 4 {
			walk()
		}
		w.failOver()
		committest.Pass(promptly)
		if cost := walk(); cost != 0 {
			w.Errorf("they took %d requests", cost)
		}
	},
	"a new committer grants at once a subtree that was quiet before it": func(w *world) {
		committest.Pass(time.Minute)
		w.failOver()
		if !w.mount(lease.Options{}).settle("/a/none") {
			w.Error("it was not granted")
		}
	},
	"a new committer waits for the names that a kernel keeps, and the mount keeps its places": func(w *world) {
		expired := make(chan struct{})
		m := w.mount(lease.Options{Lingering: func(top string) <-chan struct{} {
			if w.leader.Load() == 1 && api.Within("/x", top) { // That place has been given up.
				return expired
			}
			return nil
		}})
		m.warm("/a")
		w.failOver()
		time.AfterFunc(time.Second, func() { close(expired) })
		w.expectWait(time.Second, time.Second+promptly, op("mv /x /y"))
		if answer, _ := m.walk("/a"); !answer.Leased {
			w.Errorf("it found %v", answer)
		}
	},
	"a late mount is asked and keeps its lease while commits stall, but not beyond the term that its row notes": func(w *world) {
		m := w.holder("/a")
		m.cut.Store(true)
		w.failOver()
		committest.Pass(600 * time.Millisecond)
		stop := w.committer().StopAt(commit.BeforeSwing)
		m.cut.Store(false)
		start := time.Now()
		question := &commit.ClientQuestion{Client: m.client, Question: &api.Question{All: true}}
		w.committer().SendRequest(&commit.Request{Questions: []*commit.ClientQuestion{question}}).Outcome()
		if took := time.Since(start); took > promptly {
			w.Errorf("a question took %v", took)
		}
		committest.Pass(leases.Term)
		during, _ := m.walk("/a")
		stop.Release()
		committest.Pass(promptly)
		if after, _ := m.walk("/a"); during.Leased || !after.Leased {
			w.Errorf("it found %v, and then %v", during, after)
		}
	},
	"a mount that comes late to one committer has its whole term under the next": func(w *world) {
		m := w.holder("/a")
		m.cut.Store(true)
		w.failOver()
		committest.Pass(3 * time.Second)
		m.cut.Store(false)
		committest.Pass(1500 * time.Millisecond)
		if answer, _ := m.walk("/a"); !answer.Leased {
			w.Errorf("it found %v", answer)
		}
		m.cut.Store(true)
		w.failOver()
		w.expectWait(3*time.Second, longest, op("mv /a /z"))
		m.expectFresh("/a")
	},
	"a replaced committer renews nothing": func(w *world) {
		m := w.holder("/a")
		m.server.Store(w.nodes[0])
		committest.Checkpoint() // It will have nothing to swing.
		w.cluster.Register.Deafen(nodeNames[0])
		w.cluster.Register.Lead(nodeNames[:]...)
		w.leader.Store(1)
		w.expectWait(3*time.Second, longest, op("mv /a /z"))
		if answer, _ := m.walk("/a"); answer.Leased {
			w.Errorf("after the move the mount found %v", answer)
		}
	},
	"a mount whose clock has stood still changes nothing by a stale lookup": func(w *world) {
		m := w.holder("/a")
		m.stopped.Store(new(time.Now()))
		m.cut.Store(true)
		w.expectWait(3*time.Second, longest, op("mv /a /z"))
		if err := m.change("put /z/file"); !errors.Is(err, api.Code_LAPSED) {
			w.Errorf("its write gave %v", err)
		}
		if answer, _ := m.walk("/a"); answer.Found.GetError() == nil {
			w.Errorf("after the refusal the mount found %v", answer)
		}
	},
	"nor does it if a poll has told it between the lookup and the write": func(w *world) {
		m := w.holder("/a")
		m.stopped.Store(new(time.Now()))
		m.cut.Store(true)
		w.expectWait(3*time.Second, longest, op("mv /a /z"))
		m.cut.Store(false)
		committest.Pass(promptly)
		first, again := m.change("put /z/file"), m.change("put /z/file")
		if !errors.Is(first, api.Code_LAPSED) || again != nil {
			w.Errorf("its write gave %v, and then %v", first, again)
		}
	},
	"a write whose lease lapses on its way is made all the same": func(w *world) {
		m := w.holder("/a")
		m.cut.Store(true)
		m.delay.Store(int64(2 * leases.Term))
		if err := m.change("put /a/file"); err != nil {
			w.Error(err)
		}
	},
	"a quiet subtree answers for its files and for absent names": func(w *world) {
		w.committer().Do("put /a/b/file")
		m := w.reader("/a/b/file")
		m.settle("/a/b/none")
		w.committer().Do("put /x/elsewhere")
		committest.Pass(time.Minute)
		before := m.stats.Load()
		file, _ := m.walk("/a/b/file")
		none, _ := m.walk("/a/b/none")
		if file.Found.GetEntry() == nil || none.Found.GetError() == nil || m.stats.Load() != before {
			w.Errorf("it gave %v and %v, in %d requests", file, none, m.stats.Load()-before)
		}
		w.expectWait(0, promptly, op("put /a/b/none"))
		if none, _ = m.walk("/a/b/none"); none.Found.GetEntry() == nil {
			w.Errorf("after the put the mount found %v", none)
		}
	},
	"a subtree is not granted while it changes, nor soon after a recall": func(w *world) {
		m := w.reader("/a/none")
		w.send(committest.Write("mkdir /a/b")) // It is refused.
		committest.Pass(30 * time.Second)
		if m.settle("/a/none") {
			w.Error("it was granted soon after its recall")
		}
		committest.Pass(time.Minute)
		w.committer().Do("put /a/b/c/file")
		if m.settle("/a/none") {
			w.Error("it was granted just after a change")
		}
		committest.Pass(time.Minute)
		if !m.settle("/a/none") {
			w.Error("it was never granted again")
		}
	},
	"a dead mount's subtree delays only the writes in it": func(w *world) {
		w.reader("/a/none").cut.Store(true)
		w.expectWait(0, promptly, op("put /x/file"), op("cp /a /copy"))
		w.expectWait(3*time.Second, longest, op("put /a/b/file"))
	},
	"a new committer holds only writes in quiet directories for a silent mount's subtree": func(w *world) {
		m := w.reader("/a/none")
		w.committer().Do("put /x/first")
		m.cut.Store(true)
		w.failOver()
		w.expectWait(0, promptly, op("put /x/second"), op("mkdir /x/y/z -p"))
		w.expectWait(3*time.Second, longest, op("mkdir /a/none/deeper -p"))
	},
	"those are the directories that were quiet for that mount, and not for others": func(w *world) {
		dead := w.reader("/a/none")
		w.committer().Do("put /x/first")
		w.reader("/x/none")
		dead.cut.Store(true)
		w.failOver()
		committest.Pass(promptly)
		w.expectWait(0, promptly, op("put /x/second"))
		w.expectWait(3*time.Second, longest, op("put /a/none"))
	},
	"that holds for writes that are applied side by side": func(w *world) {
		m := w.reader("/a/none")
		w.committer().Do("put /x/first")
		m.cut.Store(true)
		w.failOver()
		w.expectWait(0, promptly, op("put /x/second"))
		var all sync.WaitGroup
		for i := range 500 {
			all.Go(func() { w.expectWait(0, promptly, op(fmt.Sprint("put /x/", i))) })
			all.Go(func() { w.expectWait(3*time.Second, longest, op(fmt.Sprint("put /a/b/c/", i))) })
		}
		all.Wait()
	},
	"a mount's own write in a subtree needs no recall": func(w *world) {
		m := w.reader("/a/none")
		err := m.change("put /a/none", m.Around(&api.Ref{Path: "/a"})...)
		after, _ := m.walk("/a/none")
		recalls := w.committer().Committer.Recalls.Load()
		if err != nil || recalls != 0 || after.Found.GetEntry() == nil {
			w.Errorf("it gave %v after %d recalls, and left %v", err, recalls, after)
		}
	},
	"a move waits for the names that a kernel keeps, with few polls": func(w *world) {
		expired := make(chan struct{})
		m := w.mount(lease.Options{Lingering: func(top string) <-chan struct{} {
			if top == "/a" {
				return expired
			}
			return nil
		}})
		m.warm("/a")
		before := m.polls.Load()
		time.AfterFunc(time.Second, func() { close(expired) })
		w.expectWait(time.Second, time.Second+promptly, op("mv /a /z"))
		if polls := m.polls.Load() - before; polls > 10 {
			w.Errorf("the wait took %d polls", polls)
		}
	},
	"a mount with many places gives up those that it does not use": func(w *world) {
		const count = 1000
		var ops []*api.Op
		for i := range count {
			ops = append(ops, op(fmt.Sprintf("mkdir /x/%d", i)))
		}
		w.committer().DoOps(ops...)
		m := w.holder("/x")
		for i := range 2 * count {
			_, _ = m.walk(fmt.Sprintf("/x/%d", i/2))
		}
		committest.Pass(time.Minute)
		for i := range count {
			w.committer().Do("rm /x/%d", i)
		}
		if recalls := w.committer().Committer.Recalls.Load(); recalls == 0 || recalls > count/3 {
			w.Errorf("%d places were still held", recalls)
		}
	},
	"a mount with too many places starts afresh": func(w *world) {
		dir := strings.Repeat("/"+strings.Repeat("d", 240), 4)
		const count = 3000
		var ops []*api.Op
		for i := range count {
			ops = append(ops, op(fmt.Sprintf("mkdir %s/%d -p", dir, i)))
		}
		w.committer().DoOps(ops...)
		m := w.holder("/a")
		for i := range 2 * count { // A place is wanted at its second lookup.
			_, _ = m.walk(fmt.Sprintf("%s/%d", dir, i/2))
		}
		if answer, _ := m.walk("/a"); answer.Leased {
			w.Error("it still holds its first place")
		}
		m.warm("/a")
	},
}

func TestPlaces(t *testing.T) {
	for name, story := range stories {
		t.Run(name, func(t *testing.T) { simulate(t, fakestore.Calm(), story) })
	}
}

// lockOf returns a write that locks /f under a claim lease or, with no ranges, unlocks it.
func lockOf(id *api.Lease, ranges ...*api.LockRange) *api.Write {
	lock := &api.Lock{Claim: 1, Path: "/f", Flock: true, Ranges: ranges}
	write := committest.WriteOf(&api.Op{Op: &api.Op_Lock{Lock: lock}})
	write.Fence = &api.Fence{Lease: id}
	return write
}

func (m *mount) claimLease() *api.Lease {
	take := &api.TakeClaimLease{Nonce: 1, Seconds: 60, Polls: true}
	write := committest.WriteOf(&api.Op{Op: &api.Op_TakeClaimLease{TakeClaimLease: take}})
	write.Client = m.client
	return &api.Lease{Version: m.world.send(write).GetVersion(), Nonce: 1}
}

func TestHoldersAreAskedOnceAndSideBySide(t *testing.T) {
	const holders = 5
	for name, c := range map[string]struct {
		think       time.Duration
		closed, cut bool
		want        api.Code
		within      time.Duration
	}{
		"closed":     {think: time.Second, closed: true, want: api.Code_OK, within: time.Second + promptly},
		"slow":       {think: 7 * time.Second, closed: true, want: api.Code_OK, within: 7*time.Second + promptly},
		"still open": {want: api.Code_BUSY, within: promptly},
		"silent":     {cut: true, want: api.Code_BUSY, within: longest},
		"stuck":      {think: 30 * time.Second, want: api.Code_BUSY, within: 10*time.Second + promptly},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, fakestore.Calm(), func(w *world) {
				var asked atomic.Int64
				for range holders {
					var id atomic.Pointer[api.Lease]
					m := w.mount(lease.Options{Asked: func(context.Context, *api.Question) {
						asked.Add(1)
						time.Sleep(c.think)
						if c.closed {
							w.send(lockOf(id.Load()))
						}
					}})
					m.warm("/a")
					id.Store(m.claimLease())
					w.send(lockOf(id.Load(), &api.LockRange{Last: api.LastByte}))
					m.cut.Store(c.cut)
				}
				wanted := lockOf(w.holder("/a").claimLease(), &api.LockRange{Last: api.LastByte, Exclusive: true})
				start := time.Now()
				got := w.send(wanted).GetError().GetCode()
				if took := time.Since(start); got != c.want || took > c.within || !c.cut && asked.Load() != holders {
					w.Errorf("the lock gave %v after %v and %d questions", got, took, asked.Load())
				}
			})
		})
	}
}

// In each story the holder's program has closed its file, and the mount needs a commit to say so.
func TestOnlyTimeInWhichAHolderCouldAnswerCountsAgainstIt(t *testing.T) {
	stall := func(length time.Duration) func(*world, *mount) {
		return func(w *world, _ *mount) {
			stop := w.committer().StopAt(commit.BeforeSwing)
			time.AfterFunc(length, stop.Release)
		}
	}
	for name, c := range map[string]struct {
		fault func(*world, *mount)
		want  api.Code
	}{
		"commits stall":          {fault: stall(15 * time.Second)},
		"commits stall for long": {fault: stall(25 * time.Second), want: api.Code_UNAVAILABLE},
		"its read lease has lapsed, and it has closed the file by a write": {fault: func(w *world, m *mount) {
			held := m.claimLease()
			m.cut.Store(true)
			committest.Pass(longest)
			w.send(lockOf(held))
			time.AfterFunc(time.Second, func() { m.cut.Store(false) })
		}},
		"its read lease has lapsed, and it has taken a claim lease": {fault: func(_ *world, m *mount) {
			m.cut.Store(true)
			committest.Pass(longest)
			m.claimLease()
			time.AfterFunc(time.Second, func() { m.cut.Store(false) })
		}},
		"it is slow to find a new committer": {fault: func(w *world, m *mount) {
			m.cut.Store(true)
			w.failOver()
			committest.Pass(promptly)
			time.AfterFunc(longest, func() { m.cut.Store(false) })
		}},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, fakestore.Calm(), func(w *world) {
				var finished atomic.Bool
				m := w.mount(lease.Options{Asked: func(context.Context, *api.Question) {
					w.send(committest.Write("put /finished -replace"))
					finished.Store(true)
				}})
				m.warm("/a")
				c.fault(w, m)
				question := &commit.ClientQuestion{Client: m.client, Question: &api.Question{All: true}}
				request := &commit.Request{Questions: []*commit.ClientQuestion{question}}
				got := w.committer().SendRequest(request).Outcome().GetError().GetCode()
				if got != c.want || (got == api.Code_OK && !finished.Load()) {
					w.Errorf("the question gave %v, and the file was finished: %v", got, finished.Load())
				}
				committest.Pass(10 * time.Second)
			})
		})
	}
}

func TestASilentMountIsWaitedForOnce(t *testing.T) {
	for _, c := range []struct{ silent, least, most time.Duration }{
		{silent: 0, least: 3 * time.Second, most: leases.Term + promptly},
		{silent: 2 * time.Second, least: time.Second, most: 2*time.Second + promptly},
		{silent: longest, most: promptly},
	} {
		simulate(t, fakestore.Calm(), func(w *world) {
			m := w.holder("/a")
			m.cut.Store(true)
			committest.Pass(c.silent)
			question := &commit.ClientQuestion{Client: m.client, Question: &api.Question{All: true}}
			for range 2 {
				start := time.Now()
				err := w.committer().SendRequest(&commit.Request{Questions: []*commit.ClientQuestion{question}}).Outcome().GetError()
				if took := time.Since(start); err != nil || took < c.least || took > c.most {
					w.Errorf("after %v of silence, a question took %v and gave %v", c.silent, took, err)
				}
				c.least, c.most = 0, promptly
			}
		})
	}
}

func TestADeadMountLosesItsReadLeaseThroughRepeatedFailovers(t *testing.T) {
	for _, apart := range []time.Duration{3 * time.Second, 400 * time.Millisecond} {
		simulate(t, fakestore.Calm(), func(w *world) {
			w.holder("/a").cut.Store(true)
			var moved atomic.Bool
			w.failOver()
			committest.Pass(promptly)
			go func() { moved.Store(w.send(committest.WriteOf(op("mv /x /y"))).GetError() == nil) }()
			for range 9 * time.Second / apart {
				w.failOver()
				committest.Pass(apart)
			}
			if !moved.Load() {
				t.Errorf("with failovers %v apart, a mount that has been dead for 9 s still holds up a move", apart)
			}
		})
	}
}

func TestAMoveUnderThousandsOfHolders(t *testing.T) {
	simulate(t, fakestore.Hostile(), func(w *world) {
		for range 4000 {
			w.mount(lease.Options{})
		}
		measure := func(what string, most time.Duration, fault func()) {
			w.eachMount(func(m *mount) { m.warm("/a") })
			fault()
			start := time.Now()
			w.expectWait(0, most, op("mv /a /z"))
			w.Logf("%s: %v", what, time.Since(start))
			w.expectWait(0, longest, op("mv /z /a"))
		}
		measure("all alive", 2*time.Second, func() {})
		everybody := &commit.Request{}
		for _, m := range w.mounts {
			question := &commit.ClientQuestion{Client: m.client, Question: &api.Question{All: true}}
			everybody.Questions = append(everybody.Questions, question)
		}
		start := time.Now()
		if err := w.committer().SendRequest(everybody).Outcome().GetError(); err != nil || time.Since(start) > promptly {
			w.Errorf("a question to all gave %v after %v", err, time.Since(start))
		}
		w.Logf("a question to all: %v", time.Since(start))
		measure("after a failover", 3*time.Second, w.failOver)
		measure("one dead", longest+time.Second, func() { w.mounts[0].cut.Store(true) })
	})
}

// The release of a lock may wait for a write that waits for an answer about writers.
func TestAQuestionAboutWritersIsNotJoinedToOneAboutLocks(t *testing.T) {
	simulate(t, fakestore.Calm(), func(w *world) {
		released := make(chan struct{})
		m := w.mount(lease.Options{Asked: func(_ context.Context, q *api.Question) {
			if len(q.GetClaims()) > 0 {
				<-released
			}
		}})
		m.warm("/a")
		m.delay.Store(int64(200 * time.Millisecond))
		ask := func(q *api.Question) (answered chan struct{}) {
			answered = make(chan struct{})
			req := &commit.Request{Questions: []*commit.ClientQuestion{{Client: m.client, Question: q}}}
			w.committer().Committer.Submit(req, func(*api.Outcome) { close(answered) })
			return answered
		}
		ask(&api.Question{All: true}) // This ends the poll, so the next two wait for one notice.
		time.Sleep(50 * time.Millisecond)
		ofLocks, ofWriters := ask(&api.Question{Claims: []uint64{1}}), ask(&api.Question{All: true})
		select {
		case <-ofWriters:
		case <-ofLocks:
			w.Error("the question about a lock has ended without an answer")
		case <-time.After(5 * time.Second):
			w.Error("the question about writers waits for a lock")
		}
		close(released)
	})
}

// A mount's finish waits for its saves, so a save that waited for another mount's finish could close a circle.
func TestOnlyAWritersEmptyingHasTheOtherWritersAsked(t *testing.T) {
	for name, ofMount := range map[string]bool{"a Writer": false, "a mount": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, fakestore.Calm(), func(w *world) {
				var asked atomic.Bool
				m := w.mount(lease.Options{Asked: func(context.Context, *api.Question) { asked.Store(true) }})
				m.warm("/a")
				send := func(save *api.Save, edits ...*api.Edit) {
					patch := &api.Patch{Path: "/f", Save: save, Edits: edits}
					if refusal := w.send(committest.WriteOf(&api.Op{Op: &api.Op_Patch{Patch: patch}})).GetError(); refusal != nil {
						w.Fatal(refusal)
					}
				}
				send(&api.Save{Writer: 1, Number: 1, Lease: m.claimLease()})
				emptying := &api.Save{Writer: 2, Number: 1, Stage: api.Save_FINISHED}
				if ofMount {
					emptying.Settle, emptying.Sent = true, new(api.Sent)
				}
				send(emptying, &api.Edit{Content: &api.Edit_Size{}})
				if asked.Load() == ofMount {
					w.Errorf("the other writer was asked: %v", asked.Load())
				}
			})
		})
	}
}
