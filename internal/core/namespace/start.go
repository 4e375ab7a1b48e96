package namespace

import "strings"

// Start is an entry at which lookups of the paths beneath it begin, so that the way to it is walked only once.
type Start struct {
	Found
	Path string
}

// StartAt is Identify, for a path from which further lookups are to start.
func (r Reader) StartAt(root *Entry, path string) (Start, error) {
	found, err := r.Identify(root, path)
	return Start{found, path}, err
}

// skip returns where the names beneath the start begin, in a path at or beneath it.
func (s Start) skip(path string) int { return min(len(strings.TrimSuffix(s.Path, "/"))+1, len(path)) }

// IdentifyFrom is Identify, for a full path at or beneath a start.
func (r Reader) IdentifyFrom(s Start, path string) (Found, error) {
	return r.descend(s.Found, path, s.skip(path), nil)
}

// taken is by how much some quotas leave less room than no quota does.
// A directory without one takes nothing, or it would tell its totals to a caller who may not read them.
type taken struct{ bytes, entries uint64 }

func (t *taken) add(dir *Entry) {
	by := func(have, quota uint64) uint64 {
		if quota == 0 {
			return 0
		}
		return maxTotal - min(quota-min(have, quota), maxTotal)
	}
	if quotas := dir.Extra; quotas != nil {
		t.bytes = max(t.bytes, by(dir.Size, quotas.QuotaBytes))
		t.entries = max(t.entries, by(dir.Files+dir.Dirs, quotas.QuotaEntries))
	}
}

// Room returns how many more bytes and entries the quotas above path allow.
// The path is at or beneath the start, and need not exist.
func (r Reader) Room(s Start, path string) (bytes, entries uint64, err error) {
	t, dir := s.taken, s.Entry
	if path == "/" {
		t.add(dir)
	}
	for rest := path[s.skip(path):]; rest != "" && dir != nil && dir.IsDir(); {
		t.add(dir)
		var name string
		name, rest, _ = strings.Cut(rest, "/")
		if rest == "" {
			break
		}
		if dir, _, err = r.Get(dir.Children, name); err != nil {
			return 0, 0, err
		}
	}
	return maxTotal - t.bytes, maxTotal - t.entries, nil
}

// ByteQuota returns how many bytes the quotas on and above some paths let them hold together, or 0 if one has no bound.
// The paths need not exist.
func (r Reader) ByteQuota(root *Entry, paths []string) (uint64, error) {
	var sum uint64
	counted := map[string]bool{}
	for _, path := range paths {
		quota, holder, err := r.tightestQuota(root, path)
		if err != nil || quota == 0 {
			return 0, err
		}
		if !counted[holder] {
			counted[holder] = true
			sum = min(sum+min(quota, maxTotal), maxTotal)
		}
	}
	return sum, nil
}

// tightestQuota returns the lowest quota of bytes on or above a path, and the directory that has it.
func (r Reader) tightestQuota(dir *Entry, path string) (quota uint64, holder string, err error) {
	for rest := path[1:]; dir != nil && dir.IsDir(); {
		if x := dir.Extra; x != nil && x.QuotaBytes != 0 && (quota == 0 || x.QuotaBytes < quota) {
			quota, holder = x.QuotaBytes, strings.TrimSuffix(path[:len(path)-len(rest)], "/")
		}
		if rest == "" {
			break
		}
		var name string
		name, rest, _ = strings.Cut(rest, "/")
		if dir, _, err = r.Get(dir.Children, name); err != nil {
			return 0, "", err
		}
	}
	return quota, holder, nil
}
