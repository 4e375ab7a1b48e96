package conn

import (
	"context"
	"iter"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/readahead"
)

// pagesAhead is how many pages of a listing are decoded while the caller works on one.
const pagesAhead = 2

// At selects a version by its number.
func At(version uint64) *api.At { return &api.At{Which: &api.At_Number{Number: version}} }

// Stat looks paths up. The answer has a Found for each.
func (c *Conn) Stat(ctx context.Context, stat *api.Stat) (*api.Stats, error) {
	response, err := c.Ask(reading(ctx, stat.GetAt()), &api.Request{Request: &api.Request_Stat{Stat: stat}})
	if err != nil {
		return nil, err
	}
	stats := response.GetStats()
	if len(stats.GetFound()) != len(stat.GetPaths()) {
		return nil, Malformed()
	}
	c.undoings.hear(stats.GetUndone())
	c.Saw(stats.GetVersion())
	return stats, nil
}

// Read asks for a range of a file. A refusal comes with its Content, which tells the version.
func (c *Conn) Read(ctx context.Context, read *api.Read) (*api.Content, error) {
	response, err := c.Ask(reading(ctx, read.GetAt()), &api.Request{Request: &api.Request_Read{Read: read}})
	if err != nil {
		return nil, err
	}
	content := response.GetContent()
	if content.GetEntry() == nil && content.GetError() == nil {
		return nil, Malformed()
	}
	c.Saw(content.Version)
	return content, Err(content.Error)
}

// Pages yields a listing. One that breaks goes on at another server, at the same version,
// and one that lasts pins that version.
func (c *Conn) Pages(ctx context.Context, request *api.ListRequest) iter.Seq2[*api.Page, error] {
	pages := func(ctx context.Context) iter.Seq2[*api.Page, error] { return c.pages(ctx, proto.CloneOf(request)) }
	return func(yield func(*api.Page, error) bool) {
		first := true
		for page, err := range readahead.By(ctx, pagesAhead, pages) {
			if first && err == nil {
				first = false
				c.Saw(page.Version)
				defer c.PinLater(page.Version)()
			}
			if !yield(page, err) {
				return
			}
		}
	}
}

func (c *Conn) pages(ctx context.Context, next *api.ListRequest) iter.Seq2[*api.Page, error] {
	return func(yield func(*api.Page, error) bool) {
		open := func(ctx context.Context, tree api.TreeClient) (grpc.ServerStreamingClient[api.Page], error) {
			return tree.List(ctx, next)
		}
		for page, err := range Resume(reading(ctx, next.GetAt()), c, open) {
			if err != nil {
				yield(nil, err)
				return
			}
			next.At = At(page.Version)
			more := advance(next, page)
			if !yield(page, nil) || !more {
				return
			}
		}
	}
}

// advance moves a request past a page, and reports whether its limit allows more.
func advance(request *api.ListRequest, page *api.Page) bool {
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
