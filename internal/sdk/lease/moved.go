package lease

// When a directory is recalled with a job at work beneath it, the job's mount loses the whole way there, and would walk
// it again with a request or two for each name. So the mount remembers that way, by the id of the directory. When a
// lookup finds that id, moved or not, the way is asked for at once, and read with the next request.

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/coppicefs/coppice/api"
)

// workedFor is how long after a write the mount expects another in that directory.
const workedFor = 30 * time.Second

// followGap is the least time between two attempts at one way. It outlasts a walk.
const followGap = 200 * time.Millisecond

// way is the directories that were in use at and beneath a recalled one, by their paths from there.
type way struct {
	paths            []string
	worked, followed time.Time
}

// rememberWay comes before the places at and beneath a path are given up.
func (c *Cache) rememberWay(top string) {
	p := c.byPath[top]
	if p == nil || top == "/" || time.Since(p.worked) > workedFor {
		return
	}
	var worked []*place
	c.held.AscendGreaterOrEqual(&place{path: top + "/"}, func(beneath *place) bool {
		within := api.Within(beneath.path, top)
		if within && time.Since(beneath.worked) <= workedFor {
			worked = append(worked, beneath)
		}
		return within
	})
	slices.SortStableFunc(worked, func(a, b *place) int { return b.worked.Compare(a.worked) })
	w := way{paths: []string{""}, worked: p.worked}
	for _, beneath := range worked[:min(len(worked), maxEarly-1)] {
		w.paths = append(w.paths, strings.TrimPrefix(beneath.path, top))
	}
	maps.DeleteFunc(c.ways, func(_ string, w way) bool { return time.Since(w.worked) > workedFor })
	if len(w.paths) > 1 && len(c.ways) < fewPlaces {
		c.ways[string(p.answer.Found.GetEntry().GetId())] = w
	}
}

// followWay is for a place that a lookup has found. The way stays, since a write may still be waiting there.
func (c *Cache) followWay(top *place) {
	dir := top.answer.Found
	w := c.ways[string(dir.GetEntry().GetId())]
	if top.since != 0 || time.Since(w.worked) > workedFor || time.Since(w.followed) < followGap {
		return
	}
	w.followed = time.Now()
	c.ways[string(dir.GetEntry().GetId())] = w
	for _, beneath := range w.paths {
		path := dir.GetPath() + beneath
		if len(c.byPath) >= maxKnown || len(path) > api.MaxPath {
			break
		}
		if c.byPath[path] == nil {
			c.byPath[path] = &place{path: path, used: true}
		}
		p := c.byPath[path]
		p.worked = w.worked
		c.want(p)
		c.awaitRide(p)
	}
	c.askAfter(0)
}
