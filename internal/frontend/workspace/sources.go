//go:build linux

package workspace

// On a mount, cp -p, gzip, rsync -a and sed -i give their new file the group of its source. In a user namespace they
// cannot, and copy only the mode. So the supervisor notes the group of all that the command reads, and takes a new
// entry for a copy if it has the time of such a source, or the mode of one that has lost its name. Cp -p copies the
// time of access too, which a mount shows as that of the last change. That one outlasts an edit of the copy.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/localmode"
)

const (
	sourcesName = "sources"
	maxSources  = 1 << 20
)

// source is an entry that the command has opened or listed, and that only some groups may read.
type source struct {
	Mtime int64
	GID   uint32
	Mode  uint32 // This has the permissions of a file, and is 0 for a directory.
}

// sourceLog writes each source to the work before the command can read it, so that a later process knows them too.
type sourceLog struct {
	mu     sync.Mutex
	file   *os.File // It is nil unless sources are being noted.
	noted  map[source]bool
	within []uint32 // Only members of these groups can enter the task's directory, so their files are no secret there.
}

func (l *sourceLog) start(dir string, top *api.Entry) (err error) {
	l.noted, l.within = map[source]bool{}, admitted(nil, accessOf(top))
	l.file, err = os.OpenFile(filepath.Join(dir, sourcesName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	return err
}

// admitted adds the group of a directory to some others, if it keeps out all who are not its members.
func admitted(groups []uint32, dir access) []uint32 {
	if shield := localmode.ShieldOf(dir.mode, dir.gid); shield.Shuts != 0 && shield != localmode.OwnerOnly {
		return append(slices.Clone(groups), dir.gid)
	}
	return groups
}

// note removes the log once that is incomplete. Any new entry then counts as a copy.
func (l *sourceLog) note(e *api.Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := source{Mtime: e.GetMtimeNs(), GID: accessOf(e).gid}
	if e.GetKind() == api.Kind_FILE {
		s.Mode = e.GetMode() & 0o777
	}
	if l.file == nil || !localmode.Restricts(e.GetMode()) || slices.Contains(l.within, s.GID) || l.noted[s] {
		return
	}
	l.noted[s] = true
	if binary.Write(l.file, binary.LittleEndian, s) != nil || len(l.noted) > maxSources {
		_ = errors.Join(os.Remove(l.file.Name()), l.file.Close())
		l.file, l.noted = nil, nil
	}
}

// sources has the groups of what a command has read.
type sources struct {
	unknown  bool
	byTime   map[int64][]uint32
	byMode   map[uint32][]uint32
	departed map[uint32][]uint32 // These are of the files that have also lost their names, by mode.
}

func (w *work) readSources() *sources {
	data, err := os.ReadFile(filepath.Join(w.dir, sourcesName))
	all := &sources{unknown: err != nil, byTime: map[int64][]uint32{}, byMode: map[uint32][]uint32{}, departed: map[uint32][]uint32{}}
	var s source
	for in := bytes.NewReader(data); binary.Read(in, binary.LittleEndian, &s) == nil; {
		addGroup(all.byMode, s.Mode, s.GID)
		for _, unit := range []int64{1, 1e3, 1e9} { // Some programs copy only the microseconds, and tar the seconds.
			addGroup(all.byTime, s.Mtime/unit*unit, s.GID)
		}
	}
	return all
}

func addGroup[K comparable](groups map[K][]uint32, key K, gid uint32) {
	if !slices.Contains(groups[key], gid) {
		groups[key] = append(groups[key], gid)
	}
}

func (all *sources) noteDepartures(gone *departures) {
	for _, e := range gone.entries {
		mode, gid := e.GetMode()&0o777, accessOf(e).gid
		if e.GetKind() == api.Kind_FILE && slices.Contains(all.byMode[mode], gid) {
			addGroup(all.departed, mode, gid)
		}
	}
}

func hasOthers(groups, known []uint32) bool {
	return slices.ContainsFunc(groups, func(gid uint32) bool { return !slices.Contains(known, gid) })
}

// hasTimeOfOthers reports whether a node has the time of a source that is of none of some groups.
func (all *sources) hasTimeOfOthers(n *node, known []uint32) bool {
	return all.unknown || hasOthers(all.byTime[n.mtime], known) || hasOthers(all.byTime[n.atime], known)
}

// isCopyOfOthers reports whether a new node counts as the copy of a source that is of none of some groups.
func (all *sources) isCopyOfOthers(n *node, known []uint32) bool {
	return all.hasTimeOfOthers(n, known) || n.is(unix.S_IFREG) && hasOthers(all.departed[n.mode&0o777], known)
}

// isEditOf reports whether a new file that has taken the place of another can only have its mode from that one's group.
func (all *sources) isEditOf(n *node, former *api.Entry, known []uint32) bool {
	known = append(slices.Clone(known), accessOf(former).gid)
	mode := n.mode & 0o777
	return former.GetMode()&0o777 == mode && localmode.GroupMatters(mode) &&
		!all.hasTimeOfOthers(n, known) && !hasOthers(all.byMode[mode], known)
}
