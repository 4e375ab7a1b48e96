package commit

import (
	"strings"

	"github.com/coppicefs/coppice/api"
)

// A write is charged for the nodes that it copies and makes (see namespace.Editor.Work), unless it is one step on a short path.
// What goes beyond an allowance, which ordinary writes stay within, counts in three places:
//
//   - A write is refused, and undone, once its work passes maxWriteWork.
//   - A batch takes no further such writes of a token once its own have come to maxBatchWork. They wait for the next.
//   - It is part of the commit's weight, so it brings the next checkpoint forward, and counts against the bound of the tail.
const (
	maxWriteWork = 256 << 20
	maxBatchWork = 32 << 20
	// Each write copies its paths from the root afresh, and the next one drops those copies. So that much is free.
	freeWork, freeWorkPerOp = 256 << 10, 4 << 10
	// shortPath is the most levels that a path may have for its write to go uncounted.
	shortPath = 64
)

var errTooCostly = api.Errorf(api.Code_INVALID, "",
	"this write would rewrite over %d MiB of directories: split it into smaller ones", maxWriteWork>>20)

// Work on claims counts against a batch too, but leaves nothing for a checkpoint. It is checked before each operation, not
// after, and not in a server's own writes: one unlock, or the end of a lease, must never be refused.
var errTooManyClaims = api.Errorf(api.Code_INVALID, "", "this write would compare too many locks: split it into smaller ones")

// excessWork returns the part of a request's work that is not free.
func excessWork(req *Request, work int) int {
	return max(work-freeWork-freeWorkPerOp*len(req.GetWrite().GetOps()), 0)
}

// isDeep reports whether op changes something at the end of a path that is not short.
func isDeep(op *api.Op) bool {
	deep := func(path string) bool { return len(path) > 2*shortPath && strings.Count(path, "/") > shortPath }
	_, path := Describe(op)
	return deep(path) || deep(op.GetMove().GetTo())
}
