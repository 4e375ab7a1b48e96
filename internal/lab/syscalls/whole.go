package syscalls

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/coppicefs/coppice/client"
)

const (
	// pastTimer is long enough for a mount's timer to mark an open file.
	pastTimer = time.Second
	// finishWithin bounds the wait for a finish that a close has left to the release, which a fault may hold up.
	finishWithin = time.Minute
)

// wholeOnceClosed writes a file in pieces, with a reason for a commit after each. Until the close it
// must be absent or unfinished, and after a close that succeeds it must become whole.
func (r *race) wholeOnceClosed() error {
	name := "out"
	file, err := os.OpenFile(r.worker(name), os.O_WRONLY|os.O_CREATE|[]int{os.O_TRUNC, os.O_EXCL, os.O_APPEND}[r.random.IntN(3)], 0o644)
	if err != nil {
		return err
	}
	defer file.Close()
	steps := []func() error{
		file.Sync,
		func() error { time.Sleep(pastTimer); return nil },
		func() error {
			old := name
			name += ".moved"
			return os.Rename(r.worker(old), r.worker(name))
		},
		func() error {
			second, err := os.OpenFile(r.worker(name), os.O_WRONLY, 0)
			if err != nil {
				return err
			}
			return second.Close()
		},
	}
	want := ""
	for piece := range 1 + r.random.IntN(4) {
		line := fmt.Sprintln("piece", piece)
		want += line
		if _, err := file.WriteString(line); err != nil {
			return err
		}
		if err := steps[r.random.IntN(len(steps))](); err != nil {
			return err
		}
		info, err := r.Client.Stat(r.ctx, r.dir+"/"+name)
		if err == nil && !info.Unfinished {
			return fmt.Errorf("version %d has %d bytes of an open file as the whole", info.Version, info.Size)
		}
		if err != nil && !errors.Is(err, client.ErrNotFound) {
			return err
		}
	}
	if err := file.Close(); err != nil {
		return err
	}
	return r.becomesWhole(r.dir+"/"+name, want)
}

func (r *race) becomesWhole(path, want string) error {
	for end := time.Now().Add(finishWithin); ; {
		got, _, err := r.Client.ReadFile(r.ctx, path)
		switch {
		case err == nil && string(got) != want:
			return fmt.Errorf("a closed file has %q, and not %q", got, want)
		case !errors.Is(err, client.ErrUnfinished) || time.Now().After(end):
			return err
		case r.ctx.Err() != nil:
			return errUndecided
		}
	}
}
