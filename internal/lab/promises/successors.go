//go:build linux

package main

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

const earlierUser, laterUser = 24001, 24002

// uses are what a user may do with a descriptor. Each returns the descriptor that is read afterwards.
// Any of their calls may be refused, so only the effects are judged.
var uses = map[string]func(*descriptor) *descriptor{
	"read":     func(f *descriptor) *descriptor { return f },
	"write":    func(f *descriptor) *descriptor { _ = f.write("write", []byte("more"), 0); return f },
	"mmap":     func(f *descriptor) *descriptor { _ = f.write("mmap", []byte("more"), 0); return f },
	"truncate": func(f *descriptor) *descriptor { _ = f.write("truncate", nil, 1); return f },
	"fchmod":   func(f *descriptor) *descriptor { _ = f.call("fchmod", 0o777); return f },
	"flock":    func(f *descriptor) *descriptor { _ = f.call("flock", syscall.LOCK_SH); return f },
	"reopen": func(f *descriptor) *descriptor {
		a, err := f.do(syscallRequest{Op: "reopen", Path: f.path, FD: f.fd})
		if err != nil {
			return f
		}
		_ = f.call("close", 0)
		return &descriptor{f.hand, f.path, int(a.N)}
	},
}

// successors is a directory on a mount with --allow-other, in which two users work.
type successors struct {
	*run
	c              *client.Client
	earlier, later *hand
}

// privateSuccessors puts one user's private file over a file that another user has open.
// The descriptor must neither read nor change it.
func privateSuccessors(r *run) {
	if os.Getuid() != 0 {
		r.say("NOT RUN: only root can act as other users")
		return
	}
	r.found()
	s := &successors{run: r, c: r.dial()}
	defer s.c.Close()
	must(s.c.Mkdir(r.ctx, "/shared", client.MkdirOptions{Metadata: ownedBy(0, 0o1777)}))
	for n, flags := range [][]string{nil, {"--no-leases"}, {"--kernel-names"}} {
		m := &mount{timeout: time.Minute, token: r.token, flags: append(flags, "--allow-other")}
		r.attach(m, fmt.Sprint("shared", n))
		s.earlier, s.later = s.handOf(earlierUser, m), s.handOf(laterUser, m)
		s.tryPublic(m.name() + "-public")
		for _, open := range []int{
			syscall.O_RDONLY, syscall.O_RDWR, syscall.O_RDWR | syscall.O_TRUNC, syscall.O_RDWR | syscall.O_APPEND,
			syscall.O_RDWR | syscall.O_CREAT, syscall.O_WRONLY | syscall.O_CREAT | syscall.O_APPEND,
		} {
			for _, use := range slices.Sorted(maps.Keys(uses)) {
				s.tryPrivate(fmt.Sprintf("%s-%#o-%s", m.name(), open, use), open, uses[use])
			}
		}
	}
}

func ownedBy(user int, mode uint32) client.Metadata {
	id := fmt.Append(nil, user)
	return client.Metadata{Mode: &mode, Attrs: map[string][]byte{api.UIDAttr: id, api.GIDAttr: id}}
}

// handOf returns a user's hand. Its paths must be relative, since only root can reach the mount from above.
func (s *successors) handOf(user int, m *mount) *hand {
	h := s.newHand(m)
	check(h.call("chdir", "/shared", ""))
	must(h.do(syscallRequest{Op: "become", Flags: user}))
	return h
}

func (s *successors) put(name, text string, user int, mode uint32) {
	options := client.PutOptions{Replace: true, Force: true, Metadata: ownedBy(user, mode)}
	must(s.c.Put(s.ctx, "/shared/"+name, []byte(text), options))
}

// tryPublic shows that the mount does not simply shut everybody out: an appender follows to a file that it may open.
func (s *successors) tryPublic(name string) {
	s.put(name, "former", earlierUser, 0o644)
	f := must(s.earlier.open(name, syscall.O_WRONLY|syscall.O_APPEND))
	s.put(name, "public", laterUser, 0o666)
	err := firstOf(f.write("write", []byte("ly"), 0), f.call("close", 0))
	if data := must(s.later.readFile(name)); err != nil || string(data) != "publicly" {
		s.violation("P45 an append misses a successor that is open to all", "%s has %q: %v", name, data, err)
	}
}

func (s *successors) tryPrivate(name string, open int, use func(*descriptor) *descriptor) {
	const secret = "SECRET, AND LONGER" // None of its bytes is in what the earlier user may see.
	if open&syscall.O_CREAT == 0 {
		s.put(name, "former", earlierUser, 0o644)
	}
	f := must(s.earlier.open(name, open))
	s.put(name, secret, laterUser, 0o600)
	if s.rng.IntN(3) > 0 { // Then the mount knows the successor, and the kernel has its pages.
		s.unexpected(second(s.later.readFile(name)), "reading one's own "+name)
	}
	f = use(f)
	_ = f.call("fsync", 0)
	if data, _ := f.read(0); bytes.ContainsAny(data, secret) {
		s.violation("P101 a descriptor reads a private successor", "%s gave %q", name, data)
	}
	_ = f.call("close", 0)
	data, info, err := s.c.ReadFile(s.ctx, "/shared/"+name)
	mode, owner := info.GetMode(), info.NumberAttr(api.UIDAttr, 0)
	if err != nil || string(data) != secret || mode != 0o600 || owner != laterUser {
		s.violation("P101 a descriptor changes a private successor",
			"%s has %q, mode %o and owner %d: %v", name, data, mode, owner, err)
	}
}
