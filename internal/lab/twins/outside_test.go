//go:build linux

package twins

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
)

func (w *world) inspectAny(*site) {
	if file := w.someEntry(unix.S_IFREG); file != nil {
		w.inspect(file)
	}
}

// inspect has the SDK get at a file by some route. It must be whole if nobody has it open for writing, and must not
// pass for whole while the program that began it has.
func (w *world) inspect(file *entry) {
	routes := []string{"read", "list", "name", "pin", "copy", "stat"}
	if w.mustBeWhole(file) {
		routes = append(routes, "remove")
	}
	w.inspectBy(pick(w, routes...), file)
}

func (w *world) inspectBy(route string, file *entry) {
	path, whole := file.path, w.mustBeWhole(file)
	part := slices.ContainsFunc(w.holders, func(h *holder) bool { return h.file == file && h.named })
	want, err := os.ReadFile(w.local + path)
	w.check(err)
	w.note("%vSDK %s %s", file, route, path)
	got, err := w.fetch(route, path)
	switch refused := errors.Is(err, api.Code_UNFINISHED) || errors.Is(err, api.Code_BUSY); {
	case refused && whole:
		w.wrong("%s is closed, but a %s gave: %v", path, route, err)
	case refused:
	case err != nil:
		w.check(err)
	case part:
		w.wrong("%s is still being written, but a %s has it as whole", path, route)
	case (whole || len(file.unsaved) == 0) && digest(got) != digest(want):
		w.wrong("a %s of %s gave %s, and locally it has %s", route, path, digest(got), digest(want))
	case whole:
		w.savedAll(file)
	}
}

func (w *world) fetch(route, path string) ([]byte, error) {
	ctx := w.t.Context()
	var op *api.Op
	switch route {
	case "read": // One request must be enough.
		content, err := w.sdk.Internal().Conn.Read(ctx, &api.Read{Path: path})
		w.check(err)
		return bytesOf(w.sdk.At(content.GetVersion()).ReadFile(ctx, path))
	case "list":
		for info, err := range w.sdk.List(ctx, filepath.Dir(path), client.ListOptions{Recursive: w.IntN(2) == 0}) {
			w.check(err)
			return bytesOf(w.sdk.At(info.Version).ReadFile(ctx, path))
		}
		return nil, os.ErrNotExist
	case "stat":
		root, err := w.sdk.Stat(ctx, "/")
		w.check(err)
		return bytesOf(w.sdk.At(root.Version).ReadFile(ctx, path))
	case "name":
		op = optest.Parse(fmt.Sprintf("name step%d", len(w.story)))
	case "pin":
		op = &api.Op{Op: &api.Op_TakeLease{TakeLease: &api.TakeLease{Pin: true, Seconds: 600}}}
	case "copy":
		op = optest.Parse("cp " + path + " /copy")
		path = "/copy"
		defer func() {
			_, err := w.sdk.Apply(ctx, optest.Parse("rm /copy"))
			w.check(err)
		}()
	case "remove":
		return w.removeAndFetch(path)
	}
	version, err := w.sdk.Apply(ctx, op)
	w.check(err)
	return bytesOf(w.sdk.At(version).ReadFile(ctx, path))
}

// removeAndFetch returns the local bytes, since all that is in question is whether the removal is refused.
func (w *world) removeAndFetch(path string) ([]byte, error) {
	if _, err := w.sdk.Apply(w.t.Context(), optest.Parse("rm -trash "+path)); err != nil {
		return nil, err
	}
	data, err := os.ReadFile(w.local + path)
	w.check(errors.Join(err, os.Remove(w.local+path)))
	w.survey(nil)
	return data, nil
}

// settle has every mount finish and unlock the files that have been closed. One that is silent need not have.
func (w *world) settle() {
	_, err := w.sdk.Stat(w.t.Context(), "/")
	w.check(err)
	for _, file := range filter(w.present, func(e *entry) bool { return len(e.lockers) > 0 }) {
		for _, flock := range []bool{true, false} {
			lock := &api.Lock{Path: file.path, Flock: flock, Ranges: []*api.LockRange{{Last: api.LastByte, Exclusive: true}}}
			request := &api.Request{Request: &api.Request_TestLock{TestLock: &api.TestLock{Lock: lock}}}
			_, err := w.sdk.Internal().Conn.Ask(w.t.Context(), request)
			w.check(err)
		}
	}
}

func bytesOf(data []byte, _ client.Info, err error) ([]byte, error) { return data, err }
