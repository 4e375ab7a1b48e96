package mirror

// This file puts a file in the place of the one that a sync has seen in the tree, and of no other.

import (
	"context"
	"errors"
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// occupant is what a sync has seen at the path to which it copies. The zero occupant asks for no guard.
type occupant struct {
	seen uint64 // The path had an entry at this version.
	// unchanged has the copy fail after any change of that entry, and not only if another has taken its place.
	unchanged bool
	// overwritten is for a token that may write the file but not delete it. The former bytes still go to the trash.
	overwritten bool
}

// occupantOf returns the guard for the copy of a pair's local side.
func (s *syncing) occupantOf(p pair, token *api.Token) occupant {
	if p.tree.Entry == nil || p.clashes() { // What clashed has been deleted.
		return occupant{}
	}
	to := s.destination(p.name)
	mayDelete := token == nil || slices.ContainsFunc(token.GetGrants(), func(g *api.Grant) bool {
		return (g.GetDelete() || g.GetAdmin()) && api.Within(to, g.GetPath())
	})
	if !mayDelete && p.replacesFile() && !p.tree.Unfinished {
		return occupant{seen: s.top.tree.Version, unchanged: true, overwritten: true}
	}
	if s.Force {
		return occupant{}
	}
	return occupant{seen: s.top.tree.Version, unchanged: s.Delete}
}

// guard adds the occupant's guard to a transaction, and returns the options of the put that follows it.
func (o occupant) guard(tx *client.Tx, to string, options client.PutOptions) client.PutOptions {
	switch {
	case o.seen == 0:
		return options
	case o.unchanged:
		tx.IfUnchanged(to, o.seen)
	default:
		tx.IfSame(to, o.seen)
	}
	options.Replace = true
	return options
}

func (o occupant) put(tx *client.Tx, to string, data []byte, options client.PutOptions) {
	options = o.guard(tx, to, options)
	switch {
	case !o.overwritten:
		tx.Put(to, data, options)
	case len(data) == 0:
		overwrite(tx, to, options.Metadata)
	default:
		overwrite(tx, to, options.Metadata, &api.Edit{Append: true, Content: &api.Edit_Data{Data: data}})
	}
}

func (o occupant) putChunks(tx *client.Tx, to string, lease *client.WriteLease, chunks []*client.Chunk, options client.PutOptions) {
	options = o.guard(tx, to, options)
	if !o.overwritten {
		tx.PutChunks(to, lease, chunks, options)
		return
	}
	var edits []*api.Edit
	for _, chunk := range chunks {
		edits = append(edits, &api.Edit{Append: true, Content: &api.Edit_Chunk{Chunk: lease.Range(chunk)}})
	}
	overwrite(tx, to, options.Metadata, edits...)
	tx.DropWriteLease(lease)
}

func overwrite(tx *client.Tx, to string, m client.Metadata, appends ...*api.Edit) {
	m.Defaults = nil // The file has its mode and owner already.
	empty := &api.Edit{Content: &api.Edit_Size{}}
	tx.Patch(&api.Patch{Path: to, Edits: append([]*api.Edit{empty}, appends...)}).Update(to, m)
}

// ownToken returns the client's token, or nil if the servers ask for none.
func ownToken(ctx context.Context, c *client.Client) (*api.Token, error) {
	token, err := c.Whoami(ctx)
	if errors.Is(err, client.ErrInvalid) {
		return nil, nil
	}
	return token, err
}

// explainTaken is for the failure of a sync's write, which replaces nothing that it has not seen.
func explainTaken(err error) error {
	if errors.Is(err, client.ErrExists) {
		return errChangedSinceSeen(api.AsError(err).GetPath())
	}
	return err
}

// wasOvertaken reports whether a pass has failed because another client has put one of its files since it looked.
func (s *syncing) wasOvertaken(ctx context.Context, failure error) bool {
	if !errors.Is(failure, client.ErrConflict) || s.refused || s.top.tree.Version == 0 {
		return false
	}
	now, err := s.Client.Shallow().Stat(ctx, api.AsError(failure).GetPath())
	return err == nil && !now.IsDir() && now.Changed > s.top.tree.Version
}

// isNewerThanFirstLook reports whether a later pass has found an entry in the tree that the first did not see.
func (s *syncing) isNewerThanFirstLook(p pair) bool {
	return s.first != 0 && p.tree.Entry != nil && unchangedSince(p.tree) > s.first
}
