//go:build linux

package mount

import (
	"fmt"
	"math/rand/v2"
	"path"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/client"
)

// The mount has to find from the history what the committer has done with a lock. Here the committer's answer is the model.
func TestAnEarlyDescriptorAgreesWithTheCommitterOnWhereItsFileIs(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	for seed := range uint64(60) {
		random, top := rand.New(rand.NewPCG(seed, 0)), fmt.Sprint("/", seed)
		files := []string{top + "/d/f", top + "/d/g", top + "/e/f", top + "/e/g"}
		r.replace(files[0], "older")
		versions := []uint64{r.version()}
		r.replace(files[0], "first")
		early, holder := r.openToRead(m.at(files[0])), r.other.NewLock(client.Flock)
		r.reads(early, "first")
		r.ok(holder.Acquire(t.Context(), files[0], client.LockOptions{}))
		for step := range 1 + random.IntN(5) {
			tx := r.other.Begin()
			for range 1 + random.IntN(2) {
				from, to := files[random.IntN(len(files))], files[random.IntN(len(files))]
				if random.IntN(3) == 0 {
					from, to = path.Dir(from), path.Dir(to)
				}
				switch random.IntN(6) {
				case 0, 1:
					tx.Put(to, fmt.Append(nil, "step", step), client.PutOptions{Replace: true, Parents: true})
				case 2:
					tx.Move(from, to, client.MoveOptions{Replace: true})
				case 3:
					tx.Copy(from, to, client.CopyOptions{Replace: true, Force: true})
				case 4:
					tx.Copy(to, to, client.CopyOptions{From: r.other.At(versions[random.IntN(len(versions))]), Replace: true, Force: true})
				case 5:
					tx.Remove(to, client.RemoveOptions{})
				}
			}
			version, err := tx.Commit(t.Context())
			if err == nil { // Many of these make no sense.
				versions = append(versions, version)
			}
		}

		t.Log("seed", seed)
		want := []byte("first")
		for _, file := range files {
			_, blocker, _ := r.other.NewLock(client.Flock).Test(t.Context(), file, client.LockOptions{}) // There may be no such file.
			if blocker == nil {
				continue
			}
			r.fails(flock(early, unix.LOCK_EX|unix.LOCK_NB), syscall.EAGAIN)
			var err error
			want, _, err = r.other.ReadFile(t.Context(), file)
			r.ok(err)
		}
		r.ok(holder.Close(t.Context()))
		r.ok(flock(early, unix.LOCK_EX|unix.LOCK_NB))
		r.reads(early, string(want))
		r.ok(early.Close())
	}
}
