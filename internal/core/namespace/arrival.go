package namespace

// An arrival is an entry that a move has put where it is. No delete may take one that its caller cannot know of.
// There are two tests, for the two ways in which a delete comes:
//
//   - One that goes entry by entry sends the version at which it began to look, and is refused what has arrived since.
//   - One that takes a whole directory is refused after any change, by its guard. If its caller has not looked at all,
//     it also asks that nothing has arrived of late.

import (
	"slices"
	"strings"

	"github.com/coppicefs/coppice/api"
)

// checkLook refuses to remove the entry at p if a move has brought it there since a look, which may be nil.
func (e *Editor) checkLook(p place, look *api.Look) error {
	if look == nil {
		return nil
	}
	steps := slices.Concat(p.dirs, []*Entry{p.entry})
	if e.top != nil {
		steps = slices.Concat(e.above, steps[1:])
	}
	if depth := uint64(look.GetDepth()); depth != 0 && depth < uint64(len(steps)) {
		steps = steps[uint64(len(steps))-depth:]
	}
	path, newest := p.path, uint64(0)
	for _, step := range slices.Backward(steps) {
		// A directory has not brought along what was put into it afterwards.
		if step.Moved != 0 && step.Attached > look.GetVersion() && step.Attached >= newest {
			return api.Errorf(api.Code_BUSY, path, "it was moved there in version %d, after the delete had begun to look", step.Attached)
		}
		newest = max(newest, step.Attached)
		path = path[:max(strings.LastIndexByte(path, '/'), 0)]
	}
	return nil
}

// CheckSettled refuses a path if its entry, a directory above it or anything beneath it has arrived at or after a Unix time.
func (e *Editor) CheckSettled(path string, fromS int64) error {
	found, err := e.reader().Lookup(e.root, path)
	if err != nil {
		return err
	}
	if when := max(found.PathMoved, found.Arrived); when != 0 && int64(when) >= fromS {
		return api.Errorf(api.Code_BUSY, path, "something has just been moved there")
	}
	return nil
}
