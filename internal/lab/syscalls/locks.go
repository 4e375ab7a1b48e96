package syscalls

import (
	"bytes"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/coppicefs/coppice/client"
)

const turnsPerMount = 3

// turn raises the counter in $1 under a lock, appends its new value to $2, and prints that. It reads through a
// descriptor that is older than the lock.
const turn = `set -e
exec 9<>"$1"
flock 9
n=$(cat <&9)
n=$((n + 1))
echo $n | dd of="$1" conv=notrunc,fsync status=none
echo $n | dd of="$2" conv=notrunc,fsync oflag=append status=none
flock -u 9
echo $n`

// countUnderLock has both mounts take turns at a counter and a log.
func (r *race) countUnderLock() error {
	setup := r.Client.Begin().Put(r.dir+"/counter", []byte("0\n"), client.PutOptions{}).Put(r.dir+"/log", nil, client.PutOptions{})
	if _, err := setup.Commit(r.ctx); err != nil {
		return err
	}
	var values [2 * turnsPerMount]int
	var failures [len(values)]error
	var both sync.WaitGroup
	for side, at := range []func(string) string{r.worker, r.analyst} {
		both.Go(func() {
			for i := side * turnsPerMount; i < (side+1)*turnsPerMount; i++ {
				values[i], failures[i] = r.takeTurn(at("counter"), at("log"))
			}
		})
	}
	both.Wait()
	var reported []int
	for i, err := range failures {
		if err == nil {
			reported = append(reported, values[i])
		} else if err := r.note(err); err != nil {
			return err
		}
	}
	// The log is read first, since a turn that failed may have raised the counter and not yet appended.
	log, _, err := r.Client.WithUnfinished().ReadFile(r.ctx, r.dir+"/log")
	if err != nil {
		return err
	}
	counter, _, err := r.Client.WithUnfinished().ReadFile(r.ctx, r.dir+"/counter")
	if err != nil {
		return err
	}
	return checkTurns(len(values), reported, string(counter), string(log))
}

func (r *race) takeTurn(counter, log string) (int, error) {
	var complaint bytes.Buffer
	cmd := exec.CommandContext(r.ctx, "env", "LC_ALL=C", "sh", "-c", turn, "turn", counter, log)
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	if err == nil {
		return strconv.Atoi(strings.TrimSpace(string(out)))
	}
	for _, errno := range []syscall.Errno{syscall.EHOSTDOWN, syscall.ETIMEDOUT, syscall.ESTALE, syscall.EIO} {
		if strings.Contains(strings.ToLower(complaint.String()), errno.Error()) {
			return 0, errno
		}
	}
	return 0, fmt.Errorf("a turn under a lock failed: %w: %s", err, &complaint)
}

// checkTurns judges what some turns left, given the values of those that reported success.
// One that failed may have raised the counter, and may have appended, but never outside its lock.
func checkTurns(turns int, reported []int, counter, log string) error {
	last := 0
	unlogged := slices.Clone(reported)
	for line := range strings.Lines(log) {
		n, err := strconv.Atoi(strings.TrimSuffix(line, "\n"))
		if err != nil || n <= last {
			return fmt.Errorf("the values appended under a lock do not rise: %q", log)
		}
		last = n
		if i := slices.Index(unlogged, n); i >= 0 {
			unlogged = slices.Delete(unlogged, i, i+1)
		}
	}
	if len(unlogged) > 0 {
		return fmt.Errorf("turns under a lock reported %v, and the log holds %q", reported, log)
	}
	final, err := strconv.Atoi(strings.TrimSpace(counter))
	if err != nil || final < last || final > turns {
		return errors.Join(err, fmt.Errorf("after %d turns under a lock the counter is %q, and the log holds %q", turns, counter, log))
	}
	if len(reported) == 0 {
		return errUndecided
	}
	return nil
}
