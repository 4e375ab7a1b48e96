package register_test

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/register/registertest"
)

// scenario is a cluster in simulated time, whose register counts upwards.
type scenario struct {
	*registertest.Cluster
	t     *testing.T
	count int
}

// play starts a register of n members, led by "a".
func play(t *testing.T, n int, story func(s *scenario)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		s := &scenario{Cluster: registertest.NewCluster(t, 1, machines[:n]...), t: t}
		check(t, s.Init([]byte("0")))
		s.leadFrom("a")
		story(s)
	})
}

func (s *scenario) leadFrom(address string) {
	for s.leader(address) != address {
		_ = s.Node(s.leader(address)).Resign(s.t.Context())
		s.pass(10 * time.Second)
	}
}

// pass lets simulated time go by.
func (s *scenario) pass(d time.Duration) { time.Sleep(d) }

func (s *scenario) leader(at string) string {
	view, _ := s.Node(at).Watch()
	return view.Leader
}

func (s *scenario) swap(r register.Register) error {
	err := r.Swap(s.t.Context(), []byte(strconv.Itoa(s.count)), []byte(strconv.Itoa(s.count+1)))
	if err == nil {
		s.count++
	}
	return err
}

func (s *scenario) write(at string) {
	s.t.Helper()
	check(s.t, s.swap(s.Node(at)))
}

func (s *scenario) wantCurrent(r register.Register) {
	s.t.Helper()
	if value, err := r.Read(s.t.Context()); err != nil || string(value) != strconv.Itoa(s.count) {
		s.t.Fatalf("read %q, %v; want %d", value, err, s.count)
	}
}

// wantWhole gives the register time to recover, and wants exactly these members at work.
func (s *scenario) wantWhole(members ...string) {
	s.t.Helper()
	s.pass(recovery)
	status := s.Node(members[0]).Status(s.t.Context())
	same := slices.EqualFunc(status.Members, members, func(m register.Member, address string) bool { return m.Address == address })
	if status.Waiting != "" || !same {
		s.t.Fatalf("status %+v, want %v all voting", status, members)
	}
	for _, address := range members {
		s.wantCurrent(s.Node(address))
		s.write(address)
	}
}

// wantWaiting wants the nodes to refuse everything, however long they are left.
func (s *scenario) wantWaiting(reason string, addresses ...string) {
	s.t.Helper()
	s.pass(10 * time.Second)
	for _, address := range addresses {
		node := s.Node(address)
		if value, err := node.Read(s.t.Context()); !errors.Is(err, register.ErrUnavailable) {
			s.t.Fatalf("%s read %q, %v; want a refusal", address, value, err)
		}
		wantError(s.t, s.swap(node), register.ErrUnavailable)
		if status := node.Status(s.t.Context()); !strings.Contains(status.Waiting, reason) || s.leader(address) != "" {
			s.t.Fatalf("%s has leader %q and status %+v; want none, and %q", address, s.leader(address), status, reason)
		}
	}
}

type image = *registertest.Image

func (s *scenario) restartOn(address string, image image) {
	s.Crash(address)
	s.Disk(address).Restore(image)
	s.Boot(address)
}

// keepWriting writes through a node until the returned function is called. Every write must succeed.
func (s *scenario) keepWriting(at string) (stop func()) {
	var writer sync.WaitGroup
	done := make(chan struct{})
	writer.Go(func() {
		for {
			select {
			case <-done:
				return
			default:
			}
			if err := s.swap(s.Node(at)); err != nil {
				s.t.Errorf("write %d: %v", s.count+1, err)
				return
			}
		}
	})
	return func() {
		close(done)
		writer.Wait()
	}
}

func wantError(t *testing.T, err, kind error) {
	t.Helper()
	if !errors.Is(err, kind) {
		t.Fatalf("got error %v, want %v", err, kind)
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
