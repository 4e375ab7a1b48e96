//go:build linux

package twins

import (
	"bytes"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/client"
)

// writeAfterCut writes a file that another mount has truncated, or that a rival has written. The write may go to the
// file as it is, or bring back what its writer had. The twins then differ, so the file is closed, checked and removed.
func (w *world) writeAfterCut(s *site) {
	h := w.someHolder(s, func(h *holder) bool {
		return h.kind != mapping && h.writes() && h.file.path != "" && len(h.file.unsaved) == 0 && !h.mayChange()
	})
	if h == nil || w.stopped != nil {
		return
	}
	file := h.file
	displaced, before, err := w.sdk.WithUnfinished().ReadFile(w.t.Context(), file.path)
	w.check(err)
	file.mayLack = s
	c := w.someBytes([...]string{descriptor: "write", childProcess: "exit"}[h.kind], h)
	w.do(s, c)
	w.changed(h, c)
	told := h.kind == childProcess && w.last.Text != "<nil>"
	if h.kind == descriptor {
		w.save(h)
	} else {
		w.holders = filter(w.holders, func(other *holder) bool { return other != h })
	}
	for _, each := range w.holdersOf(file, func(*holder) bool { return true }) {
		w.do(each.site, call{Op: [...]string{"close", "unmap", "kill"}[each.kind], Slot: each.slot})
		told = told || w.last.Errno == unix.EIO
		w.holders = filter(w.holders, func(other *holder) bool { return other != each })
	}

	got, after, err := w.sdk.WithUnfinished().ReadFile(w.t.Context(), file.path)
	w.check(err)
	inPlace := bytes.Equal(got, file.past[len(file.past)-1].bytes)
	switch {
	case !inPlace && !slices.ContainsFunc(h.ownFiles(), func(own []byte) bool { return bytes.Equal(got, own) }):
		w.wrong("%s has %s, which is not what %v makes of any file that its writer had", file.path, digest(got), c)
	case told && !h.hasHoleIn(got):
		w.wrong("a close of %s has failed, though no byte has given way to a hole", file.path)
	case told != after.Unfinished && (told || (!file.deadName && (inPlace || !file.abandoned))):
		w.wrong("%s: a close has failed: %v; it is unfinished: %v", file.path, told, after.Unfinished)
	case !inPlace && len(displaced) > 0 && !w.trashedSince(before.Version, displaced):
		w.wrong("%s had %s, which the trash lacks", file.path, digest(displaced))
	}
	_, err = w.removeAndFetch(file.path)
	w.check(err)
}

// ownFiles returns what the last change, which is a write through h, makes of each file that its mount may have had:
// a state since its open, or just what that mount has written since it made or emptied the file.
func (h *holder) ownFiles() (files [][]byte) {
	past := h.file.past
	write := past[len(past)-1].change
	var output []byte
	for i, former := range past {
		if i+1 >= h.since {
			files = append(files, write.applyTo(former.bytes))
		}
		if former.by.site == h.site {
			output = former.change.applyTo(output)
		}
	}
	if _, rewrites := h.file.outputs[h.site]; rewrites || h.since == 0 {
		files = append(files, output)
	}
	return files
}

// applyTo returns what a write or a truncation makes of a file.
func (c call) applyTo(file []byte) []byte {
	if c.Op == "truncate" {
		return append(slices.Clone(file), make([]byte, c.Size)...)[:c.Size]
	}
	file = append(slices.Clone(file), make([]byte, max(0, c.Offset+c.Size-len(file)))...)
	copy(file[c.Offset:], c.data())
	return file
}

// hasHoleIn reports whether some bytes have a zero where a write has been made that h need not have seen.
func (h *holder) hasHoleIn(now []byte) bool {
	return slices.ContainsFunc(h.file.past, func(former state) bool {
		c := former.change
		theirs := former.by.site != h.site || (h.parted && former.by.description != h.description)
		return theirs && c.Op != "truncate" && bytes.IndexByte(now[min(c.Offset, len(now)):min(c.Offset+c.Size, len(now))], 0) >= 0
	})
}

// trashedSince reports whether a file with some bytes has gone to the trash after a version.
func (w *world) trashedSince(version uint64, want []byte) (found bool) {
	ctx := w.t.Context()
	for item, err := range w.sdk.Trash(ctx) {
		w.check(err)
		if item.Version <= version {
			continue
		}
		_, err = w.sdk.RestoreTrash(ctx, item.Id, "/item")
		w.check(err)
		got, _, err := w.sdk.WithUnfinished().ReadFile(ctx, "/item")
		w.check(err)
		_, err = w.sdk.Remove(ctx, "/item", client.RemoveOptions{SkipTrash: true})
		w.check(err)
		found = found || bytes.Equal(got, want)
	}
	return found
}
