package history

import (
	"slices"
	"sync"

	"github.com/coppicefs/coppice/api"
)

// namings are the writes of all histories that name a version for one directory. They are the one way in which a history
// bears on another: once the horizon has passed such a version, a new pin on it succeeds, and holds only that directory.
type namings struct {
	mu  sync.Mutex
	all []*naming
}

// naming has the versions that such a write may have named, of which there is one once it has been answered.
type naming struct{ first, last uint64 }

// begin notes any such operations of a write that is about to be sent. Its end is to be called with the answer filled in.
func (n *namings) begin(r *Record) (end func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	var open []*naming
	for _, op := range r.Ops {
		name := op.GetNameVersion()
		switch {
		case name.GetPath() == "":
		case name.GetVersion() != 0:
			n.all = append(n.all, &naming{name.GetVersion(), name.GetVersion()})
		default:
			open = append(open, &naming{r.Floor + 1, ^uint64(0)})
		}
	}
	n.all = append(n.all, open...)
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		for _, named := range open {
			if r.Code == api.Code_OK {
				*named = naming{r.Version, r.Version}
			} else if !r.unknown() {
				*named = naming{}
			}
		}
	}
}

// mayHave reports whether a version may have been named for a directory.
func (n *namings) mayHave(version uint64) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.ContainsFunc(n.all, func(named *naming) bool { return named.first <= version && version <= named.last })
}
