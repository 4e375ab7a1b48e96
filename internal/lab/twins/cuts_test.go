//go:build linux

package twins

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/client"
)

// writeAfterCut writes a file that another mount has truncated. If that has emptied it, the write may go to the
// trash with what its writer had, and a close must then say so. The twins then differ, so the file is closed, checked and removed.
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
	c := w.someBytes([...]string{descriptor: "write", childProcess: "exit"}[h.kind], h)
	if offset := [...]int{descriptor: c.Offset, childProcess: h.position}[h.kind]; h.replaced && offset > 0 {
		file.displacing, file.deadName = true, true // It may be a rank, whose part the file lacks.
	}
	w.do(s, c)
	refused := w.last.Errno == unix.ESTALE
	w.changed(h, c)
	told := h.kind == childProcess && w.last.Text != "<nil>"
	if h.kind == descriptor {
		w.save(h)
		told = w.last.Errno == unix.ESTALE
	} else {
		w.holders = filter(w.holders, func(other *holder) bool { return other != h })
	}
	for _, each := range w.holdersOf(file, func(*holder) bool { return true }) {
		w.do(each.site, call{Op: [...]string{"close", "unmap", "kill"}[each.kind], Slot: each.slot})
		told = told || w.last.Errno == unix.ESTALE
		w.holders = filter(w.holders, func(other *holder) bool { return other != each })
	}

	got, after, err := w.sdk.WithUnfinished().ReadFile(w.t.Context(), file.path)
	w.check(err)
	inPlace := bytes.Equal(got, file.past[len(file.past)-1].bytes)
	switch {
	case after.Unfinished && !file.deadName:
		w.wrong("%s is unfinished, though all its writers have closed it", file.path)
	case inPlace:
	case !h.replaced || !bytes.Equal(got, displaced):
		w.wrong("%s has %s, which is neither what it had nor what %v makes of that", file.path, digest(got), c)
	case refused || (h.kind == childProcess && told):
	case !told:
		w.wrong("%s lacks %v, and no close has failed", file.path, c)
	case !w.trashedSince(before.Version, h.ownFiles()):
		w.wrong("the trash lacks what %v makes of any file that its writer had", c)
	}
	// A killed mount counts as a live writer until its lease has lapsed.
	for deadline := time.Now().Add(stuck); ; time.Sleep(100 * time.Millisecond) {
		_, err = w.removeAndFetch(file.path)
		if !errors.Is(err, client.ErrBusy) || !file.killedWriter || time.Now().After(deadline) {
			break
		}
	}
	w.check(err)
}

// ownFiles returns what the last change, which is a write through h, makes of each file that its mount may have had:
// a state since its open, or the empty file that it made.
func (h *holder) ownFiles() (files [][]byte) {
	past := h.file.past
	write := past[len(past)-1].change
	for _, former := range past[max(h.since, 1)-1:] {
		files = append(files, write.applyTo(former.bytes))
	}
	if h.since == 0 {
		files = append(files, write.applyTo(nil))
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

// isMapped reports whether a mapping has changed e. Linux writes that back through any of the mount's descriptions.
func (e *entry) isMapped() bool {
	return slices.ContainsFunc(e.past, func(s state) bool { return s.by.kind == mapping })
}

// trashedSince reports whether one of some files has gone to the trash after a version.
func (w *world) trashedSince(version uint64, wanted [][]byte) (found bool) {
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
		found = found || slices.ContainsFunc(wanted, func(want []byte) bool { return bytes.Equal(got, want) })
	}
	return found
}
