package namespace

import (
	"errors"
	"strings"

	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/extent"
)

// The size of a request says little about what it costs. A clone shares its source's nodes, and each edit beneath it copies
// those on its path, with all that their other entries hold. Every such copy takes memory on every server, and is written by
// the next checkpoint. So an Editor counts where it copies or makes a node, in about the bytes that the node keeps alive.
const (
	nodeBytes  = 1 << 10 // This is for a node, the entry that leads to it, and its block.
	entryBytes = 224     // This is for a key and a decoded entry, without their strings.
	childBytes = 120     // This is for a key and a decoded ref.
	// copyWork is for the time that any copy takes, even one that replaces an earlier copy and so keeps nothing more.
	copyWork = 512
	// hashWork is for the time that deriving one id takes.
	hashWork = 64
)

// ErrTooCostly is how an edit fails once the Editor's work has passed its limit.
var ErrTooCostly = errors.New("the edits have passed their limit of work")

// meter is what an Editor's edits have cost so far.
type meter struct {
	kept  int
	work  int
	limit int // No path is followed further once work is beyond this; 0 means no limit.
}

// Kept returns about how much memory the nodes that e has made dirty keep alive.
func (e *Editor) Kept() int { return e.kept }

// Work returns a measure of the time and memory that e has spent, in which a unit is worth one byte that is kept.
func (e *Editor) Work() int { return e.work }

// Limit has edits fail with ErrTooCostly, and Prepare do no more, after about so much more work. The result lifts the limit.
func (e *Editor) Limit(more int) (lift func()) {
	e.limit = e.work + more
	return func() { e.limit = 0 }
}

func (m *meter) exhausted() bool { return m.limit != 0 && m.work > m.limit }

// part returns the meter for one of several Editors that share what is left of the limit.
func (m *meter) part(parts int) meter {
	if m.limit == 0 {
		return meter{}
	}
	return meter{limit: max((m.limit-m.work)/parts, 1)}
}

// join adds what a part has spent. If that has run out, so has the whole, so that the caller can tell that something was left undone.
func (m *meter) join(part meter) {
	m.kept += part.kept
	m.work += part.work
	if part.exhausted() {
		m.work = max(m.work, m.limit+1)
	}
}

func (m *meter) keep(bytes int) {
	m.kept += bytes
	m.work += bytes
}

// chargeWriters counts the copy of an entry's writers that c has made, if it changed any.
func (m *meter) chargeWriters(c *Change, entry *Entry) {
	if c.writers != "" {
		m.keep(len(entry.writerSet()))
	}
}

func (m *meter) chargeCopy(original btree.Node[*Entry], adds bool) {
	m.work += copyWork
	if !adds {
		return
	}
	bytes := nodeBytes + childBytes*len(original.Children) + entryBytes*len(original.Values)
	for _, key := range original.Keys {
		bytes += len(key.Text)
	}
	for _, fingerprints := range original.Fingerprints {
		bytes += len(fingerprints)
	}
	for _, entry := range original.Values {
		entry.Children.Share()
		bytes += entry.Extra.stringBytes()
		if entry.Form != Small || len(entry.Data) < minSharedBody {
			bytes += len(entry.Data)
		}
	}
	m.keep(bytes)
}

// Size returns about the most that c takes in its commit, or as the events that a watcher is sent.
// Those name each parent that it makes by its full path, which comes to the square of their number.
func (c *Change) Size() int {
	const fixedFields, perExtent = 96, 128
	if c.Type == 0 {
		return 0
	}
	size, path := len(c.From)+len(c.writers), c.Path
	for range c.Parents + 1 {
		size += fixedFields + len(c.Who) + len(c.Origin.GetUser()) + len(c.Origin.GetMachine()) + len(path)
		path = path[:max(0, strings.LastIndexByte(path, '/'))]
	}
	addExtent := func(x extent.Extent) { size += perExtent + len(x.Data) }
	if c.Entry != nil {
		size += c.Entry.StringBytes()
		c.Entry.Extents().Walk(addExtent, func(extent.Tree) { size += perExtent })
	}
	for _, edit := range c.Edits {
		size += fixedFields
		for _, x := range edit.Extents {
			addExtent(x)
		}
	}
	return size
}
