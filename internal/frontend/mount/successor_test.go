//go:build linux

package mount

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

const earlierUser, laterUser = 1001, 1002

func newSharedMount(t *testing.T) (*rig, mounted) {
	if os.Geteuid() != 0 {
		t.Skip("only root can act as other users")
	}
	r := newRig(t)
	open := client.MkdirOptions{Metadata: client.Metadata{Mode: new(uint32(0o1777))}}
	r.committed(r.other.Mkdir(t.Context(), "/shared", open))
	return r, r.mount(Config{AllowOther: true})
}

func (r *rig) putOwned(text string, uid, mode uint32) {
	owned := client.Metadata{Mode: &mode, Attrs: map[string][]byte{api.UIDAttr: decimal(uid), api.GIDAttr: decimal(uid)}}
	options := client.PutOptions{Replace: true, Force: true, Metadata: owned}
	r.committed(r.other.Put(r.Context(), "/shared/f", []byte(text), options))
}

func (r *rig) staysOwned(mode uint32) {
	r.Helper()
	info, err := r.other.Stat(r.Context(), "/shared/f")
	if err != nil || info.Mode != mode || info.NumberAttr(api.UIDAttr, 0) != laterUser {
		r.Fatal("it has become", info, err)
	}
}

func TestAnOpenFileReachesOnlyASuccessorThatItsOpenerMayOpen(t *testing.T) {
	r, m := newSharedMount(t)
	for _, mode := range []uint32{0o600, 0o622, 0o666} {
		for _, flags := range []int{os.O_CREATE | os.O_APPEND, os.O_CREATE, os.O_CREATE | os.O_TRUNC, os.O_APPEND, 0} {
			if mode == 0o666 && flags&os.O_APPEND == 0 {
				continue
			}
			if flags&os.O_CREATE == 0 {
				r.putOwned("", laterUser, 0o666)
			}
			file := r.openAs(earlierUser, m.at("shared"), "f", os.O_RDWR|flags)
			r.putOwned("secret", laterUser, mode)
			r.more(file, "intruder")
			m.attend()
			r.ok(file.Sync())
			if mode == 0o666 {
				r.ok(file.Close())
				r.holds("/shared/f", "secretintruder")
			} else {
				r.reads(file, "intruder")
				r.fails(file.Close(), syscall.ESTALE)
				r.isWhole("/shared/f", "secret")
				r.newestInTrash("intruder")
			}
			r.staysOwned(mode)
			r.ok(os.Remove(m.at("shared/f")))
		}
	}
}

func TestNoOtherWayLeadsFromAnOpenFileToAPrivateSuccessor(t *testing.T) {
	ways := map[string]func(*rig, mounted, *os.File){
		"the timer": func(_ *rig, m mounted, _ *os.File) { m.attend() },
		"fchmod":    func(r *rig, _ mounted, file *os.File) { r.fails(file.Chmod(0o666), syscall.ESTALE) },
		"a lock":    func(r *rig, _ mounted, file *os.File) { r.fails(flock(file, syscall.LOCK_SH), syscall.EACCES) },
		"a second open": func(r *rig, _ mounted, file *os.File) {
			r.reads(r.openAs(earlierUser, "/proc/self/fd", fmt.Sprint(file.Fd()), os.O_RDONLY), "")
		},
		"a second open that truncates": func(r *rig, _ mounted, file *os.File) {
			r.reads(r.openAs(earlierUser, "/proc/self/fd", fmt.Sprint(file.Fd()), os.O_RDWR|os.O_TRUNC), "")
		},
	}
	for name, try := range ways {
		t.Run(name, func(t *testing.T) {
			r, m := newSharedMount(t)
			for _, writing := range []bool{false, true} {
				r.putOwned("", earlierUser, 0o644)
				file := r.openAs(earlierUser, m.at("shared"), "f", os.O_RDONLY)
				if writing {
					r.openAs(earlierUser, m.at("shared"), "f", os.O_WRONLY|os.O_APPEND)
				}
				r.putOwned("secret", laterUser, 0o600)
				owners := r.openAs(laterUser, m.at("shared"), "f", os.O_RDWR|os.O_APPEND)
				try(r, m, file)
				r.reads(file, "")
				r.more(owners, "s")
				r.ok(owners.Close())
				r.holds("/shared/f", "secrets")
				r.staysOwned(0o600)
				r.ok(os.Remove(m.at("shared/f")))
			}
		})
	}
}
