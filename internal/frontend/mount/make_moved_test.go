//go:build linux

package mount

import (
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// makers are the calls that Linux does not repeat if the lookup of their new name is stale.
var makers = map[string]func(dir int, path string) error{
	"mkdir":   func(dir int, path string) error { return unix.Mkdirat(dir, path, 0o755) },
	"mknod":   func(dir int, path string) error { return unix.Mknodat(dir, path, unix.S_IFIFO|0o644, 0) },
	"symlink": func(dir int, path string) error { return unix.Symlinkat("/target", dir, path) },
	"link":    func(dir int, path string) error { return unix.Linkat(dir, "f", dir, path, 0) },
}

// workDirectory opens /project/work, and has the kernel remember sub in it.
func (r *rig) workDirectory(m mounted) int {
	r.replace("/project/work/f", "bytes")
	r.replace("/project/work/sub/f", "bytes")
	r.shows(m.at("project/work/sub/f"), "bytes")
	return int(r.openToRead(m.at("project/work")).Fd())
}

func TestWithACacheNamesCanBeMadeFromWithinAMovedDirectory(t *testing.T) {
	for name, create := range makers {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			m := r.mount(Config{Cache: time.Hour})
			r.needsToSeeCallers(m)
			dir := r.workDirectory(m)
			r.moves("/project", "/renamed")
			r.replace("/project/work/sub/other", "")
			for _, path := range []string{"a", "./b", "sub/c", "../d", "../work/sub/e"} {
				r.ok(create(dir, path))
				r.fails(create(dir, path), syscall.EEXIST)
			}
			r.lists(m.at("renamed"), "d", "work")
			r.lists(m.at("renamed/work"), "a", "b", "f", "sub")
			r.lists(m.at("renamed/work/sub"), "c", "e", "f")
		})
	}
}

func TestWithACacheNamesAreMadeInTheNewestDirectory(t *testing.T) {
	for name, create := range makers {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			m := r.mount(Config{Cache: time.Hour})
			r.needsToSeeCallers(m)
			dir := r.workDirectory(m)
			r.moves("/project/work/sub", "/archive")
			r.replace("/project/work/sub/other", "")
			r.ok(create(dir, "sub/a"))
			r.lists(m.at("project/work/sub"), "a", "other")
			r.lists(m.at("archive"), "f")
		})
	}
}

func TestWithACacheALinkFindsItsSourceInTheNewestDirectory(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{Cache: time.Hour})
	dir := r.workDirectory(m)
	r.moves("/project/work/sub", "/archive")
	r.replace("/project/work/sub/g", "new")
	r.ok(unix.Linkat(dir, "sub/g", dir, "g", 0))
	r.holds("/project/work/g", "new")
}

func TestWithACacheAnUnseenCallerCanMakeADirectoryFromWithinAMovedOne(t *testing.T) {
	known.Bug(t)
	r := newRig(t)
	m := r.mount(Config{Cache: time.Hour, blind: true})
	dir := r.workDirectory(m)
	r.moves("/project", "/renamed")
	r.ok(unix.Mkdirat(dir, "new", 0o755))
}

// copiesIntoTheNewestDirectory uses a target directory as cp and mv do.
func (r *rig) copiesIntoTheNewestDirectory(m mounted) {
	r.replace("/out/f", "old")
	r.shows(m.at("out/f"), "old")
	r.moves("/out", "/archive")
	r.replace("/out/other", "")
	dir, err := unix.Open(m.at("out"), unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	r.ok(err)
	defer unix.Close(dir)
	fd, err := unix.Openat(dir, "f", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC|unix.O_CLOEXEC, 0o644)
	r.ok(err)
	r.ok(unix.Close(fd))
	r.holds("/archive/f", "old")
	r.lists(m.at("out"), "f", "other")
}

func TestWithACacheACopyDoesNotGoToADirectoryThatWasMovedAside(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{Cache: time.Hour})
	r.needsToSeeCallers(m)
	r.copiesIntoTheNewestDirectory(m)
}

func TestWithACacheAnUnseenCallersCopyDoesNotGoToADirectoryThatWasMovedAside(t *testing.T) {
	known.Bug(t)
	r := newRig(t)
	m := r.mount(Config{Cache: time.Hour, blind: true})
	r.copiesIntoTheNewestDirectory(m)
}

func TestWithACacheAStatFindsWhatOnlyTheNewestDirectoryHas(t *testing.T) {
	for name, clear := range map[string]func(r *rig){
		"moved": func(r *rig) { r.moves("/out", "/archive") },
		"removed": func(r *rig) {
			for _, path := range []string{"/out/a/b/f", "/out/a/b", "/out/a", "/out"} {
				r.committed(r.other.Remove(r.Context(), path, client.RemoveOptions{}))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			m := r.mount(Config{Cache: time.Hour})
			r.replace("/out/a/b/f", "old")
			r.shows(m.at("out/a/b/f"), "old")
			clear(r)
			r.replace("/out/a/b/done", "")
			r.ok(unix.Stat(m.at("out/a/b/done"), &unix.Stat_t{}))
		})
	}
}
