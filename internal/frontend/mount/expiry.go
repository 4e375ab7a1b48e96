//go:build linux

package mount

// A file that is open for writing does not expire. But its entry names no writer if it has yet to be written, or is a log
// of which some descriptor has been closed. So the collector says what it is about to take, and the mount stamps those.

import (
	"context"
	"math/rand/v2"
	"path"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
)

const parallelStamps = 256

// keepFromExpiry takes the Expiring of a Question.
func (f *fileSystem) keepFromExpiry(ctx context.Context, cutoffs map[uint64]uint64) {
	if len(cutoffs) == 0 {
		return
	}
	var newest uint64
	for _, cutoff := range cutoffs {
		newest = max(newest, cutoff)
	}
	var old []*api.Ref
	f.table.locked(func() {
		for _, files := range f.table.files {
			for _, file := range files {
				if file.writers > 0 && file.first != nil && file.first.at.GetChanged() <= newest {
					old = append(old, file.first.ref)
				}
			}
		}
	})
	var stamps errgroup.Group
	stamps.SetLimit(parallelStamps)
	for _, file := range old {
		stamps.Go(func() error { return f.stampIfExpiring(ctx, file, cutoffs) })
	}
	if err := stamps.Wait(); err != nil && !isGone(err) {
		f.Logger.Warn("a file that is open for writing may expire", "error", err)
	}
}

// stampIfExpiring makes the finish of a writer that the file has never had. That changes nothing but its version.
func (f *fileSystem) stampIfExpiring(ctx context.Context, file *api.Ref, cutoffs map[uint64]uint64) error {
	answer, err := f.askServer(ctx, &api.Stat{Base: file, Paths: []string{"/"}, AsIs: true})
	if err != nil {
		return err
	}
	now := sightOf(answer)
	for dir := path.Dir(now.path); len(dir) > 1; dir = path.Dir(dir) {
		if now.GetChanged() <= cutoffs[api.RuleKey(dir)] {
			finish := &api.Save{Writer: rand.Uint64() | 1, Number: 1, Stage: api.Save_FINISHED}
			_, err := f.conn.Apply(ctx, &api.Op{Base: answer.Ref(), Op: &api.Op_Patch{Patch: &api.Patch{Path: "/", Save: finish}}})
			return err
		}
	}
	return nil
}
