package claims

import (
	"cmp"
	"path"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

// HasLiveWriter reports whether a file is being written, or a task is running in a directory.
func HasLiveWriter(b catalog.Catalog, e *namespace.Entry) (bool, error) {
	for w := range e.Named() {
		if w.Resting {
			continue
		}
		if lease, err := writersLease(b, w.Lease); err != nil || lease != nil {
			return lease != nil, err
		}
	}
	return false, nil
}

// InTask reports whether a task is running in some directory above an entry.
func InTask(b catalog.Catalog, r namespace.Reader, root *namespace.Entry, entry string) (bool, error) {
	for dir := entry; dir != "/"; {
		dir = path.Dir(dir)
		found, err := r.Lookup(root, dir)
		if err != nil {
			return false, err
		}
		if live, err := HasLiveWriter(b, found.Entry); err != nil || live {
			return live, err
		}
	}
	return false, nil
}

// CheckUnused fails as BUSY if an entry is in a use that leaves its stamps alone: by a lock, or by a task above it.
func CheckUnused(b catalog.Catalog, r namespace.Reader, root *namespace.Entry, entry string) error {
	locked, lockErr := Any(b, entry)
	inTask, taskErr := InTask(b, r, root, entry)
	if err := cmp.Or(lockErr, taskErr); err != nil || !locked && !inTask {
		return err
	}
	return api.Errorf(api.Code_BUSY, entry, "it is locked, or a task is running there")
}
