package s3api

// A key implies its directories, and a file may be private only because of one of them. So an upload is refused if that
// one has left its place, and a directory that a copy implies is as private as the one that it stands for.

import (
	"fmt"
	"maps"
	"strconv"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/sdk/privacy"
)

// These fields of a label say what a write knows of the directories above its key.
const (
	keeperPrefix = "keeper-" // A depth follows. The value is the id and the ownership of the key's keeper when the upload began.
	modelPrefix  = "model-"  // A height above the key follows. The value is the ownership of the source's directory there.

	maxModels = 16 // Only so many of a source's private directories are noted, the nearest first.
)

// noteKeeper returns a label that says which directory keeps the place private, if any does.
func (s sight) noteKeeper() label {
	var dirs []*api.Entry
	for _, step := range s.trail[:len(s.trail)-1] {
		dirs = append(dirs, step.Entry)
	}
	depth := privacy.Keeper(dirs)
	if depth <= 0 { // No key implies a bucket.
		return nil
	}
	return label{keeperPrefix + strconv.Itoa(depth): fmt.Sprintf("%x %s", dirs[depth].Id, ownershipOf(dirs[depth]))}
}

// noteModels returns a label that has the private directories of a copy's source.
func (s sight) noteModels() label {
	l := label{}
	for i := len(s.trail) - 1; i >= 0 && len(l) < maxModels; i-- {
		dir := s.trail[i].Entry
		if !privacy.IsPrivate(dir) {
			continue
		}
		// A group that nobody chose gives way to that of a setgid directory, as when a lab copies a run to another's.
		inherited := i == 0 || s.trail[i-1].GetMode()&setgid != 0 && groupOf(s.trail[i-1].Entry) == groupOf(dir)
		l[modelPrefix+strconv.Itoa(len(s.trail)-1-i)] = fmt.Sprint(ownershipOf(dir), " ", inherited)
	}
	return l
}

func groupOf(e *api.Entry) string { return string(e.GetAttrs()[api.GIDAttr]) }

func ownershipOf(e *api.Entry) string {
	return fmt.Sprintf("%d %s %s", e.GetMode(), e.GetAttrs()[api.UIDAttr], groupOf(e))
}

// knowing returns the sight of a write that has some notes.
func (s sight) knowing(notes ...label) sight {
	s.notes = label{}
	for _, l := range notes {
		maps.Copy(s.notes, l)
	}
	return s
}

// makeRoom adds the directories that are missing above the place.
func (s sight) makeRoom(tx *client.Tx) error {
	steps := s.steps()
	for i, step := range s.trail[:len(s.trail)-1] {
		if step.Entry != nil && !step.IsDir() {
			return errParentIsFile
		}
		if id, ownership, keeps := strings.Cut(s.notes[keeperPrefix+strconv.Itoa(i)], " "); keeps {
			if step.Entry == nil || fmt.Sprintf("%x", step.Id) != id && ownershipOf(step.Entry) != ownership {
				return api.Errorf(client.ErrBusy, steps[i], "this private directory was moved or removed during the upload")
			}
			tx.IfSame(steps[i], s.seen)
		}
		if !client.Absent(step.Err) {
			continue
		}
		if s.trail[i-1].Entry != nil {
			tx.IfSame(steps[i-1], s.seen) // Otherwise a directory that has just gone would come back, with the usual mode.
		}
		m := s.afterModel(len(steps)-1-i, client.Metadata{Attrs: impliedAttrs})
		tx.Mkdir(steps[i], client.MkdirOptions{Parents: true, Metadata: m})
	}
	return nil
}

// afterModel returns the metadata for a new directory at some height above the place.
func (s sight) afterModel(height int, m client.Metadata) client.Metadata {
	model := strings.Split(s.notes[modelPrefix+strconv.Itoa(height)], " ")
	if len(model) != 4 {
		return m
	}
	mode, uid, gid, inherited := model[0], model[1], model[2], model[3] == "true"
	m.Defaults = &api.Defaults{OfSource: true, Mode: parseID(mode), Uid: parseID(uid), Gid: parseID(gid)}
	if !inherited {
		m.Attrs = maps.Clone(m.Attrs)
		m.Attrs[api.GIDAttr] = []byte(gid)
	}
	return m
}
