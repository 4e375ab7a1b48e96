package randomtest

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// worker is the only one who changes its home, so it knows what each version has there.
type worker struct {
	*testing.T
	dice
	client  *client.Client
	home    string
	history []*state
}

// past is an earlier version.
type past struct {
	client.View
	*state
	at   *api.At
	kept bool // It cannot have expired.
}

func (w *worker) newest() *state { return w.history[len(w.history)-1] }

// forgetAfter takes the model back to a version.
func (w *worker) forgetAfter(version uint64) {
	w.history = slices.DeleteFunc(w.history, func(s *state) bool { return s.version > version })
}

func (w *worker) past(names map[string]*state) past {
	if len(names) > 0 && w.oneIn(2) {
		name := pick(w.dice, slices.Sorted(maps.Keys(names))...)
		return past{w.client.AtName(name), names[name], &api.At{Which: &api.At_Name{Name: name}}, true}
	}
	s := w.history[max(0, len(w.history)-1-w.IntN(30))]
	return past{w.client.At(s.version), s, &api.At{Which: &api.At_Number{Number: s.version}}, false}
}

func (w *worker) step() {
	w.write()
	if w.oneIn(12) {
		w.compare(w.past(w.newest().names), 5)
	}
	if w.oneIn(20) {
		from := max(0, len(w.history)-2-w.IntN(30))
		w.checkDiff(w.history[from], w.newest())
		w.checkWatch(w.history[from:])
	}
}

// failed reports whether there is an error. Unless a version has expired that may, so does the test.
func (w *worker) failed(err error, mayExpire bool) bool {
	w.Helper()
	if excused := mayExpire && errors.Is(err, client.ErrExpired); err != nil && !excused {
		w.Errorf("%s: %v", w.home, err)
	}
	return err != nil
}

// audit compares the newest version and the named ones with the model.
func (w *worker) audit() {
	pin, err := w.client.Pin(w.Context(), 0)
	if w.failed(err, false) {
		return
	}
	w.compare(past{View: pin.View, state: w.newest(), kept: true}, 40)
	w.failed(pin.Release(w.Context()), false)
	for name, s := range w.newest().names {
		w.compare(past{View: w.client.AtName(name), state: s, kept: true}, 10)
	}
}

// compare lists a version, and reads some of its files.
func (w *worker) compare(v past, reads int) {
	var paths []string
	for info, err := range v.Walk(w.Context(), w.home) {
		if w.failed(err, !v.kept) {
			return
		}
		paths = append(paths, "/"+info.Name)
		n := cmp.Or(v.root.get("/"+info.Name), new(node))
		entries, size := n.totals()
		if info.IsDir() != n.isDir() || info.Mode != n.mode || int(info.Size) != size ||
			n.isDir() && int(info.Files+info.Directories) != entries {
			w.Errorf(
				"%s in version %d has %v; want mode %o, %d bytes and %d entries",
				w.home,
				v.version,
				info.Entry,
				n.mode,
				size,
				entries,
			)
		}
	}
	if want := v.root.paths(""); !slices.Equal(paths, want) {
		w.Errorf("%s in version %d has %d entries, and the model has %d", w.home, v.version, len(paths), len(want))
	}
	for range reads {
		path, n := v.root.find(w.dice, func(n *node) bool { return len(n.data) > 150 || n.isFile() && w.oneIn(4) })
		if n == nil {
			continue
		}
		data, _, err := v.ReadFile(w.Context(), w.home+path)
		if !w.failed(err, !v.kept) && !bytes.Equal(data, n.data) {
			w.Errorf("%s%s in version %d has wrong bytes", w.home, path, v.version)
		}
	}
}

func (w *worker) checkDiff(a, b *state) {
	var differing []string
	for d, err := range w.client.Diff(w.Context(), w.client.At(a.version), w.client.At(b.version), w.home) {
		if w.failed(err, true) {
			return
		}
		if d.Before.GetKind() != api.Kind_DIRECTORY || d.After.GetKind() != api.Kind_DIRECTORY {
			differing = append(differing, d.Path)
		}
	}
	for _, path := range append(a.root.paths(""), b.root.paths("")...) {
		before, after := a.root.get(path), b.root.get(path)
		told := slices.ContainsFunc(differing, func(top string) bool { return api.Within(w.home+path, top) })
		if !told && !before.equal(after) && (!before.isDir() || !after.isDir()) {
			w.Errorf("the diff of %s from version %d to %d lacks %s", w.home, a.version, b.version, path)
		}
	}
}

func (w *worker) checkWatch(states []*state) {
	path, _ := pick(w.dice, states...).root.find(w.dice, (*node).exists)
	told := map[uint64]bool{}
	for page, err := range w.client.WatchPages(w.Context(), w.home+path, states[0].version) {
		if w.failed(err, true) {
			return
		}
		for _, e := range page.Events {
			told[e.Version] = true
		}
		if page.Through >= w.newest().version {
			break
		}
	}
	for i, s := range states[1:] {
		if !states[i].root.get(path).equal(s.root.get(path)) && !told[s.version] {
			w.Errorf("a watch of %s%s missed version %d", w.home, path, s.version)
		}
	}
}

// findInTrash returns the id of an item, or "" if that has had time to expire, and has.
func (w *worker) findInTrash(item trashed) string {
	for found, err := range w.client.ListTrash(w.Context(), client.TrashOptions{Path: w.home + item.path}) {
		if w.failed(err, false) || found.Version == item.version && found.Path == w.home+item.path {
			return found.GetId()
		}
	}
	if age := time.Since(item.before); age < trashFor/2 {
		w.Errorf("the trash lacks %s%s of version %d, which was removed %v ago", w.home, item.path, item.version, age)
	}
	return ""
}
