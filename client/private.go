package client

import (
	"context"
	"errors"
	"path"
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/privacy"
)

// KeepPrivate looks for a private directory above a path. If there is one, the transaction is refused once another has
// moved or removed that, where an operation with Parents would make it again, open to all.
// The test comes before all the operations, so the transaction itself may move the directory.
func (t *Tx) KeepPrivate(ctx context.Context, at string) error {
	if api.CheckPath(at) != nil || t.keptPrivate[path.Dir(at)] {
		return nil // A bad path is left to its own operation.
	}
	dirs := slices.Collect(ancestors(at))
	slices.Reverse(dirs)
	found, err := t.client.Shallow().StatAll(ctx, dirs)
	if err != nil && !errors.Is(err, ErrDenied) { // A token may be allowed to write, and not to look.
		return err
	}
	var entries []*Entry
	for _, info := range found {
		entries = append(entries, info.Entry)
	}
	if i := privacy.Keeper(entries); i > 0 && !t.keptPrivate[dirs[i]] {
		guard := &api.Guard{Path: dirs[i], Seen: found[i].Version}
		t.ops = slices.Insert(t.ops, 0, &api.Op{Op: &api.Op_Guard{Guard: guard}})
		t.notePrivate(dirs[i])
	}
	t.notePrivate(path.Dir(at))
	return nil
}

func (t *Tx) notePrivate(dir string) {
	if t.keptPrivate == nil {
		t.keptPrivate = map[string]bool{}
	}
	t.keptPrivate[dir] = true
}
