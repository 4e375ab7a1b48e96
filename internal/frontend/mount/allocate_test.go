//go:build linux

package mount

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

func allocate(file *os.File, mode uint32, size int64) error {
	return unix.Fallocate(int(file.Fd()), mode, 0, size)
}

func zeros(length int) string { return strings.Repeat("\x00", length) }

// The first mount reserves its room before the second writes, and saves after it.
func TestReservingRoomKeepsWhatAnotherMountWrites(t *testing.T) {
	const large = 1 << 17
	for name, test := range map[string]struct {
		reserved     int64
		theirs, want string
	}{
		"within the room":   {8, "-bbb", "abbb" + zeros(4)},
		"beyond the room":   {3, "-bbbbb", "abbbbb"},
		"in a large file":   {2 * large, "-" + noise(large), "a" + noise(large) + zeros(large-1)},
		"of an idle writer": {4, "", "a" + zeros(3)},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			first := r.open(r.mount(Config{}).at("f"), os.O_CREATE, "")
			second := r.open(r.mount(Config{}).at("f"), os.O_CREATE, "")
			r.ok(errors.Join(allocate(first, 0, test.reserved), allocate(second, 0, test.reserved)))
			_, err := second.WriteAt([]byte(strings.TrimPrefix(test.theirs, "-")), 1)
			r.ok(errors.Join(err, second.Close()))
			r.more(first, "a")
			r.ok(first.Close())
			r.holds("/f", test.want)
		})
	}
}

func TestReservingRoomOnlyLengthensAFile(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.replace("/f", "old")
	reader, file := r.openToRead(m.at("f")), r.open(m.at("f"), os.O_APPEND, "+")
	r.ok(errors.Join(allocate(file, 0, 2), allocate(file, unix.FALLOC_FL_KEEP_SIZE, 100)))
	r.reads(file, "old+")
	r.ok(allocate(file, 0, 6))
	r.reads(reader, "old+"+zeros(2))
	r.more(file, "end")
	r.fails(allocate(file, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 1), syscall.EOPNOTSUPP)
	r.ok(errors.Join(allocate(file, 0, 10), file.Close()))
	r.holds("/f", "old+"+zeros(2)+"end"+zeros(1))
	if trash := r.trash(); len(trash) > 0 {
		t.Error("the trash has", trash)
	}
}

func TestRoomBeyondAQuotaCannotBeReserved(t *testing.T) {
	r := newRig(t)
	r.replace("/q/f", "")
	r.committed(r.other.SetQuota(t.Context(), "/q", client.Quota{Bytes: 5}))
	file := r.open(r.mount(Config{}).at("q/f"), 0, "")
	for _, mode := range []uint32{0, unix.FALLOC_FL_KEEP_SIZE} {
		r.fails(allocate(file, mode, 6), syscall.EDQUOT)
		r.fails(allocate(file, mode, api.MaxFile+1), syscall.EFBIG)
	}
	r.ok(errors.Join(allocate(file, 0, 5), file.Close()))
	r.holds("/q/f", zeros(5))
}

func TestReservedRoomOutlastsAFailedSaveAndARemoval(t *testing.T) {
	t.Run("a failed save", func(t *testing.T) {
		r := newRig(t)
		m, out := r.mountWithOutage(false)
		file := r.open(m.at("f"), os.O_CREATE, "a")
		r.ok(allocate(file, 0, 4))
		out.Store(true)
		r.fails(file.Close(), syscall.ETIMEDOUT)
		r.awaitReleases(m)
		out.Store(false)
		m.fs.files.keeper.poke()
		r.comesToHold("/f", "a"+zeros(3))
	})
	t.Run("a removal", func(t *testing.T) {
		r := newRig(t)
		file := r.open(r.mount(Config{}).at("f"), os.O_CREATE, "a")
		r.committed(r.other.Remove(t.Context(), "/f", client.RemoveOptions{Force: true}))
		r.ok(errors.Join(allocate(file, 0, 2), file.Sync(), allocate(file, 0, 4)))
		r.fails(file.Close(), syscall.ESTALE)
		r.trashed("/f", "a"+zeros(3))
	})
}
