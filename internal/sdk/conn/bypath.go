package conn

import "github.com/coppicefs/coppice/api"

// NewLockByPath is NewLock for an owner whose writes name a path, and do not follow the file: see api.ByPath.
func (c *Conn) NewLockByPath(flock bool) *Lock {
	l := c.NewLock(flock)
	l.number |= api.ByPath
	return l
}
