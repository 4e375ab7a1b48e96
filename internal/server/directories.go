package server

import (
	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/plan"
)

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
