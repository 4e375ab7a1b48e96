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

// MayLockExclusively reports whether token may make a lock exclusive, now that its file is at path.
func MayLockExclusively(token *api.Token, path string) bool { return rights{token}.has(write, path) }
