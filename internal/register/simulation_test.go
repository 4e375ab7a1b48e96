package register_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/register/registertest"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first schedule to simulate")
	schedules = flag.Uint64("schedules", 24, "how many schedules to simulate")
)

const (
	faultsPerSchedule = 60
	// recovery is the simulated time in which all must be well once the faults stop.
	recovery = 2 * time.Second
)

var machines = []string{"a", "b", "c", "d", "e"}

// TestSimulation runs clients against real nodes under a seeded schedule of
// faults, then stops the faults and demands recovery and a linearizable history.
func TestSimulation(t *testing.T) { simulate(t, func(*simulation) {}) }

// TestSimulationWithCleanStops has most nodes leave a final record before they restart or lose their disk.
func TestSimulationWithCleanStops(t *testing.T) {
	simulate(t, func(s *simulation) { s.cleanStops = true })
}

// TestSimulationWithMemos has most crashes spare the machine's memory, whatever happens to its disk. Clean stops come too.
func TestSimulationWithMemos(t *testing.T) {
	simulate(t, func(s *simulation) { s.cleanStops, s.memos = true, true })
}

// TestSimulationWithMoves has members go on elsewhere, and come back to the disks and the memos that they have left behind.
func TestSimulationWithMoves(t *testing.T) {
	simulate(t, func(s *simulation) { s.cleanStops, s.memos, s.left = true, true, map[string]belongings{} })
}

// TestSimulationWithDeposedLeaders keeps cutting the leader off from the other members, while the outsider reaches all of them and reads.
func TestSimulationWithDeposedLeaders(t *testing.T) {
	simulate(t, func(s *simulation) { s.deposals = true })
}

func simulate(t *testing.T, vary func(*simulation)) {
	for seed := *firstSeed; seed < *firstSeed+*schedules; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &simulation{seed: seed, random: rand.New(rand.NewPCG(seed, 2))}
			vary(s)
			synctest.Test(t, s.run)
			if err := s.history.check(); err != nil {
				t.Error(err)
			}
			t.Logf("%d operations, %d values", len(s.history.operations), len(s.history.seen))
			if t.Failed() {
				t.Logf("to repeat the schedule: go test ./internal/register -v -run Simulation -seed %d -schedules 1", seed)
			}
		})
	}
}

type simulation struct {
	*registertest.Cluster
	seed     uint64
	random   *rand.Rand
	history  history
	outsider *register.Remote // suffers cuts like any node
	operator *register.Remote // never cut off
	images   map[string][]*registertest.Image
	spoiled  string // the machine whose disk lost writes, or is new, and has yet to vote
	tasks    sync.WaitGroup

	cleanStops bool
	memos      bool
	deposals   bool
	left       map[string]belongings // It is nil unless members move.
}

// belongings are what a member has left on a machine that stays up.
type belongings struct {
	disk *registertest.Image
	memo []byte
}

// Crash is a power cut, unless memos are to outlast it.
func (s *simulation) Crash(addresses ...string) {
	if s.memos && s.random.IntN(5) > 0 {
		s.Kill(addresses...)
	} else {
		s.Cluster.Crash(addresses...)
	}
}

func (s *simulation) run(t *testing.T) {
	s.history.seen, s.images = make(map[string]bool), make(map[string][]*registertest.Image)
	s.Cluster = registertest.NewCluster(t, s.seed, machines[:[]int{3, 3, 5}[s.seed%3]]...)
	if *schedules == 1 {
		s.Logger = slog.New(slog.NewTextHandler(t.Output(), nil))
	}
	check(t, s.Init([]byte("0")))
	s.outsider, s.operator = s.Remote("outsider"), s.Remote("watcher")
	ctx, stop := context.WithCancel(t.Context())
	for i, address := range append(slices.Clone(machines), "outsider") {
		s.tasks.Go(func() { s.client(ctx, address, rand.New(rand.NewPCG(s.seed, uint64(10+i)))) })
	}
	for range faultsPerSchedule {
		// From 1 ms, which lands inside a rejoin, to 1 s, which lets one finish.
		time.Sleep(time.Duration(math.Pow(1000, s.random.Float64()) * float64(time.Millisecond)))
		s.Logger.Info("fault", "what", s.fault(ctx))
		s.demandParcels(t)
		if s.left != nil && s.random.IntN(4) == 0 {
			s.Logger.Info("fault", "what", s.move(ctx, s.pick()))
		}
		if s.deposals && s.random.IntN(15) == 0 {
			s.Logger.Info("fault", "what", s.depose(ctx))
		}
	}
	s.mend()
	s.bootAll()
	s.Logger.Info("the faults are over")
	stop()
	time.Sleep(recovery)
	s.demandHealth(t)
	s.tasks.Wait()
}

func (s *simulation) demandHealth(t *testing.T) {
	status := s.operator.Status(t.Context())
	if status.Waiting != "" {
		t.Errorf("%v after the faults stopped: %+v", recovery, status)
	}
	registers := []register.Register{s.outsider}
	for _, m := range status.Members {
		registers = append(registers, s.Node(m.Address))
	}
	for _, r := range registers {
		value, err := s.history.read(t.Context(), r)
		if err == nil {
			_, err = s.history.swap(t.Context(), r, value)
		}
		if err != nil {
			t.Errorf("after the faults stopped: %v", err)
		}
	}
	s.demandParcels(t)
}

// demandParcels wants each disk to have the parcel that came with its value.
func (s *simulation) demandParcels(t *testing.T) {
	for _, address := range machines {
		left, err := register.Salvage(s.Disk(address).Mount(t.Context()))
		if err == nil && !slices.EqualFunc(left.Parcels, parcelsFor(string(left.Value)), bytes.Equal) {
			t.Errorf("%s has saved the value %q with the parcels %q", address, left.Value, left.Parcels)
		}
	}
}

// client reads, swaps and watches through whatever runs at an address.
func (s *simulation) client(ctx context.Context, address string, random *rand.Rand) {
	value := "0"
	for ctx.Err() == nil {
		time.Sleep(time.Duration(random.Int64N(int64(40 * time.Millisecond))))
		var r register.Register = s.outsider
		if node := s.Node(address); node != nil {
			r = node
		} else if address != "outsider" {
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, time.Duration(random.Int64N(int64(time.Second))))
		switch view, _ := r.Watch(); random.IntN(4) {
		case 0:
			if got, err := s.history.read(ctx, r); err == nil {
				value = got
			}
		case 1:
			if view.Value != nil {
				value = s.history.saw(view.Value)
			}
			fallthrough
		default:
			if next, err := s.history.swap(ctx, r, value); err == nil {
				value = next
			}
		}
		cancel()
	}
}

func (s *simulation) mend() {
	s.Heal()
	s.SetLateness(0)
	for _, address := range machines {
		s.Disk(address).SetFull(false)
		s.Disk(address).SetLatency(time.Millisecond)
	}
}

// pick chooses a machine, the leader more often than any other.
func (s *simulation) pick() string {
	address, wantLeader := machines[s.random.IntN(len(machines))], s.random.IntN(4) == 0
	if view, _ := s.operator.Watch(); wantLeader && view.Leader != "" {
		return view.Leader
	}
	return address
}

// fault does one thing to the cluster, good or bad, and says what.
func (s *simulation) fault(ctx context.Context) string {
	x, y, dice, draw := s.pick(), s.pick(), s.random.IntN(100), s.random.Float64()
	for _, address := range machines {
		s.images[address] = append(s.images[address], s.Disk(address).Image())
	}
	if node := s.Node(x); s.cleanStops && node != nil && dice < 34 && s.random.IntN(4) > 0 {
		s.retire(ctx, node, x)
	}
	switch {
	case dice < 8:
		s.Crash(x)
		return "crash " + x
	case dice < 18:
		s.Crash(x)
		s.Boot(x)
		return "restart " + x
	case dice < 20:
		s.Crash(machines...)
		return "power cut"
	case dice < 24:
		return s.ambush(ctx, x)
	case dice < 34:
		return s.spoil(ctx, x, draw)
	case dice < 40:
		s.Separate(x, append(slices.Clone(machines), "outsider")...)
		return "isolate " + x
	case dice < 48:
		s.Cut(x, y)
		return "cut from " + x + " to " + y
	case dice < 51:
		s.SetLateness(0.02)
		return "late messages"
	case dice < 54:
		s.Disk(x).SetLatency(200 * time.Millisecond)
		return "slow disk at " + x
	case dice < 57:
		s.Disk(x).SetFull(true)
		return "full disk at " + x
	case dice < 60:
		if node := s.Node(x); node != nil {
			s.tasks.Go(func() { _ = node.Resign(ctx) })
		}
		return "resign " + x
	case dice < 68:
		return s.changeMembers(ctx, x)
	case dice < 84:
		s.mend()
		return "mend"
	default:
		s.bootAll()
		return "boot all"
	}
}

// retire stops a node on purpose. Its record may reach all of its holders, or some, or none.
func (s *simulation) retire(ctx context.Context, node *register.Node, address string) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	s.Logger.Info("fault", "what", "retire "+address, "error", node.Retire(ctx))
	s.Crash(address)
}

// whole returns the members, and whether another disk may be spoiled: the
// register promises to survive one at a time.
func (s *simulation) whole(ctx context.Context) (members []string, ok bool) {
	for _, m := range s.operator.Status(ctx).Members {
		members = append(members, m.Address)
		if m.Address == s.spoiled && m.Votes {
			s.spoiled = ""
		}
	}
	return members, s.spoiled == ""
}

func (s *simulation) spoil(ctx context.Context, x string, draw float64) string {
	if members, ok := s.whole(ctx); !slices.Contains(members, x) || (!ok && s.spoiled != x) {
		return "none"
	}
	s.spoiled = x
	s.Crash(x)
	defer s.Boot(x)
	if draw < 0.25 {
		s.Disk(x).Restore(nil)
		return "empty disk at " + x
	}
	s.Disk(x).Restore(s.images[x][int(draw*float64(len(s.images[x])))])
	return "old disk at " + x
}

// ambush lets a minority fall behind, turns y's disk back to match, and leaves
// them alone together. Chance seldom lines those up.
func (s *simulation) ambush(ctx context.Context, y string) string {
	s.mend()
	s.bootAll()
	time.Sleep(500 * time.Millisecond)
	members, ok := s.whole(ctx)
	if !ok || !slices.Contains(members, y) {
		return "none"
	}
	others := slices.DeleteFunc(slices.Clone(members), func(m string) bool { return m == y })
	laggards, witnesses := others[len(members)/2:], others[:len(members)/2]
	s.Crash(laggards...)
	image := s.Disk(y).Image()
	time.Sleep(300 * time.Millisecond)
	s.spoiled = y
	s.Crash(y)
	s.Crash(witnesses...)
	s.Disk(y).Restore(image)
	if left, moved := s.left[y]; moved {
		s.Disk(y).Restore(left.disk)
		s.Disk(y).SetMemo(left.memo)
		delete(s.left, y)
	}
	for _, address := range append(laggards, y) {
		s.Boot(address)
	}
	time.Sleep(500 * time.Millisecond)
	return fmt.Sprint("ambush by ", y, " and ", laggards)
}

// move has x go on with a copy of its disk, where no memo is. If it has done so before, it comes back in an ambush.
func (s *simulation) move(ctx context.Context, x string) string {
	if _, moved := s.left[x]; moved {
		return s.ambush(ctx, x)
	}
	if node := s.Node(x); node != nil && s.random.IntN(2) == 0 {
		limited, cancel := context.WithTimeout(ctx, time.Second)
		_ = node.Retire(limited)
		cancel()
	}
	s.Kill(x)
	s.left[x] = belongings{s.Disk(x).Image(), s.Disk(x).Memo()}
	s.Disk(x).SetMemo(nil)
	s.Boot(x)
	return "move " + x
}

// depose cuts the leader off from all but the outsider, who reads until it has had time to step down.
func (s *simulation) depose(ctx context.Context) string {
	s.mend()
	s.bootAll()
	time.Sleep(500 * time.Millisecond)
	view, _ := s.operator.Watch()
	s.Separate(view.Leader, machines...)
	time.Sleep(350 * time.Millisecond) // Nobody stands for election before this.
	for end := time.Now().Add(400 * time.Millisecond); time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
		_, _ = s.history.read(ctx, s.outsider)
	}
	return "depose " + view.Leader
}

func (s *simulation) bootAll() {
	for _, address := range machines {
		s.Boot(address)
	}
}

// changeMembers adds x or removes it, while other faults go on.
func (s *simulation) changeMembers(ctx context.Context, x string) string {
	members, ok := s.whole(ctx)
	switch {
	case !ok:
		return "none"
	case !slices.Contains(members, x):
		s.spoiled = x
		s.Boot(x)
		s.tasks.Go(func() {
			for s.operator.Add(ctx, x) != nil && !errors.Is(ctx.Err(), context.Canceled) {
				time.Sleep(100 * time.Millisecond)
			}
		})
		return "add " + x
	case len(members) > 3:
		s.tasks.Go(func() { _ = s.operator.Remove(ctx, x, true) })
		return "remove " + x
	}
	return "none"
}
