//go:build linux

package mount

import (
	"context"
	"path"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
)

// unbounded is the size of a directory with no quota, in bytes.
const unbounded = 1 << 60

// capacity is a bound on bytes or on entries, and how much counts against it.
type capacity struct{ limit, used uint64 }

func (c capacity) free() uint64 { return c.limit - min(c.used, c.limit) }

// tighter returns the one that has less room. A limit of 0 is no limit.
func (c capacity) tighter(d capacity) capacity {
	if d.limit != 0 && d.free() < c.free() {
		return d
	}
	return c
}

// StatFs reports the quota with the least room, of those on and above the directory that is asked about.
// If there is none, it reports the totals of the mount's root.
func (f *fileNames) StatFs(signal <-chan struct{}, in *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	c := f.looking(signal, in.Pid)
	bytes, entries, err := f.capacities(c, f.table.node(in.NodeId))
	if err != nil {
		return c.end(err)
	}
	*out = fuse.StatfsOut{
		Bsize: blockSize, Frsize: blockSize, NameLen: api.MaxName,
		Blocks: bytes.limit / blockSize, Bfree: bytes.free() / blockSize, Bavail: bytes.free() / blockSize,
		Files: entries.limit, Ffree: entries.free(),
	}
	return c.end(nil)
}

func (f *fileNames) capacities(ctx context.Context, n *node) (bytes, entries capacity, err error) {
	root := f.table.node(fuse.FUSE_ROOT_ID)
	s, err := f.look(ctx, n)
	if isGone(err) {
		s, err = f.look(ctx, root)
	}
	if err != nil {
		return bytes, entries, err
	}
	if s.Kind != api.Kind_DIRECTORY {
		s.path = path.Dir(s.path)
	}
	paths := []string{f.pathOf(root), s.path}
	for p := s.path; p != "/"; p = path.Dir(p) {
		paths = append(paths, path.Dir(p))
	}
	stats, err := f.conn.Stat(ctx, &api.Stat{Paths: paths, At: f.at, Allowances: true, AsIs: true})
	if err != nil {
		return bytes, entries, err
	}
	var infos []*api.Entry
	for _, found := range stats.Found {
		infos = append(infos, found.GetEntry())
	}
	bytes = capacity{unbounded, infos[0].GetSize()}
	entries = capacity{unbounded / blockSize, entriesIn(infos[0])}
	for _, info := range infos[1:] {
		bytes = bytes.tighter(capacity{info.GetQuota().GetBytes(), info.GetSize()})
		entries = entries.tighter(capacity{info.GetQuota().GetEntries(), entriesIn(info)})
	}
	// A quota on a directory that the token may not read shows only as the room that is left under it.
	if own, room := infos[1], stats.Found[1].GetAllowance(); room.GetWrite() {
		if room.Bytes < bytes.free() {
			bytes = capacity{own.GetSize() + room.Bytes, own.GetSize()}
		}
		if room.Entries < entries.free() {
			entries = capacity{entriesIn(own) + room.Entries, entriesIn(own)}
		}
	}
	return bytes, entries, nil
}

func entriesIn(info *api.Entry) uint64 { return info.GetFiles() + info.GetDirectories() }
