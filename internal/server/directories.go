package server

import (
	"path"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/plan"
)

// Stat.nearby brings at most maxNearby directories, and looks at no more than maxScanned entries for them.
// It stops once they take maxNearbyBytes.
const maxNearby, maxScanned, maxNearbyBytes = 128, 512, 128 << 10

// directories finds Stats.directories, which have yet to be screened. They only save a mount later requests, so they
// never make this one wait or fail.
func (c *call) directories(v view, paths []string) (all []*api.Found) {
	if len(paths) == 0 || v.latest == nil {
		return nil
	}
	r := namespace.NewReader(c.session.tree.log.BlockStore.Resident())
	root, err := r.StartAt(v.Version.Root, "/")
	if err != nil {
		return nil
	}
	above := []namespace.Start{root} // A path often lies beneath one before it.
	for _, path := range paths {
		if api.CheckPath(path) != nil || c.session.pass.NeedWhereFound(plan.Read|plan.Pass, path) != nil {
			continue
		}
		for !api.Within(path, above[len(above)-1].Path) {
			above = above[:len(above)-1]
		}
		found, err := r.IdentifyFrom(above[len(above)-1], path)
		if err != nil || !found.IsDir() {
			continue
		}
		entry := found.Describe(nameOf(path))
		if c.chargeAttrs(entry) != nil {
			break
		}
		above = append(above, namespace.Start{Found: found, Path: path})
		all = append(all, &api.Found{Path: path, Entry: entry})
	}
	return all
}

// nearby finds the directories of Stat.nearby, as directories does the others. A directory comes before those in it.
// Unless all are wanted, it finds only those that are vouched for.
func (c *call) nearby(v view, top namespace.Start, wantsAll bool, w voucher) (all []*api.Found) {
	vouched := map[string]bool{top.Path: w.vouches(top.Path, top.Found)}
	if !wantsAll && !vouched[top.Path] {
		return nil
	}
	if v.latest == nil || top.Path == "/" || top.Dirs == 0 || c.session.pass.NeedWhereFound(plan.Read, top.Path) != nil {
		return nil
	}
	r := namespace.NewReader(c.session.tree.log.BlockStore.Resident())
	found := []namespace.Named{top.At(top.Path)}
	scans := maxScanned
	for level := found; len(level) > 0; {
		level = nextLevel(r, level, maxNearby-len(found), &scans)
		found = append(found, level...)
	}
	if len(found) == 1 {
		return nil
	}
	size := 0
	for _, dir := range found {
		if dir.Name != top.Path {
			vouched[dir.Name] = vouched[path.Dir(dir.Name)] && w.vouchesWithin(dir)
		}
		if !wantsAll && !vouched[dir.Name] {
			continue
		}
		entry := dir.Describe(nameOf(dir.Name))
		size += len(dir.Name) + attrsBytes(entry)
		for key, value := range entry.GetAttrs() {
			size += len(key) + len(value)
		}
		if size > maxNearbyBytes || c.chargeAttrs(entry) != nil {
			break
		}
		all = append(all, &api.Found{Path: dir.Name, Entry: entry, Vouched: vouched[dir.Name]})
	}
	return all
}

// nextLevel returns all the directories in some directories, by their full paths. It returns none if they are over
// most, if the scans run out, or if a block is not in memory.
func nextLevel(r namespace.Reader, level []namespace.Named, most int, scans *int) (next []namespace.Named) {
	for _, dir := range level {
		if dir.Dirs == 0 {
			continue
		}
		for child, err := range r.List(dir.Entry, namespace.Listing{Seed: dir.ID}) {
			*scans--
			if err != nil || *scans < 0 {
				return nil
			}
			if !child.IsDir() {
				continue
			}
			child.Name = api.Join(dir.Name, child.Name)
			if len(next) == most || len(child.Name) > api.MaxPath {
				return nil
			}
			next = append(next, child)
		}
	}
	return next
}
