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
	"github.com/coppicefs/coppice/client/admin"
)

const parallelStamps = 256

// keepFromExpiry takes the Expiring of a Question.
func (f *openFiles) keepFromExpiry(ctx context.Context, cutoffs map[uint64]uint64) {
	if len(cutoffs) == 0 {
		return
	}
	var newest uint64
	for _, cutoff := range cutoffs {
		newest = max(newest, cutoff)
	}
	var old []*node
	f.table.locked(func() {
		for _, files := range f.table.files {
			for _, file := range files {
				if file.writers > 0 && file.first != nil && file.first.at.GetChanged() <= newest {
					old = append(old, file.first)
				}
			}
		}
	})
	var stamps errgroup.Group
	stamps.SetLimit(parallelStamps)
	for _, file := range old {
		stamps.Go(func() error { return f.stampIfExpiring(ctx, file, cutoffs) })
	}
	if err := stamps.Wait(); err != nil {
		f.Logger.Warn("a file that is open for writing may expire", "error", err)
	}
}

// stampIfExpiring makes the finish of a writer that the file has never had. That changes nothing but its version.
func (f *openFiles) stampIfExpiring(ctx context.Context, n *node, cutoffs map[uint64]uint64) error {
	was := f.table.stateOf(n)
	answer, err := f.askServer(ctx, &api.Stat{Base: was.ref, Paths: []string{"/"}, AsIs: true})
	if unanswered(err) {
		return err
	}
	now := sightOf(answer)
	if now.Entry == nil { // If it has been restored, its next save goes there.
		now, err = f.stat(ctx, was.ref.GetPath())
		if unanswered(err) {
			return err
		}
		if now.Entry == nil || now.MtimeNs != was.at.GetMtimeNs() {
			return nil
		}
	}
	if !f.wouldExpire(ctx, now, cutoffs) {
		return nil
	}
	file := &api.Ref{Id: now.Id, Path: now.path, Version: now.version}
	finish := &api.Save{Writer: rand.Uint64() | 1, Number: 1, Stage: api.Save_FINISHED}
	_, err = f.conn.Apply(ctx, &api.Op{Base: file, Op: &api.Op_Patch{Patch: &api.Patch{Path: "/", Save: finish}}})
	return err
}

// wouldExpire asks a server about a file that is old enough. A deeper rule or a task may keep it, and a stamp would fail
// that task. Without an answer, it counts as expiring.
func (f *openFiles) wouldExpire(ctx context.Context, file sight, cutoffs map[uint64]uint64) bool {
	for dir := path.Dir(file.path); len(dir) > 1; dir = path.Dir(dir) {
		if file.GetChanged() <= cutoffs[api.RuleKey(dir)] {
			listed := false
			err := admin.Of(f.Client).PreviewExpiry(ctx, file.path, 0, func(*api.Expiring) { listed = true })
			return listed || err != nil
		}
	}
	return false
}
