package s3api

import (
	"github.com/versity/versitygw/s3err"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// conditions are the If-Match and If-None-Match of a write.
type conditions struct{ match, noneMatch *string }

// needNoLook reports whether a plain or an exclusive put checks them.
func (when conditions) needNoLook() bool {
	return when.match == nil && (when.noneMatch == nil || *when.noneMatch == "*")
}

// check refuses a write that cannot go to the place as it was seen. Otherwise
// it adds the directories that it needs, and a guard on what its conditions
// were checked against. It reports whether the write may replace a file.
func (when conditions) check(s sight, tx *client.Tx) (replace bool, err error) {
	o, exists := s.object()
	last := s.last()
	switch {
	case last.IsDir() && !s.folder && !isUnseen(last):
		return false, errIsDirectory
	case last.Entry != nil && !last.IsDir() && s.folder:
		return false, errParentIsFile
	case when.match != nil && !exists:
		return false, errNoSuchKey
	case when.match != nil && !o.matches(*when.match):
		return false, s3err.GetPreconditionFailedErr(s3err.ConditionIfMatch)
	case when.noneMatch != nil && exists && o.matches(*when.noneMatch):
		return false, s3err.GetPreconditionFailedErr(s3err.ConditionIfNoneMatch)
	}
	conditional := when != conditions{}
	if conditional && last.Entry != nil {
		tx.IfUnchanged(s.path, s.seen)
	}
	if last.IsDir() && !s.folder {
		tx.IfUnchanged(s.path, s.seen).Remove(s.path, client.RemoveOptions{Only: api.Kind_DIRECTORY})
	}
	return !conditional || exists, s.makeRoom(tx)
}

// isUnseen reports whether a directory is empty and is no object. No listing shows that, so it gives way to a key.
func isUnseen(dir client.Info) bool {
	return dir.Files+dir.Directories == 0 && dir.Attrs[labelAttr] == nil && dir.Quota == nil
}

// content is the bytes of a file that is about to be put: inline, or stored under a write lease.
type content struct {
	data       []byte
	writeLease *client.WriteLease
	chunks     []*client.Chunk
}

// put adds the write of an object to a transaction.
func (c content) put(s sight, tx *client.Tx, when conditions, m client.Metadata) error {
	replace, err := when.check(s, tx)
	switch {
	case err != nil:
		return err
	case s.folder && len(c.data)+len(c.chunks) > 0:
		return s3err.GetAPIError(s3err.ErrDirectoryObjectContainsData)
	case s.folder && s.last().IsDir():
		tx.IfSame(s.path, s.seen).Update(s.path, m)
	case s.folder:
		tx.Mkdir(s.path, client.MkdirOptions{Metadata: s.afterModel(0, m)})
	default:
		c.putFile(tx, s.path, client.PutOptions{Replace: replace, Metadata: m})
	}
	return nil
}

// putFile sends what it replaces to the trash.
func (c content) putFile(tx *client.Tx, path string, o client.PutOptions) {
	if c.writeLease != nil {
		tx.PutChunks(path, c.writeLease, c.chunks, o)
	} else {
		tx.Put(path, c.data, o)
	}
}
