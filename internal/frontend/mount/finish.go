//go:build linux

package mount

// Nearly every RELEASE is plain: all is saved, and only the writer's name is left to take off. A busy mount gathers
// those for a moment, and sends them as one write:
//
//	RELEASE a   RELEASE b   mkdir        RELEASE c
//	|------------ gathering ------------------|--> finish a, b, c
//	                        |---- waits ------|--> mkdir, after that write
//
// The moment grows with the number of such writes that are on their way. So an idle mount waits for nothing, and a
// later write has only a few to follow, however many files the mount closes. See journal/cheap-closes.md.

import (
	"context"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/write"
)

const (
	// A group gathers for gatherStep for each that is on its way, but for no longer than maxGather.
	gatherStep = time.Millisecond
	maxGather  = 25 * time.Millisecond
	maxGroup   = 128
)

// group is files that are finished by one write. It holds the mu of each. Its lists are under the table's mutex.
type group struct {
	closing
	files []*openFile
	grown chan struct{}
}

// joinGroup reports false unless a file's RELEASE is plain. It runs under the table's mutex.
func (f *openFiles) joinGroup(file *openFile) bool {
	t := f.table
	if file.unsaved != nil || len(file.clones) > 0 || len(t.open[file.first.id]) > 0 || !file.mu.TryLock() {
		return false
	}
	if file.state != clean || !file.announced || !file.bytes.OnlyNamed() || f.conn.Fenced() {
		file.mu.Unlock()
		return false
	}
	g := t.gathering
	if g == nil || len(g.files) == maxGroup {
		g = &group{grown: make(chan struct{}, 1)}
		t.gathering = g
		t.beginClosing(&g.closing)
		go f.finishGroup(g, min(time.Duration(t.groups)*gatherStep, maxGather))
		t.groups++
	}
	file.bytes.FoundAt(file.first.ref)
	file.closing = &g.closing
	g.files = append(g.files, file)
	g.ids = append(g.ids, file.ids...)
	select {
	case g.grown <- struct{}{}:
	default:
	}
	return true
}

// gather returns the files that join a group within some time. It notes each in the spool as soon as it comes.
func (f *openFiles) gather(g *group, wait time.Duration, notes *write.Notes) (files []*openFile) {
	var end <-chan time.Time
	if wait > 0 {
		end = time.After(wait)
	}
	for last := wait == 0; ; {
		noted := len(files)
		f.table.locked(func() {
			files = g.files
			if last && f.table.gathering == g {
				f.table.gathering = nil
			}
		})
		f.note(notes, files[noted:]...)
		if last {
			return files
		}
		select {
		case <-g.grown:
		case <-end:
			last = true
		}
	}
}

// note has the next mount finish some files if this one dies. It runs under their mu.
func (f *openFiles) note(notes *write.Notes, files ...*openFile) {
	handles := make([]*write.Handle, len(files))
	for i, file := range files {
		handles[i] = file.bytes
	}
	if err := notes.Add(handles...); err != nil {
		f.Logger.Warn("the spool has no record that a file is closed", "path", f.pathOf(files[0].first), "error", err)
	}
}

func (f *openFiles) finishGroup(g *group, wait time.Duration) {
	ctx := f.endless(&g.closing)
	notes := f.keeper.notebook.NewNotes()
	files := f.gather(g, wait, notes)
	ops := make([]*api.Op, len(files))
	for i, file := range files {
		ops[i] = file.bytes.PlainFinish()
	}
	failures := f.conn.Lead(ctx, ops, func() { f.table.markQueued(&g.closing) })
	f.table.locked(func() { f.table.groups-- })

	var rest sync.WaitGroup
	for i, file := range files {
		end := func() {
			f.letGo(file)
			file.mu.Unlock()
		}
		reopened := false
		f.table.locked(func() { reopened = len(f.table.open[file.first.id]) > 0 })
		switch {
		case failures[i] != nil:
			// Most likely it has been removed or replaced, and is to go to the trash. No other write waits for that.
			rest.Go(func() {
				_ = f.finish(ctx, file, nil) // A failure is logged, and the finish is kept.
				end()
			})
		case reopened:
			rest.Go(func() {
				f.seeFinished(ctx, file.first)
				end()
			})
		default:
			end()
		}
	}
	rest.Wait()
	notes.Erase()
	close(g.finished)
	f.table.endClosing(&g.closing)
}

// seeFinished looks again at a file that was last seen as unfinished, since a group's write describes none of its
// files. What is copied from such a sight, or saved over it in a conflict, would stay unfinished.
func (f *openFiles) seeFinished(ctx context.Context, n *node) {
	if !f.table.stateOf(n).at.GetUnfinished() {
		return
	}
	if s, err := f.names.look(ctx, n); err == nil {
		f.table.locked(func() { f.names.learn(n, s) })
	}
}
