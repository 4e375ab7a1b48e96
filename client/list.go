package client

import (
	"context"
	"iter"

	"github.com/coppicefs/coppice/api"
)

// List yields the entries of a directory in name order, all from one version.
// An error is the last thing yielded.
func (v View) List(ctx context.Context, path string, o ListOptions) iter.Seq2[Info, error] {
	return flatten(v.Pages(ctx, path, o), func(page *Page) []Info {
		infos := make([]Info, len(page.Entries))
		for i, entry := range page.Entries {
			infos[i] = Info{Entry: entry, Version: page.Version}
		}
		return infos
	})
}

// Walk yields all that is beneath a directory, depth first. Names are paths below it.
// Unlike a recursive List, it leaves out what tasks of `coppice run` have yet to publish.
func (v View) Walk(ctx context.Context, path string) iter.Seq2[Info, error] {
	return func(yield func(Info, error) bool) {
		for info, err := range v.List(ctx, path, ListOptions{Recursive: true}) {
			if !api.InStage(info.GetName()) && !yield(info, err) {
				return
			}
		}
	}
}

// Pages is List in batches. There is always a first page, so it also tells the
// version of an empty directory.
//
// A listing that breaks goes on at another server, at the same version, and
// one that lasts pins that version. Should it expire all the same, the listing
// fails with ErrExpired: it never mixes two.
func (v View) Pages(ctx context.Context, path string, o ListOptions) iter.Seq2[*Page, error] {
	return func(yield func(*Page, error) bool) {
		request := &api.ListRequest{
			Path: path, At: v.selector(), Recursive: o.Recursive, After: o.After, Limit: o.Limit,
		}
		v.client.conn.Pages(ctx, request)(yield)
	}
}

// flatten yields the items of each message in turn.
func flatten[M, T any](messages iter.Seq2[M, error], items func(M) []T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for message, err := range messages {
			if err != nil {
				var none T
				yield(none, err)
				return
			}
			for _, item := range items(message) {
				if !yield(item, nil) {
					return
				}
			}
		}
	}
}
