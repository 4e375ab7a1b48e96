package namespace

import (
	"cmp"
	"math/bits"
	"strings"

	"github.com/coppicefs/coppice/api"
)

// Scope is a path at or beneath which lies all that a job reads or changes,
// but for the totals and stamps above. The root's is empty.
type Scope string

// ScopeOf returns the narrowest scope of a path.
func ScopeOf(path string) Scope { return Scope(strings.TrimSuffix(path, "/")) }

// With widens s to hold another path too.
func (s Scope) With(path string) Scope {
	t := ScopeOf(path)
	common := 0
	for common < min(len(s), len(t)) && s[common] == t[common] {
		common++
	}
	if s.nameEndsAt(common) && t.nameEndsAt(common) {
		return s[:common]
	}
	return s[:strings.LastIndexByte(string(s[:common]), '/')]
}

func (s Scope) nameEndsAt(i int) bool { return i == len(s) || s[i] == '/' }

// Compare gives the order that Spread needs, in which a scope comes just after all that it holds.
// That is the reverse of their order as plain bytes, if each had a final slash.
func (s Scope) Compare(t Scope) int {
	n := min(len(s), len(t))
	switch order := strings.Compare(string(t[:n]), string(s[:n])); {
	case order != 0 || len(s) == len(t):
		return order
	case len(s) == n:
		return cmp.Or(cmp.Compare(t[n], '/'), 1)
	default:
		return cmp.Or(cmp.Compare('/', s[n]), -1)
	}
}

// Scope returns the scope of c.
func (c *Change) Scope() Scope {
	if c.From != "" {
		return ScopeOf(c.Path).With(c.From)
	}
	return ScopeOf(c.Path)
}

// Growth returns the most that an operation other than a Copy can add to the totals of its scope.
func Growth(op *api.Op) Totals {
	if mkdir := op.GetMkdir(); mkdir != nil {
		return Totals{Dirs: uint64(strings.Count(mkdir.GetPath(), "/"))}
	}
	if patch := op.GetPatch(); patch != nil {
		return Totals{Bytes: patchGrowth(patch), Files: 1}
	}
	put := op.GetPut()
	bytes := uint64(len(put.GetData())+len(put.GetTarget())) + put.GetReference().GetSize()
	for _, chunk := range put.GetUpload().GetChunks() {
		bytes += chunk.GetSize()
	}
	return Totals{Bytes: bytes, Files: 1}
}

// Plus adds bounds on growth. Bytes stop at a figure that nothing has room for.
func (t Totals) Plus(u Totals) Totals {
	bytes, carry := bits.Add64(t.Bytes, u.Bytes, 0)
	if carry != 0 || bytes > maxTotal {
		bytes = maxTotal + 1
	}
	return Totals{bytes, t.Files + u.Files, t.Dirs + u.Dirs, t.Open + u.Open}
}
