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
	now, err := t.client.wayTo(ctx, at)
	if err != nil {
		return err
	}
	if i := privacy.Keeper(now.entries); i > 0 && !t.keptPrivate[now.paths[i]] {
		guard := &api.Guard{Path: now.paths[i], Seen: now.version}
		t.ops = slices.Insert(t.ops, 0, &api.Op{Op: &api.Op_Guard{Guard: guard}})
		t.notePrivate(now.paths[i])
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

// way is the directories above a path, from the top, as of one version.
type way struct {
	version uint64
	paths   []string
	entries []*Entry // One that is missing is nil. There are none if the token may not look.
}

func (c *Client) wayTo(ctx context.Context, at string) (way, error) {
	t := way{paths: slices.Collect(ancestors(at))}
	slices.Reverse(t.paths)
	found, err := c.Shallow().StatAll(ctx, t.paths)
	if err != nil && !errors.Is(err, ErrDenied) {
		return way{}, err
	}
	for _, info := range found {
		t.version = info.Version
		t.entries = append(t.entries, info.Entry)
	}
	return t, nil
}
