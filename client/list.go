package client

import (
	"context"
	"iter"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/readahead"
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
func (v View) Walk(ctx context.Context, path string) iter.Seq2[Info, error] {
	return v.List(ctx, path, ListOptions{Recursive: true})
}

// Pages is List in batches. There is always a first page, so it also tells the
// version of an empty directory.
//
// A listing that breaks goes on at another server, at the same version, and
// one that lasts pins that version. Should it expire all the same, the listing
// fails with ErrExpired: it never mixes two.
func (v View) Pages(ctx context.Context, path string, o ListOptions) iter.Seq2[*Page, error] {
	return func(yield func(*Page, error) bool) {
		first := true
		for page, err := range readahead.By(ctx, pagesAhead, func(ctx context.Context) iter.Seq2[*Page, error] { return v.pages(ctx, path, o) }) {
			if first && err == nil {
				first = false
				v.client.seen.raise(page.Version)
				defer v.client.pinLater(page.Version)()
			}
			if !yield(page, err) {
				return
			}
		}
	}
}

// pagesAhead is how many pages are decoded while the caller works on one.
const pagesAhead = 2

func (v View) pages(ctx context.Context, path string, o ListOptions) iter.Seq2[*Page, error] {
	return func(yield func(*Page, error) bool) {
		next := &api.ListRequest{Path: path, At: v.selector(), Recursive: o.Recursive, After: o.After, Limit: o.Limit}
		open := func(ctx context.Context, tree api.TreeClient) (grpc.ServerStreamingClient[Page], error) {
			return tree.List(ctx, next, grpc.ForceCodec(pageCodec{}))
		}
		for page, err := range resume(ctx, v.client.link, open) {
			if err != nil {
				yield(nil, err)
				return
			}
			next.At = v.client.At(page.Version).at
			if more := advance(next, page); !yield(page, nil) || !more {
				return
			}
		}
	}
}

// advance moves a request past a page, and reports whether its limit allows more.
func advance(request *api.ListRequest, page *Page) bool {
	n := uint64(len(page.Entries))
	if n > 0 {
		request.After = page.Entries[n-1].Name
	}
	if request.Limit == 0 {
		return true
	}
	request.Limit -= min(n, request.Limit)
	return request.Limit > 0
}
