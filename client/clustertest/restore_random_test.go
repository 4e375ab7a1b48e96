package clustertest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// removals is the model of one random story.
type removals struct {
	tx    *client.Tx
	story []string
	tree  map[string]string   // It has each file's contents, which are unique, and nothing for a directory.
	last  map[string][]string // It has what was last removed from each path, and what has been replaced there since.
}

func (m *removals) put(file string) {
	data := fmt.Sprint("step ", len(m.story))
	m.story = append(m.story, fmt.Sprintf("put %s: %s", file, data))
	m.tx.Put(file, []byte(data), client.PutOptions{Parents: true, Replace: true})
	if old := m.tree[file]; old != "" {
		m.last[file] = append(m.last[file], old)
	}
	m.tree[file] = data
	for dir := path.Dir(file); dir != "/"; dir = path.Dir(dir) {
		m.tree[dir] = ""
	}
}

// take removes from the model all that is at or beneath a path, and returns its paths, the deepest first.
func (m *removals) take(how, top string) (taken []string) {
	m.story = append(m.story, how+" "+top)
	for _, p := range slices.Backward(slices.Sorted(maps.Keys(m.tree))) {
		if !api.Within(p, top) {
			continue
		}
		if m.tree[p] != "" {
			m.last[p] = []string{m.tree[p]}
		}
		delete(m.tree, p)
		taken = append(taken, p)
	}
	return taken
}

func (m *removals) step(r *rand.Rand, dirs, files []string) {
	file, dir := files[r.IntN(len(files))], dirs[r.IntN(len(dirs))]
	_, exists := m.tree[dir]
	switch n := r.IntN(8); {
	case n < 2 && m.tree[file] != "":
		m.take("rm", file)
		m.tx.Remove(file, client.RemoveOptions{})
	case n == 2 && exists:
		m.take("rm -r", dir)
		m.tx.RemoveAll(dir, client.Guarded{Force: true})
	case n == 3 && exists:
		for _, p := range m.take("rm -rf on a mount", dir) {
			m.tx.Remove(p, client.RemoveOptions{})
		}
	case n == 4 && exists:
		for _, p := range m.take("a delete by prefix", dir) {
			m.tx.Remove(p, client.RemoveOptions{SkipTrash: slices.Contains(dirs, p)})
		}
	default:
		m.put(file)
	}
}

// Files are written and removed in every way, often within one version. A restore by path must then bring
// back no file that is older than the last to be removed from its path. One that finds nothing must be right about that.
func TestARestoreByPathNeverBringsBackAnOlderFile(t *testing.T) {
	c := servertest.Start(t, 1).Client()
	var stories sync.WaitGroup
	for seed := range uint64(300) {
		stories.Go(func() {
			if err := restoreAfterRandomRemovals(t.Context(), c, seed); err != nil {
				t.Error(err)
			}
		})
	}
	stories.Wait()
}

func restoreAfterRandomRemovals(ctx context.Context, c *client.Client, seed uint64) error {
	r, root := rand.New(rand.NewPCG(seed, 0)), fmt.Sprint("/", seed)
	dirs, files := []string{root, root + "/run", root + "/run/sub"}, []string{root + "/f", root + "/run/f", root + "/run/sub/f"}
	m := &removals{tree: map[string]string{}, last: map[string][]string{}}
	for range 4 {
		m.tx = c.Begin()
		for range 1 + r.IntN(4) {
			m.step(r, dirs, files)
		}
		m.story = append(m.story, "commit")
		if _, err := m.tx.Commit(ctx); err != nil {
			return err
		}
	}

	from, to := slices.Concat(dirs[1:], files[1:])[r.IntN(4)], root+".back"
	if seed%2 == 1 {
		to = from
	}
	story := strings.Join(m.story, "\n")
	_, err := c.RestorePath(ctx, from, client.RestoreOptions{To: to})
	if err != nil && !errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrExists) {
		return err
	}
	for file, last := range m.last {
		if !api.Within(file, from) {
			continue
		}
		if strings.Contains(fmt.Sprint(err), "nothing from there") {
			return fmt.Errorf("%s is in the trash, but the restore ended with %w, after\n%s", file, err, story)
		}
		data, _, absent := c.ReadFile(ctx, to+strings.TrimPrefix(file, from))
		if absent == nil && string(data) != m.tree[file] && !slices.Contains(last, string(data)) {
			return fmt.Errorf("the restore of %s brought back %q, and not %q, as %s, after\n%s", from, data, last, file, story)
		}
	}
	return nil
}
