//go:build linux

package workspace

// The layer has whole entries, so only the version that the task saw tells what it has changed in them. Kept work may
// outlast that version. So the entries that the layer covers, its baseline, are kept with it.
//
// A task that was killed or cut off has none. Then the newest version answers for the entries that are still as they were.

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"maps"
	"math"
	"os"
	"path"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
)

const baselineName = "baseline"

// saw returns the entries that paths from the task's directory had in its version.
func (t *task) saw(ctx context.Context, paths []string) (map[string]*api.Entry, error) {
	switch {
	case !t.expired:
		return t.lookUp(ctx, t.ref(), paths)
	case t.baseline != nil:
		return t.baseline, nil
	}
	return t.survivors(ctx, paths)
}

// survivors returns the entries that have been at paths since the task's version. It leaves out files that have changed.
func (t *task) survivors(ctx context.Context, paths []string) (map[string]*api.Entry, error) {
	own := t.ref()
	if bytes.Equal(t.root().GetId(), t.ID) {
		own = t.root()
	}
	own, _, err := findDirectory(ctx, t.conn, own, "/")
	if errors.Is(err, api.Code_STALE) {
		return map[string]*api.Entry{"/": {Kind: api.Kind_DIRECTORY, Changed: math.MaxUint64}}, nil
	}
	if err != nil {
		return nil, err
	}
	withAbove := []string{"/"}
	for _, p := range paths {
		for ; len(p) > 1; p = path.Dir(p) {
			withAbove = append(withAbove, p)
		}
	}
	now, err := t.lookUp(ctx, own, withAbove)
	found := maps.Clone(now)
	maps.DeleteFunc(found, func(p string, e *api.Entry) bool {
		for ; p != "/"; p = path.Dir(p) {
			if now[p].GetAttached() > t.Version {
				return true
			}
		}
		return e.GetKind() != api.Kind_DIRECTORY && e.GetChanged() > t.Version
	})
	return found, err
}

// isAsSeen reports whether an entry that saw has returned has the metadata that the task saw.
func (t *task) isAsSeen(e *api.Entry) bool { return e.GetChanged() <= t.Version }

func baselineOf(top *node) map[string]*api.Entry {
	baseline := map[string]*api.Entry{}
	for n := range top.all {
		if n.former != nil {
			baseline[n.slot] = n.former
		}
		if n.source != nil {
			baseline[n.origin] = n.source
		}
	}
	return baseline
}

// saveBaseline keeps what the last scan has looked up. If that fails, the work can do without it.
func (t *task) saveBaseline() {
	if t.baseline == nil || t.expired {
		return
	}
	encoded := map[string][]byte{}
	for path, e := range t.baseline {
		encoded[path], _ = proto.Marshal(e)
	}
	name := filepath.Join(t.dir, baselineName)
	file, err := os.OpenFile(name+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return
	}
	if errors.Join(gob.NewEncoder(file).Encode(encoded), file.Close(), syncPath(file.Name())) == nil {
		_ = os.Rename(file.Name(), name)
	}
}

// loadBaseline returns nil if there is none.
func (w *work) loadBaseline() map[string]*api.Entry {
	data, _ := os.ReadFile(filepath.Join(w.dir, baselineName))
	var encoded map[string][]byte
	if gob.NewDecoder(bytes.NewReader(data)).Decode(&encoded) != nil {
		return nil
	}
	baseline := map[string]*api.Entry{}
	for path, data := range encoded {
		baseline[path] = new(api.Entry)
		if proto.Unmarshal(data, baseline[path]) != nil {
			return nil
		}
	}
	return baseline
}
