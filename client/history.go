package client

import (
	"context"
	"iter"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// Diff yields what differs at or beneath a path between two versions.
// A directory that is on one side only is one difference.
func (c *Client) Diff(ctx context.Context, from, to View, path string) iter.Seq2[*Difference, error] {
	return flatten(c.DiffPages(ctx, from, to, path), (*api.Differences).GetDifferences)
}

// DiffPages is Diff in batches, each with the numbers of the two versions.
func (c *Client) DiffPages(ctx context.Context, from, to View, path string) iter.Seq2[*api.Differences, error] {
	return func(yield func(*api.Differences, error) bool) {
		request := &api.DiffRequest{From: from.selector(), To: to.selector(), Path: path}
		// Two versions always differ in the same way, so a diff resumes by skipping.
		yielded, skip, first := 0, 0, true
		open := func(ctx context.Context, tree api.TreeClient) (grpc.ServerStreamingClient[api.Differences], error) {
			skip = yielded
			return tree.Diff(ctx, request)
		}
		// So it may get some pages each time, and yet no further. Timeout bounds that, but not
		// for a few breaks: they come with a rolling restart, and skipping alone may take longer.
		const fewBreaks = 10
		var stuckSince time.Time
		breaks := 0
		stuck := func() bool {
			if breaks == 0 {
				stuckSince = time.Now()
			}
			breaks++
			timeout := c.config.Timeout
			return breaks > fewBreaks && timeout > 0 && time.Since(stuckSince) > timeout
		}
		for page, err := range conn.ResumeUnless(ctx, c.conn, open, stuck) {
			if err != nil {
				yield(nil, err)
				return
			}
			if first {
				first, request.From, request.To = false, c.At(page.From).at, c.At(page.To).at
				c.conn.Saw(max(page.From, page.To))
				defer c.conn.PinLater(page.From)()
				defer c.conn.PinLater(page.To)()
			}
			n := min(skip, len(page.Differences))
			page.Differences, skip = page.Differences[n:], skip-n
			yielded += len(page.Differences)
			if len(page.Differences) > 0 {
				breaks = 0
			}
			if !yield(page, nil) {
				return
			}
		}
	}
}

// Watch yields the changes at or beneath a path after a version (0 for now), in
// commit order and each once, whichever servers fail. It ends only with an
// error: ErrExpired if the changes to come next are no longer kept.
func (c *Client) Watch(ctx context.Context, path string, after uint64) iter.Seq2[*Event, error] {
	return flatten(c.WatchPages(ctx, path, after), (*api.Events).GetEvents)
}

// WatchPages is Watch in batches of whole versions. A later watch can go on
// after a batch's Through. The first batch is empty, and says where the feed starts.
func (c *Client) WatchPages(ctx context.Context, path string, after uint64) iter.Seq2[*api.Events, error] {
	return c.watch(ctx, &api.WatchRequest{Path: path, After: after})
}

func (c *Client) watch(ctx context.Context, first *api.WatchRequest) iter.Seq2[*api.Events, error] {
	return func(yield func(*api.Events, error) bool) {
		request := proto.CloneOf(first)
		open := func(ctx context.Context, tree api.TreeClient) (grpc.ServerStreamingClient[api.Events], error) {
			return tree.Watch(ctx, request)
		}
		for { // a server that stops may end its feeds without an error
			for page, err := range conn.Resume(ctx, c.conn, open) {
				request.After = max(request.After, page.GetThrough())
				c.conn.Saw(page.GetThrough())
				if !yield(page, err) || err != nil {
					return
				}
			}
			retry.Sleep(ctx, conn.MaxFailoverBackoff)
		}
	}
}

// Versions yields all the named versions. It needs the right to read "/".
func (c *Client) Versions(ctx context.Context) iter.Seq2[*NamedVersion, error] {
	return c.versions(ctx, &api.ListVersionsRequest{})
}

// ReadableVersions yields the names of the directories that the token may read.
func (c *Client) ReadableVersions(ctx context.Context) iter.Seq2[*NamedVersion, error] {
	return c.versions(ctx, &api.ListVersionsRequest{Readable: true})
}

func (c *Client) versions(ctx context.Context, request *api.ListVersionsRequest) iter.Seq2[*NamedVersion, error] {
	open := func(ctx context.Context, tree api.TreeClient) (grpc.ServerStreamingClient[NamedVersion], error) {
		return tree.ListVersions(ctx, request)
	}
	return func(yield func(*NamedVersion, error) bool) {
		for named, err := range once(ctx, c.conn, open) {
			c.conn.Saw(named.GetVersion())
			if !yield(named, err) {
				return
			}
		}
	}
}

// once is resume for the catalog, which has no versions to resume at: a stream
// that breaks after its first message is an error.
func once[T any](ctx context.Context, c *conn.Conn, open conn.Opener[T]) iter.Seq2[*T, error] {
	return func(yield func(*T, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		begun, broke := false, false
		reopen := func(ctx context.Context, tree api.TreeClient) (grpc.ServerStreamingClient[T], error) {
			if broke = begun; broke {
				cancel()
				return nil, context.Canceled
			}
			return open(ctx, tree)
		}
		for item, err := range conn.Resume(ctx, c, reopen) {
			if begun = true; broke {
				err = api.Errorf(ErrUnavailable, "", "the listing broke off")
			}
			if !yield(item, err) {
				return
			}
		}
	}
}
