package gc

// The parts of an upload through S3 are plain files, in the directory that its token may write. Expiry must leave them.

import (
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

// maxSearched bounds the entries that are read to find the directories in which to look for uploads.
// With clones, there may be more than could ever be read.
const maxSearched = 10_000

// isLiveUpload reports whether a path is that of an upload through S3 which can still be completed.
func (s search) isLiveUpload(path string) (bool, error) {
	name := path[strings.LastIndexByte(path, '/')+1:]
	if !strings.HasPrefix(name, api.UploadPrefix) {
		return false, nil
	}
	return catalog.Leases.Has(s.catalog, namespace.WriteLeaseOf(api.UploadLease(name)).String())
}

// hasLiveUpload searches beneath an entry, from the top down. No upload can be completed in a damaged directory.
func (s search) hasLiveUpload(top *namespace.Entry) (bool, error) {
	left := maxSearched
	for queue := []*namespace.Entry{top}; len(queue) > 0; queue = queue[1:] {
		dir := queue[0]
		if !dir.HasEntries() || dir.Dirs == 0 {
			continue
		}
		if found, err := s.isHomeOfLiveUpload(dir); unlessDamage(err) != nil || found {
			return found, err
		}
		for child, err := range s.tree.List(dir, namespace.Listing{}) {
			if unlessDamage(err) != nil {
				return false, err
			}
			if err != nil || left == 0 {
				break
			}
			left--
			queue = append(queue, child.Entry)
		}
	}
	return false, nil
}

func (s search) isHomeOfLiveUpload(dir *namespace.Entry) (bool, error) {
	for child, err := range s.tree.List(dir, namespace.Listing{After: api.UploadPrefix}) {
		if err != nil || !strings.HasPrefix(child.Name, api.UploadPrefix) {
			return false, err
		}
		if live, err := s.isLiveUpload(child.Name); err != nil || live {
			return live, err
		}
	}
	return false, nil
}
