//go:build linux

package mount

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
)

func TestTheKernelIsMadeToForgetOnlyWhatIsNotInUse(t *testing.T) {
	for name, prune := range map[string]func(*fileSystem, string) error{
		"the oldest": func(f *fileSystem, _ string) error {
			f.table.locked(func() { f.table.aging = append(f.table.aging, make([]uint64, maxAging)...) })
			return f.kernel().Prune([]uint64{0})
		},
		"all": func(f *fileSystem, dir string) error { return f.kernel().PruneAll(deviceOf(dir)) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			m := r.mount(Config{AllowOther: os.Geteuid() == 0}) // A new file then changes its number.
			for i := range 10 {
				r.replace(fmt.Sprint("/dir/", i), "text")
				r.stat(m.at(fmt.Sprint("dir/", i)))
			}
			r.write(m.at("dir/made"), "text")
			r.settle()
			open := r.openToRead(m.at("dir/0"))
			err := prune(m.fs, m.dir)
			if errors.Is(err, syscall.EINVAL) { // The kernel is older than 6.18.
				err = m.fs.kernel().PruneAll(deviceOf(m.dir))
			}
			if os.Geteuid() != 0 && errors.Is(err, syscall.EPERM) {
				t.Skip("this user may not mount")
			}
			r.ok(err)
			r.await("only the open file and its directories are left", func() (done bool) {
				m.fs.table.locked(func() { done = len(m.fs.table.nodes) == 3 })
				return done
			})
			r.reads(open, "text")
			r.shows(m.at("dir/1"), "text")
		})
	}
}
