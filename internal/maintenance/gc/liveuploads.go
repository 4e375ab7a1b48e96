package gc

// The parts of an upload through S3 are plain files, in the directory that its token may write. Expiry must leave them.

import (
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

// maxSearched bounds the directories with subdirectories that one search for uploads keeps in memory.
// A tree that has more expires in parts.
var maxSearched = 200_000

// isLiveUpload reports whether a path is that of an upload through S3 which can still be completed.
func (s search) isLiveUpload(path string) (bool, error) {
	name := path[strings.LastIndexByte(path, '/')+1:]
	if !strings.HasPrefix(name, api.UploadPrefix) {
		return false, nil
	}
	return catalog.Leases.Has(s.catalog, namespace.WriteLeaseOf(api.UploadLease(name)).String())
}

// mayHaveLiveUpload searches beneath an entry, from the top down. No upload can be completed in a damaged directory.
func (s search) mayHaveLiveUpload(top *namespace.Entry) (bool, error) {
	var queue []*namespace.Entry
	queued := map[any]bool{} // Clones share their entries, so there may be more paths than could ever be read.
	enqueue := func(dir *namespace.Entry) {
		if !dir.HasEntries() || dir.Dirs == 0 {
			return
		}
		var entries any = dir.Children
		if ref := dir.Children.Ref(); ref != nil {
			entries = ref.Hash
		}
		if !queued[entries] {
			queued[entries] = true
			queue = append(queue, dir)
		}
	}
	for enqueue(top); len(queue) > 0; queue = queue[1:] {
		if found, err := s.isHomeOfLiveUpload(queue[0]); unlessDamage(err) != nil || found {
			return found, err
		}
		for child, err := range s.tree.List(queue[0], namespace.Listing{}) {
			if unlessDamage(err) != nil {
				return false, err
			}
			if err != nil {
				break
			}
			if len(queued) > maxSearched {
				return true, nil
			}
			enqueue(child.Entry)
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
