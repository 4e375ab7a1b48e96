package loopbacktest

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/register"
)

// TestHelperProcess is the node that the benchmarks below run as a process of
// its own, beside as many busy goroutines as REGISTER_BUSY asks for.
func TestHelperProcess(t *testing.T) {
	address := os.Getenv("REGISTER_ADDRESS")
	if address == "" {
		t.Skip("only for the benchmarks")
	}
	busy, _ := strconv.Atoi(os.Getenv("REGISTER_BUSY"))
	for range busy {
		go func() {
			for data := make([]byte, 4096); ; {
				sha256.Sum256(data)
			}
		}()
	}
	startProcess(t, address, os.Getenv("REGISTER_DIR"))
	_, _ = io.Copy(io.Discard, os.Stdin) // ends when the benchmark does, however it does
}

// rig is three such processes, and a Remote that swaps a hundred times a second.
type rig struct {
	b         *testing.B
	dir       string
	addresses []string
	processes map[string]*exec.Cmd
	remote    *register.Remote
}

func newRig(b *testing.B) *rig {
	r := &rig{b: b, dir: b.TempDir(), processes: make(map[string]*exec.Cmd)}
	for range 3 {
		address := reserve(b)
		r.addresses = append(r.addresses, address)
		r.start(address)
	}
	check(b, register.Init(b.Context(), dialLoopback, r.addresses, []byte("0")))
	r.remote = register.NewRemote(register.RemoteConfig{Peers: r.addresses, Dial: dialLoopback})
	b.Cleanup(func() { _ = r.remote.Close() })
	return r
}

func (r *rig) start(address string) {
	cmd := exec.CommandContext(r.b.Context(), os.Args[0], "-test.run=TestHelperProcess")
	cmd.Env = append(os.Environ(), "REGISTER_ADDRESS="+address, "REGISTER_DIR="+r.dir+"/"+address, "TMPDIR="+r.dir)
	_, err := cmd.StdinPipe()
	check(r.b, err)
	check(r.b, cmd.Start())
	r.b.Cleanup(func() { _ = cmd.Wait() })
	r.processes[address] = cmd
}

func (r *rig) signal(address string, s syscall.Signal) {
	check(r.b, r.processes[address].Process.Signal(s))
	if s == syscall.SIGKILL {
		_ = r.processes[address].Wait()
	}
}

// whole waits until every member votes, and returns the leader and one follower.
func (r *rig) whole() (leader, follower string) {
	eventually(r.b, func() error {
		status := r.remote.Status(r.b.Context())
		if leader = status.Leader; status.Waiting != "" {
			return fmt.Errorf("%+v", status)
		}
		return nil
	})
	return leader, r.addresses[(slices.Index(r.addresses, leader)+1)%3]
}

// longestGap strikes, and returns the longest wait between two acknowledged swaps from then on.
func (r *rig) longestGap(during time.Duration, strike func()) (gap time.Duration) {
	value, _ := r.remote.Read(r.b.Context())
	strike()
	for start, last := time.Now(), time.Now(); last.Sub(start) < during; time.Sleep(10 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(r.b.Context(), 5*time.Second)
		next := []byte(time.Now().String())
		if r.remote.Swap(ctx, value, next) == nil {
			value, gap, last = next, max(gap, time.Since(last)), time.Now()
		} else if now, err := r.remote.Read(ctx); err == nil {
			value = now
		}
		cancel()
	}
	return gap
}

// BenchmarkGap reports how long writes stop for each kind of trouble.
func BenchmarkGap(b *testing.B) {
	for name, trouble := range map[string]func(r *rig, leader, follower string) time.Duration{
		"none": func(r *rig, leader, _ string) time.Duration {
			gap := r.longestGap(time.Second, func() {})
			if now, _ := r.whole(); now != leader {
				r.b.Log("an election that nothing called for")
			}
			return gap
		},
		"leader killed": func(r *rig, leader, _ string) time.Duration {
			defer r.start(leader)
			return r.longestGap(300*time.Millisecond, func() { r.signal(leader, syscall.SIGKILL) })
		},
		"leader paused": func(r *rig, leader, _ string) time.Duration {
			defer r.signal(leader, syscall.SIGCONT)
			return r.longestGap(time.Second, func() { r.signal(leader, syscall.SIGSTOP) })
		},
		"follower rejoins": func(r *rig, _, follower string) time.Duration {
			r.signal(follower, syscall.SIGKILL)
			return r.longestGap(time.Second, func() { r.start(follower) })
		},
		"cold start": func(r *rig, _, _ string) time.Duration {
			return r.longestGap(300*time.Millisecond, func() {
				for _, address := range r.addresses {
					r.signal(address, syscall.SIGKILL)
				}
				for _, address := range r.addresses {
					r.start(address)
				}
			})
		},
	} {
		b.Run(name, func(b *testing.B) {
			r := newRig(b)
			var gaps []time.Duration
			for b.Loop() {
				leader, follower := r.whole()
				r.longestGap(200*time.Millisecond, func() {})
				gaps = append(gaps, trouble(r, leader, follower))
			}
			slices.Sort(gaps)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(gaps[len(gaps)/2].Seconds()*1000, "median-ms")
			b.ReportMetric(gaps[len(gaps)-1].Seconds()*1000, "worst-ms")
		})
	}
}
