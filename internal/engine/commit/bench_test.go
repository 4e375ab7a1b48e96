//go:build unix

package commit_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"sync"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
)

// BenchmarkCommit takes commits of 2,000 writes from their encoded requests to their encoded answers, and through
// one follower. The CPU is that of the whole process. Compare runs of one length, such as -benchtime 200x.
func BenchmarkCommit(b *testing.B) {
	b.Run("put", func(b *testing.B) { benchmarkCommit(b, (*benchWorker).put) })
	b.Run("mount", func(b *testing.B) { benchmarkCommit(b, (*benchWorker).save) })
	b.Run("bigdir", func(b *testing.B) { benchmarkCommit(b, (*benchWorker).putInBig) })
}

// benchWorker is a client that waits for each answer.
type benchWorker struct {
	dir     string
	dirRef  *api.Ref
	lease   *api.Lease
	reads   *api.ReadLease
	step    uint64
	name    uint64
	request []byte
	answer  []byte
}

var benchData = make([]byte, 100)

func (w *benchWorker) put(req *commit.Request) {
	put := &api.Put{Path: fmt.Sprintf("%s/part-%05d", w.dir, w.step), Content: &api.Put_Data{Data: benchData}}
	req.Write.Ops = []*api.Op{{Op: &api.Op_Put{Put: put}}}
}

func (w *benchWorker) putInBig(req *commit.Request) {
	w.put(req)
	req.Write.Ops[0].GetPut().Path = fmt.Sprintf("/big/%016x", rand.Uint64())
}

// save creates a file, saves its bytes and finishes it, by turns, as a mount does.
func (w *benchWorker) save(req *commit.Request) {
	last := new(api.Outcome)
	_ = proto.Unmarshal(w.answer, last)
	ref := &api.Ref{Id: last.GetEntry().GetId(), Path: last.GetPath(), Version: last.GetVersion()}
	if w.dirRef == nil {
		w.dirRef = ref
	}
	save := &api.Save{Writer: w.name, Number: w.step, Lease: w.lease}
	patch := &api.Patch{Path: "/", Save: save, Base: last.GetVersion(), BaseContent: last.GetPatched().GetBaseContent()}
	switch {
	case !last.GetEntry().GetUnfinished():
		ref, patch.Path, patch.Create = w.dirRef, fmt.Sprintf("/part-%05d", w.step), true
		owner := &api.Defaults{Uid: new(uint32(1000)), Gid: new(uint32(1000))}
		patch.Metadata = &api.Metadata{Mode: new(uint32(0o644)), Defaults: owner}
		req.Write.ReadLease = w.reads
	case last.GetEntry().GetSize() == 0:
		patch.Edits = []*api.Edit{{Content: &api.Edit_Data{Data: benchData}}}
		save.Settle, save.Born = true, last.GetEntry().GetBorn()
		save.Start = &api.FileAt{Path: last.GetPath(), Version: last.GetVersion()}
	default:
		save.Settle, save.Born, save.Stage, save.Lease = true, last.GetEntry().GetBorn(), api.Save_FINISHED, nil
	}
	req.Write.Ops = []*api.Op{{Base: ref, Op: &api.Op_Patch{Patch: patch}}}
	req.Write.Describe, req.Write.Fence = true, &api.Fence{Lease: w.lease}
	req.Rights = &api.Token{Name: req.GetWho(), Grants: []*api.Grant{{Path: "/", Admin: true}}}
}

// takeLeases returns a claim lease for each mount. Its nonce is also the id of that mount's read lease.
func takeLeases(n *committest.Node, mounts int) (leases []*api.Lease) {
	var outcomes []func() *api.Outcome
	var rows []catalog.Change
	for range mounts {
		take := &api.TakeClaimLease{Nonce: rand.Uint64(), Seconds: 60, Machine: "machine", Polls: true}
		write := committest.WriteOf(&api.Op{Op: &api.Op_TakeClaimLease{TakeClaimLease: take}})
		outcomes = append(outcomes, n.SendRequest(&commit.Request{Who: "lab", Write: write}).Outcome)
		leases = append(leases, &api.Lease{Nonce: take.Nonce})
		rows = append(rows, catalog.ReadLeases.Set(catalog.Ascending(take.Nonce), &catalog.ReadLease{Client: write.Client}))
	}
	for i, outcome := range outcomes {
		leases[i].Version = outcome().GetVersion()
	}
	n.SendRequest(&commit.Request{Write: committest.WriteOf(), Amendment: &commit.Amendment{Change: commit.RowsOf(rows...)}}).Outcome()
	return leases
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano())
}

func benchmarkCommit(b *testing.B, next func(*benchWorker, *commit.Request)) {
	const batch, workers, mounts = 2000, 20_000, 4000
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	cluster := committest.New(b, fakestore.NewInProcess(fakestore.Calm(), 1))
	var gate sync.Mutex // The loop reads the clock before it takes a batch, so this holds it back.
	now := func() time.Time {
		gate.Lock()
		defer gate.Unlock()
		return time.Now()
	}
	n := cluster.Lead("a", commit.Options{Cadence: time.Microsecond, CheckpointEvery: time.Hour, Now: now})
	follower := cluster.Start("b", commit.Options{})
	for !n.Committer.Accepting() {
		time.Sleep(time.Millisecond)
	}
	n.Do("mkdir /big")
	leases := takeLeases(n, mounts)
	all := make([]benchWorker, workers)
	for i := range all {
		const dir = "/lab/projects/project-%02d/runs/2026/run-%d/work/stage-%d/%02x/task-%08x/out"
		all[i].dir = fmt.Sprintf(dir, rand.N(1+rand.N(40)), rand.N(3), rand.N(4), rand.N(256), rand.Uint32())
		all[i].lease, all[i].name = leases[i%mounts], rand.Uint64()|1
		all[i].reads = &api.ReadLease{Lease: all[i].lease.GetNonce()}
	}

	var cpu time.Duration
	first := 0
	round := func(next func(*benchWorker, *commit.Request)) {
		some := all[first : first+batch]
		first = (first + batch) % workers
		for i := range some {
			w := &some[i]
			w.step++
			client := binary.BigEndian.AppendUint64(make([]byte, 8), w.name)
			req := &commit.Request{Who: "lab"}
			req.Write = &api.Write{Client: client, Sequence: w.step, Awaited: w.step, Since: 1}
			req.Write.Origin = api.NewOrigin("user", "machine")
			next(w, req)
			w.request, _ = proto.Marshal(req)
		}
		cpu -= cpuTime()
		var answered sync.WaitGroup
		gate.Lock()
		for i := range some {
			req := new(commit.Request)
			if api.Decode(some[i].request, req) != nil || commit.Check(req.GetWrite()) != nil {
				b.Errorf("{%v} is invalid", req)
			}
			answered.Add(1)
			n.Committer.Submit(req, func(o *api.Outcome) {
				if o.GetError() != nil {
					b.Error(o.GetError())
				}
				some[i].answer, _ = proto.MarshalOptions{}.MarshalAppend(some[i].answer[:0], o)
				answered.Done()
			})
		}
		gate.Unlock()
		answered.Wait()
		follower.Latest()
		cpu += cpuTime()
	}
	for range workers / batch {
		round(func(w *benchWorker, req *commit.Request) {
			req.Write.Describe = true
			req.Write.Ops = []*api.Op{{Op: &api.Op_Mkdir{Mkdir: &api.Mkdir{Path: w.dir, Parents: true}}}}
		})
	}
	cpu = 0
	loop, replay := n.Committer.LoopMicros.Load(), follower.Replica.Replayed().Micros.Load()
	b.ReportAllocs()
	for b.Loop() {
		round(next)
	}
	writes := float64(b.N * batch)
	b.ReportMetric(float64(cpu.Microseconds())/writes, "cpu-µs/write")
	b.ReportMetric(float64(n.Committer.LoopMicros.Load()-loop)/writes, "loop-µs/write")
	b.ReportMetric(float64(follower.Replica.Replayed().Micros.Load()-replay)/writes, "replay-µs/write")
}
