package namespace

// An arrival is an entry that a move has put where it is. No delete may take one that its caller cannot know of.
// There are two tests, for the two ways in which a delete comes:
//
//   - One that goes entry by entry sends the version at which it began to look, and is refused what has arrived since.
//     If its listing is not known, it is refused what has arrived of late.
//   - One that takes a whole directory is refused after any change, by its guard. If its caller has not looked at all,
//     it also asks that nothing has arrived of late.

import (
	"iter"
	"path"
	"slices"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/codec"
)

// journey says from how far away moves have brought an entry. It tells a result that was moved into a run
// from a file that was made there and renamed.
type journey struct {
	entered uint64 // This version put it into its directory. It is 0 if no journey is recorded.
	reach   uint32 // It has been outside so many of the directories above it, counted from its own.
	staged  bool   // It was made in a task's stage, and has only come out of that.
}

const (
	// anywhere is a reach that is longer than any path.
	anywhere = 1<<14 - 1
	// stagedBit is added to the stored reach.
	stagedBit = anywhere + 1
)

func (i *identity) hasJourney() bool { return i != nil && i.journey.entered != 0 }

func (j journey) append(b []byte) []byte {
	reach := uint64(j.reach)
	if j.staged {
		reach |= stagedBit
	}
	return codec.AppendUint(codec.AppendUint(b, j.entered), reach)
}

func decodeJourney(in *codec.Reader) journey {
	entered, reach := in.Uint(), in.Uint32()
	j := journey{entered, reach &^ stagedBit, reach&stagedBit != 0}
	if j.entered == 0 || j.reach > anywhere {
		in.Fail()
	}
	return j
}

// ForgetJourney makes a move, and the entry that it has linked, what they were in format 6. It is for tests of that format.
func (c *Change) ForgetJourney() {
	if c.ident != nil {
		c.ident.journey = journey{}
	}
}

// journey assumes the longest for a move of a format before 7, which recorded none.
func (e *Entry) journey() journey {
	switch {
	case e.Moved == 0:
		return journey{entered: max(e.Attached, 1)}
	case e.ident.hasJourney():
		return e.ident.journey
	}
	return journey{entered: e.Attached, reach: anywhere}
}

// entered returns the version in which a move has brought e from another directory, or 0 if it was made in its own.
func (e *Entry) entered() uint64 {
	j := e.journey()
	if e.Moved == 0 || j.reach == 0 && j.entered <= e.Born() {
		return 0
	}
	return j.entered
}

// journeyOf returns the journey of the entry at from, once it has been moved.
func (e *Editor) journeyOf(from, to place) journey {
	common := shared(from, to)
	if common == len(from.dirs) && common == len(to.dirs) {
		return from.entry.journey()
	}
	// It has always been within so many of the directories, from the top. Those that it leaves may have carried it in.
	always := min(common, len(from.dirs)-int(from.entry.journey().reach))
	for level := common; level < len(from.dirs); level++ {
		always = min(always, level-int(from.dirs[level].journey().reach))
	}
	above := strings.Split(path.Dir(from.path), "/")
	left := above[max(len(above)-(len(from.dirs)-common), 0):]
	staged := from.entry.Moved == 0 && slices.ContainsFunc(left, api.IsStageName)
	return journey{e.version, uint32(min(len(to.dirs)-always, anywhere)), staged}
}

// movedStep is one of the steps to an entry, which a move has put where it is with the entry in it.
type movedStep struct {
	*Entry
	parent *Entry
	path   string
	height int // It is so many levels above the entry.
}

// movedSteps yields the steps to the entry at p whose moves have brought it there, from the entry upwards.
func (e *Editor) movedSteps(p place) iter.Seq[movedStep] {
	steps := slices.Concat(p.dirs, []*Entry{p.entry})
	if e.top != nil {
		steps = slices.Concat(e.above, steps[1:])
	}
	slices.Reverse(steps)
	return func(yield func(movedStep) bool) {
		at, made, attached := p.path, uint64(0), uint64(0)
		for height, step := range steps[:len(steps)-1] {
			// A directory has not brought along what was made or cloned in it afterwards.
			brought := step.Moved != 0 && step.Attached >= made
			if brought && !yield(movedStep{step, steps[height+1], at, height}) {
				return
			}
			if step.Born() > attached {
				made = step.Born()
			}
			attached = max(attached, step.Attached)
			at = at[:max(strings.LastIndexByte(at, '/'), 0)]
		}
	}
}

// isWithin reports whether a step is one of so many at the end of the path. A depth of 0 takes in all.
func (s movedStep) isWithin(depth uint32) bool { return depth == 0 || uint32(s.height) < depth }

// checkLook refuses to remove the entry at p if a move has brought it there since a look, which may be nil.
func (e *Editor) checkLook(p place, look *api.Look) error {
	if look == nil {
		return nil
	}
	for step := range e.movedSteps(p) {
		if step.arrivedSince(look) {
			return api.Errorf(api.Code_BUSY, step.path, "it was moved there in version %d, after the delete had begun to look", step.Attached)
		}
	}
	return nil
}

// arrivedSince reports whether a look counts the step's move.
func (s movedStep) arrivedSince(look *api.Look) bool {
	if look.GetVersion() != 0 && s.Attached > look.GetVersion() && s.isWithin(look.GetDepth()) {
		return true
	}
	j, versions := s.journey(), look.GetEntered()
	reach := int(j.reach)
	if reach == 0 && s.enteredAt() != 0 {
		reach = 1 // It has come up from a subdirectory, which the delete may have been going to leave.
	}
	crossed := versions[min(s.height, len(versions)):min(s.height+reach, len(versions))]
	return slices.ContainsFunc(crossed, func(version uint64) bool { return version != 0 && j.entered > version })
}

// enteredAt returns the latest Unix time at which the step may have come from another directory, or 0 if it has not.
func (s movedStep) enteredAt() uint32 {
	j := s.journey()
	switch {
	case j.staged:
		return 0 // A smaller task would have made it there.
	case s.entered() == 0:
		return 0 // It was made there, and has only been renamed.
	case j.reach > 0 && j.entered < s.Attached:
		return min(s.Moved, s.parent.Arrived) // Moved is the time of a later rename.
	}
	return s.Moved
}

// LastArrival returns the Unix time of the last move from another directory that has brought an entry to a path,
// or 0. It leaves out the moves that recent does, and a directory that is not empty, which no plain removal takes.
func (e *Editor) LastArrival(path string, recent *api.Recent) (int64, error) {
	at, err := e.walkToEntry(path, 0)
	if err != nil || at.entry.HasEntries() {
		return 0, err
	}
	var last uint32
	for step := range e.movedSteps(at) {
		if step.isWithin(recent.GetDepth()) && step.journey().entered > recent.GetKnown() {
			last = max(last, step.enteredAt())
		}
	}
	return int64(last), nil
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
