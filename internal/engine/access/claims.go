package access

import "github.com/coppicefs/coppice/api"

// claim says whether the token may do an operation on locks and marks. A claim can be
// changed only under the token's own lease, so giving one up needs no right.
func (r rights) claim(op *api.Op) *api.Error {
	lock, mark := op.GetLock(), op.GetMark()
	switch {
	case op.GetTakeClaimLease() != nil && r.needSomewhere(write) != nil:
		return r.needSomewhere(read)
	case mark != nil && !mark.GetFinish():
		return r.need(write, mark.GetPath())
	case lock.GetPath() == "":
		return nil
	case api.AnyExclusive(lock.GetRanges()):
		return r.need(write, lock.GetPath())
	}
	return r.need(read, lock.GetPath())
}

// MayWrite reports whether token may write at a path that only the committer knows, such as that to which a locked file has moved.
func MayWrite(token *api.Token, path string) bool { return rights{token}.has(write, path) }
