package commit_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/claims"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// Several writes share a commit, some are undone, leases run out, and the committer is replaced.
func TestAFileCountsItsWritersUnderFaults(t *testing.T) {
	for seed := range uint64(10) {
		simulate(t, func(t *testing.T, c *Cluster) {
			w := &writersWorld{t: t, node: c.Lead("first", commit.Options{}), rng: rand.New(rand.NewPCG(seed, 0))}
			w.node.Do("put /f; put /g")
			w.files = map[string]modelFile{"/f": {}, "/g": {}}
			w.owners = map[int]*claimant{}
			for range 3 {
				w.clients = append(w.clients, newClaimant(t, w.node, "client", 60))
			}
			for round := 0; round < 80 && !t.Failed(); round++ {
				w.history = append(w.history, writersPast{w.node.Latest(), maps.Clone(w.files)})
				w.renew()
				switch w.rng.IntN(20) {
				case 0:
					w.silenceOne()
				case 1:
					w.node.Kill()
					w.node = c.Lead(fmt.Sprint(round), commit.Options{})
					for _, client := range w.clients {
						client.node = w.node
					}
				default:
					w.writeTogether()
				}
				w.check(fmt.Sprintf("seed %d, round %d", seed, round))
			}
			for _, client := range w.clients {
				client.end()
			}
			wantNoClaims(t, w.node)
		})
	}
}

type writersWorld struct {
	t       *testing.T
	node    *Node
	rng     *rand.Rand
	clients []*claimant
	step    int
	owners  map[int]*claimant // These have set the marks, by step.
	files   map[string]modelFile
	history []writersPast
}

type writersPast struct {
	state *commitlog.State
	files map[string]modelFile
}

// end takes some live writers off the files, and counts them as dead if they have not finished.
func (w *writersWorld) end(finished bool, which func(writer int) bool) {
	for path, file := range w.files {
		left := slices.DeleteFunc(slices.Clone(file.live), which)
		if !finished {
			file.dead += len(file.live) - len(left)
		}
		file.live = left
		w.files[path] = file
	}
}

func (w *writersWorld) renew() {
	for _, client := range w.clients {
		client.want(api.Code_OK)
	}
}

func (w *writersWorld) silenceOne() {
	silent := w.clients[0]
	w.clients = w.clients[1:]
	for range 2 {
		w.renew()
		Pass(35 * time.Second)
	}
	silent.want(api.Code_FENCED, optest.Parse("put /f -replace -force"))
	w.end(false, func(writer int) bool { return w.owners[writer] == silent })
	w.clients = append(w.clients, newClaimant(w.t, w.node, "client", 60))
}

// writeTogether sends a few writes to one batch. None is of one step, so those of a commit are applied in their order.
func (w *writersWorld) writeTogether() {
	type sent struct {
		*Call
		effect func()
	}
	hold := w.node.StopAt(commit.BeforeSwing)
	w.node.Send(Write("put /ahead -replace"))
	hold.Await()
	var applied []sent
	var refused []*Call
	for range 1 + w.rng.IntN(4) {
		req, effect := w.draw()
		if w.rng.IntN(8) == 0 {
			req.Write.Ops = append(req.Write.Ops, optest.Parse("rm /missing"))
			refused = append(refused, w.node.SendRequest(req))
			continue
		}
		req.Write.Ops = append(req.Write.Ops, optest.Ops("put /%d", w.step)...)
		applied = append(applied, sent{w.node.SendRequest(req), effect})
	}
	hold.Release()
	for _, call := range refused {
		wantCode(w.t, call, api.Code_NOT_FOUND)
	}
	slices.SortStableFunc(applied, func(a, b sent) int { return cmp.Compare(a.Outcome().GetVersion(), b.Outcome().GetVersion()) })
	for _, s := range applied {
		wantCode(w.t, s.Call, api.Code_OK)
		s.effect()
	}
}

// draw returns a random write, and what it does to the model.
func (w *writersWorld) draw() (*commit.Request, func()) {
	w.step++
	step, sender := w.step, w.clients[w.rng.IntN(len(w.clients))]
	path, other := "/f", "/g"
	if w.rng.IntN(3) == 0 {
		path, other = other, path
	}
	request := func(ops ...*api.Op) *commit.Request {
		write := WriteOf(ops...)
		write.Fence = sender.fence
		write.Since = w.node.Replica.Current().Number
		return &commit.Request{Write: write}
	}
	own := func() []int {
		return slices.DeleteFunc(slices.Clone(w.files[path].live), func(writer int) bool { return w.owners[writer] != sender })
	}
	switch choice, live := w.rng.IntN(20), w.files[path].live; {
	case choice < 8:
		m := &api.Mark{Claim: uint64(step), Path: path, Resume: w.rng.IntN(4) == 0, Again: w.rng.IntN(3) == 0}
		return request(mark(m)), func() {
			file := w.files[path]
			switch {
			case m.Resume:
				file.dead = 0
			case m.Again:
				file.dead = max(file.dead-1, 0)
			}
			file.live = append(slices.Clone(file.live), step)
			w.files[path] = file
			w.owners[step] = sender
		}
	case choice < 12 && len(live) > 0:
		writer, abandon := live[w.rng.IntN(len(live))], w.rng.IntN(4) == 0
		sender = w.owners[writer]
		return request(mark(&api.Mark{Claim: uint64(writer), Finish: true, Abandon: abandon})), func() {
			w.end(!abandon, func(other int) bool { return other == writer })
		}
	case choice == 12:
		return request(optest.Ops("mv %s /aside; mv %s %[1]s; mv /aside %[2]s", path, other)...), func() {
			a, b := w.files[path], w.files[other]
			w.files[path], w.files[other] = modelFile{step, b.live, b.dead}, modelFile{step, a.live, a.dead}
		}
	case choice == 13:
		return request(optest.Ops("put %s -replace -force", path)...), func() { w.files[path] = modelFile{step, own(), 0} }
	}
	from, then := path, w.history[max(0, len(w.history)-1-w.rng.IntN(3))]
	if w.rng.IntN(4) == 0 {
		from = other
	}
	found, err := w.node.Reader().Lookup(then.state.Root, from)
	if err != nil {
		w.t.Fatal(err)
	}
	op := optest.Parse(fmt.Sprintf("cp %s %s -replace -force", from, path))
	op.GetCopy().At = &api.At{Which: &api.At_Number{Number: then.state.Number}}
	req := request(op)
	req.Externals = []*commit.ExternalSubtree{{Version: then.state.Number, Base: then.state.Base, Entry: found.Append(nil)}}
	return req, func() {
		source := then.files[from]
		same := from == path && source.attached == w.files[path].attached
		file := modelFile{step, own(), source.dead}
		for _, writer := range source.live {
			if !same || !slices.Contains(file.live, writer) {
				file.dead++
			}
		}
		w.files[path] = file
	}
}

func (w *writersWorld) check(when string) {
	for path, file := range w.files {
		found, err := w.node.Reader().Lookup(w.node.Latest().Root, path)
		if err != nil {
			w.t.Fatal(err)
		}
		live, err := claims.LiveMarks(catalogOf(w.t, w.node), path)
		if err != nil {
			w.t.Fatal(err)
		}
		if int(live) != len(file.live) || int(found.Writers()) != len(file.live)+file.dead {
			w.t.Errorf("%s: %s counts %d writers, of which %d live; want %+v", when, path, found.Writers(), live, file)
		}
	}
}
