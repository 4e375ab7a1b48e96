//go:build linux

package workspace

// Linux tells of a process's files by their paths in the mount namespace in which they were opened. A container has the
// task's directory at a path of its own choice, which only its table of mounts shows.

import (
	"bytes"
	"cmp"
	"maps"
	"os"
	"path/filepath"
	"strings"

	"github.com/coppicefs/coppice/api"
)

// window is a local path that shows the task's directory, or the part of it that has a path in it.
type window struct{ local, path string }

// places are all the windows of some processes. Since those may have different tables of mounts, a local path may
// lead through several.
type places map[window]bool

// placesFor returns the view's own windows, and those that the task's processes have made.
func (v *view) placesFor(members []process) places {
	type table struct{ namespace, root string }
	all, read := places{}, map[table]bool{}
	maps.Copy(all, v.places)
	for _, p := range members {
		own := table{p.link("ns/mnt"), p.link("root")}
		if read[own] {
			continue
		}
		text, _ := os.ReadFile(p.file("mountinfo")) // It may have ended, and then another's serves.
		mounts, _ := readMounts(bytes.NewReader(text))
		read[own] = len(mounts) > 0
		for _, m := range mounts {
			if m.overlay && m.source == viewSource {
				all[window{filepath.Join(own.root, m.dir), m.root}] = true
			}
		}
	}
	return all
}

// pathsOf returns where a local path may lead in the task's directory.
func (all places) pathsOf(local string) (paths []string) {
	for w := range all {
		if api.Within(local, w.local) {
			paths = append(paths, filepath.Join(w.path, strings.TrimPrefix(local, w.local)))
		}
	}
	return paths
}

func (all places) contain(local string) bool { return len(all.pathsOf(local)) > 0 }

// writtenFile is open or mapped for writing. Its path starts from the task's directory.
type writtenFile struct {
	path       string
	descriptor string // This leads to the file, unless it is only mapped.
}

// writtenBy returns the task's files that p can write. It leaves out the supervisor's own streams, which may have the
// paths of files that the view has covered. It fails for a process that Linux hides.
func (all places) writtenBy(p, self process) (files []writtenFile, err error) {
	descriptors, openErr := p.openForWriting()
	for _, descriptor := range descriptors {
		local, _ := os.Readlink(descriptor)
		for _, path := range all.pathsOf(local) {
			if local != self.link("fd/1") && local != self.link("fd/2") {
				files = append(files, writtenFile{path, descriptor})
			}
		}
	}
	mapped, mappedErr := p.mappedForWriting()
	for _, local := range mapped {
		for _, path := range all.pathsOf(local) {
			files = append(files, writtenFile{path: path})
		}
	}
	return files, cmp.Or(openErr, mappedErr)
}
