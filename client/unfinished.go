package client

import (
	"context"
	"iter"

	"github.com/coppicefs/coppice/api"
)

// Unfinished reports whether the file was unfinished when [Client.OpenWriter] opened it, so that ReadAt shows a part.
// Ask before the first save.
func (w *Writer) Unfinished() bool { return w.handle.Base().Entry.GetUnfinished() }

// UnfinishedFiles yields the paths of the unfinished files at or beneath a path, all of one version. It lists only the
// directories that count an open file. Those leave out a file that was left unfinished before format 6, or was made
// from a part or saved to the trash before format 7. [View.Find] reads everything, and misses none.
func (v View) UnfinishedFiles(ctx context.Context, path string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		top, err := v.Stat(ctx, path)
		if err != nil {
			yield("", err)
			return
		}
		v.client.At(top.Version).yieldUnfinished(ctx, path, top, yield)
	}
}

func (v View) yieldUnfinished(ctx context.Context, path string, info Info, yield func(string, error) bool) bool {
	if !info.IsDir() {
		return !info.Unfinished || yield(path, nil)
	}
	if info.GetOpen() == 0 {
		return true
	}
	for child, err := range v.List(ctx, path, ListOptions{}) {
		if err != nil {
			yield("", err)
			return false
		}
		if !v.yieldUnfinished(ctx, api.Join(path, child.Name), child, yield) {
			return false
		}
	}
	return true
}
