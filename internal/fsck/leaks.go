package fsck

import (
	"context"
	"path"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/block"
	"github.com/coppicefs/coppice/internal/books"
	"github.com/coppicefs/coppice/internal/chain"
)

// findLeaks lists the bucket for objects that the books neither keep nor await.
// Listings lag, so some of them may have been deleted already.
func (c *check) findLeaks(ctx context.Context) error {
	for _, prefix := range []string{c.Layout.LogPrefix(), c.Layout.PackPrefix(), c.Layout.DataPrefix()} {
		for object, err := range c.Store.List(ctx, prefix, "") {
			if err != nil {
				return err
			}
			wanted, err := c.wanted(c.Replica.Current(), object.Key)
			if err != nil {
				return err
			}
			if !wanted {
				c.leaked.Add(1)
				c.leakedBytes.Add(uint64(object.Size))
				c.send(&api.CheckReport{Report: &api.CheckReport_Leak{Leak: &api.Leak{Key: object.Key, Size: uint64(object.Size)}}})
			}
		}
	}
	return nil
}

// wanted reports whether s keeps an object, or is too old to say.
func (c *check) wanted(s *chain.State, key string) (bool, error) {
	b := books.Open(c.Books, s.Books)
	if strings.HasPrefix(key, c.Layout.DataPrefix()) {
		ticket, ok := block.ParseTicket(path.Base(path.Dir(key)))
		if !ok || ticket.Number > s.Number {
			return ok, nil
		}
		return hasEither(b, books.Uploads.Key(ticket.String()), books.Leases.Key(ticket.String()))
	}
	switch id, ok := c.Layout.ParsePack(key); {
	case !ok || id.Number > s.Number:
		return ok, nil
	case id.Kind == block.Commit:
		return replayed(b, id)
	case id.Number > s.Fold.Number:
		return true, nil // a fold on its way
	default:
		return hasEither(b, books.Packs.Key(id.String()), books.Leases.Key(block.Ticket{Number: id.Number, Nonce: id.Nonce}.String()))
	}
}

func hasEither(b books.Books, key, other string) (bool, error) {
	if found, err := hasRow(key)(b); found || err != nil {
		return found, err
	}
	return hasRow(other)(b)
}

// replayed reports whether opening some kept version takes this commit.
func replayed(b books.Books, commit block.PackID) (bool, error) {
	horizon, err := b.Horizon()
	if err != nil {
		return false, err
	}
	if commit.Number <= horizon {
		hold, err := books.Holds.First(b, books.Ascending(commit.Number))
		if err != nil || hold.Value == nil {
			return false, err
		}
		if fold, err := chain.FoldAt(b, books.Number(hold.Key)); err != nil || fold == nil || fold.Number >= commit.Number {
			return false, err
		}
	}
	id, err := chain.IDAt(b, commit.Number)
	if api.CodeOf(err) == api.Code_EXPIRED {
		return false, nil
	}
	return id.Pack() == commit, err
}
