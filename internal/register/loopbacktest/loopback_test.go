// Package loopbacktest tests the register on real sockets and disks. The register's
// other tests use simulated time, which gets only one thread under the race detector.
package loopbacktest

import (
	"context"
	"errors"
	"strconv"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/coppicefs/coppice/internal/lab/ports"
	"github.com/coppicefs/coppice/internal/register"
)

// process is a node with a real socket and a real disk.
type process struct {
	*register.Node
	address, dir string
	server       *grpc.Server
}

func dialLoopback(address string) (register.Conn, error) {
	return grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
}

// reserve returns an address that stays free while its process is down.
func reserve(t testing.TB) string {
	var reserved ports.Set
	t.Cleanup(reserved.Release)
	address, err := reserved.Any()
	check(t, err)
	return address
}

func startProcess(t testing.TB, address, dir string) *process {
	t.Helper()
	listener, err := ports.Listen(address)
	check(t, err)
	p := &process{address: listener.Addr().String(), dir: dir, server: grpc.NewServer()}
	p.Node, err = register.Open(register.Config{Dir: dir, Address: p.address, Dial: dialLoopback})
	check(t, err)
	p.Attach(p.server)
	go func() { _ = p.server.Serve(listener) }()
	go func() { _ = p.Run(context.Background()) }()
	t.Cleanup(p.kill)
	return p
}

func (p *process) kill() {
	p.server.Stop()
	_ = p.Close()
}

// startProcesses returns the members of a new register that holds "0", the leader first.
func startProcesses(t testing.TB, n int) (processes []*process, addresses []string) {
	for range n {
		p := startProcess(t, reserve(t), t.TempDir())
		processes, addresses = append(processes, p), append(addresses, p.address)
	}
	check(t, register.Init(t.Context(), dialLoopback, addresses, []byte("0")))
	for i, p := range processes {
		if view, _ := p.Watch(); view.Leading {
			processes[0], processes[i] = p, processes[0]
		}
	}
	return processes, addresses
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// eventually repeats an attempt until it succeeds. The limit only ends a test that hangs.
func eventually(t testing.TB, attempt func() error) {
	t.Helper()
	deadline := time.Now().Add(30 * time.Second)
	for err := attempt(); err != nil; err = attempt() {
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
		time.Sleep(time.Millisecond)
	}
}

// mustSwap swaps old for next, however many tries it takes.
func mustSwap(t testing.TB, r register.Register, old, next string) {
	t.Helper()
	eventually(t, func() error {
		_ = r.Swap(t.Context(), []byte(old), []byte(next))
		value, err := r.Read(t.Context())
		if err == nil && string(value) != next {
			err = errors.New("the register holds " + string(value) + ", not " + next)
		}
		return err
	})
}

func TestLifecycleOverRealSocketsAndDisks(t *testing.T) {
	p, addresses := startProcesses(t, 3)
	remote := register.NewRemote(register.RemoteConfig{Peers: addresses[:1], Dial: dialLoopback})
	defer func() { check(t, remote.Close()) }()
	mustSwap(t, p[1], "0", "1")
	mustSwap(t, remote, "1", "2")

	p[0].kill()
	mustSwap(t, remote, "2", "3")
	p[0] = startProcess(t, p[0].address, t.TempDir())
	mustSwap(t, p[0], "3", "4")

	for i := range p {
		p[i].kill()
	}
	for i := range p {
		p[i] = startProcess(t, p[i].address, p[i].dir)
	}
	mustSwap(t, remote, "4", "5")
}

func TestLoneNodeRestartsFromItsDisk(t *testing.T) {
	p, _ := startProcesses(t, 1)
	mustSwap(t, p[0], "0", "1")
	p[0].kill()
	mustSwap(t, startProcess(t, p[0].address, p[0].dir), "1", "2")
}

func BenchmarkRead(b *testing.B) {
	p, addresses := startProcesses(b, 3)
	remote := register.NewRemote(register.RemoteConfig{Peers: addresses, Dial: dialLoopback})
	defer func() { check(b, remote.Close()) }()
	for name, r := range map[string]register.Register{"leader": p[0], "follower": p[1], "remote": remote} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := r.Read(b.Context())
				check(b, err)
			}
		})
	}
}

func BenchmarkSwap(b *testing.B) {
	p, _ := startProcesses(b, 3)
	for i := 0; b.Loop(); i++ {
		check(b, p[0].Swap(b.Context(), []byte(strconv.Itoa(i)), []byte(strconv.Itoa(i+1))))
	}
}
