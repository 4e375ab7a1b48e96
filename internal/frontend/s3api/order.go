package s3api

import (
	"context"
	"iter"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// batch is how many entries of a directory are asked for at a time.
const batch = 1024

// keyName is what an entry adds to the key of its directory.
func keyName(info client.Info) string {
	if info.IsDir() {
		return info.Name + "/"
	}
	return info.Name
}

// inKeyOrder sorts entries that come in the order of names by keyName. Only a
// directory moves: it waits while the names after it extend its own with a byte
// below "/". Each that waits is a prefix of the next, so at most 255 do.
func inKeyOrder(entries iter.Seq2[client.Info, error]) iter.Seq2[client.Info, error] {
	return func(yield func(client.Info, error) bool) {
		var waiting []client.Info
		release := func(before string) bool {
			for n := len(waiting) - 1; n >= 0 && keyName(waiting[n]) < before; n-- {
				if !yield(waiting[n], nil) {
					return false
				}
				waiting = waiting[:n]
			}
			return true
		}
		for info, err := range entries {
			switch {
			case err != nil:
				yield(info, err)
				return
			case !release(info.Name):
				return
			case info.IsDir():
				waiting = append(waiting, info)
			case !yield(info, nil):
				return
			}
		}
		release(afterAll + "\xff")
	}
}

// entries yields a directory in the order of names, less most of what sorts before the query.
func (w *walker) entries(ctx context.Context, dir spot) iter.Seq2[client.Info, error] {
	return func(yield func(client.Info, error) bool) {
		after, earlier := w.seek(dir)
		for i := range earlier {
			earlier[i] = api.Join(dir.path, earlier[i])
		}
		infos, err := w.view.StatAll(ctx, earlier)
		for more := true; err == nil; {
			for _, info := range infos {
				if !client.Absent(info.Err) && !yield(info, info.Err) {
					return
				}
			}
			if !more {
				return
			}
			ahead, _ := w.seek(dir) // past all that a common prefix stands for
			infos, err = w.fetch(ctx, dir.path, max(after, ahead))
			if more = len(infos) == batch; more {
				after = infos[batch-1].Name
			}
		}
		yield(client.Info{}, err)
	}
}

func (w *walker) fetch(ctx context.Context, path, after string) (infos []client.Info, err error) {
	for info, err := range w.view.List(ctx, path, client.ListOptions{After: after, Limit: batch}) {
		if err != nil {
			return nil, err
		}
		infos = append(infos, info)
	}
	return infos, nil
}

func (w *walker) seek(dir spot) (after string, earlier []string) {
	if rest, ok := strings.CutPrefix(max(w.done, w.prefix), dir.key); ok {
		return seek(rest)
	}
	return "", nil
}

// seek says where to look in a directory for the keys from start on: among the
// names that follow after, and at a few earlier ones, which are in order.
// From "a-b/x", those are the directories "a" and "a-b".
func seek(start string) (after string, earlier []string) {
	name, _, deeper := strings.Cut(start, "/")
	after = name
	if deeper {
		after += "." + afterAll // the last name that sorts before name + "/"
	}
	after = after[:min(len(after), api.MaxName)]
	for after != "" && api.CheckName(after) != nil {
		after = after[:len(after)-1]
	}
	for n := 1; n <= min(len(name), len(after)); n++ {
		if (n == len(name) || name[n] < '/') && api.CheckName(name[:n]) == nil {
			earlier = append(earlier, name[:n])
		}
	}
	return after, earlier
}
