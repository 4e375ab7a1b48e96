// Package client is the Go SDK of Coppice, a shared file tree in an object store.
//
// A [Client] reads and changes the tree through any of its servers, and moves
// to another when that one fails. Every change is a transaction ([Tx]) that is
// applied at most once, however often it has to be sent. Every read sees one
// whole version, which a [View] chooses; a Client's own reads are linearizable.
//
// Operations retry until their context ends. A write that fails with
// [ErrUnknown] may have taken effect, or may yet; one that fails in any other
// way did not and never will. A write returns the version that applied or
// refused it, and a read tells the version that it saw.
//
// Errors also match those of package io/fs, such as fs.ErrNotExist. Package admin has the calls for operators.
//
// Paths are absolute and clean, such as "/runs/42/reads.bam". Symlinks are
// stored but never followed, except by [View.FS].
package client

import (
	"context"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
	"github.com/coppicefs/coppice/internal/sdk/read"
	"github.com/coppicefs/coppice/internal/sdk/transfer"
	"github.com/coppicefs/coppice/internal/sdk/write"
)

// The messages of the wire contract that callers meet.
type (
	// Entry describes a file, directory or symlink at one version.
	Entry = api.Entry
	// Allowance is what a client may write at a path: its rights, and the room under the quotas.
	Allowance = api.Allowance
	// Reference names an existing object that Coppice reads but never writes or deletes.
	Reference = api.Reference
	// Chunk is one object of a large file.
	Chunk = api.Chunk
	// Page is part of a listing.
	Page = api.Page
	// Difference is one entry that differs between two versions.
	Difference = api.Difference
	// Event is one change that a watch reports.
	Event = api.Event
	// NamedVersion is a version that is kept until its name is released.
	NamedVersion = api.NamedVersion
	// TrashItem is something removed that can still be restored.
	TrashItem = api.TrashItem
)

// Client is one identity on a connection. It is safe for concurrent use.
type Client struct {
	View // of the newest version: linearizable

	config Config
	conn   *conn.Conn
	store  *transfer.Store
	reader *read.Reader
	files  *write.Files
	unsure unsureMarks
	marked markedFiles
}

// Dial connects to one of the servers, and keeps trying until the context
// ends. The context does not bound the lifetime of the Client: Close it.
func Dial(ctx context.Context, config Config) (*Client, error) {
	return DialInternal(ctx, config, func(*conn.Options) {})
}

// DialInternal is Dial with a say in how servers are reached. It is for this module, and may change in any release.
func DialInternal(ctx context.Context, config Config, adjust func(*conn.Options)) (*Client, error) {
	if len(config.Servers) == 0 {
		return nil, api.Errorf(ErrInvalid, "", "no server is given: set %s", EnvServer)
	}
	if err := config.loadToken(); err != nil {
		return nil, err
	}
	options := config.options()
	adjust(&options)
	session, err := conn.Dial(ctx, options)
	if err != nil {
		return nil, err
	}
	if config.Budget == nil {
		config.Budget = NewBudget(DefaultBudget)
	}
	return newClient(config, session, write.Files{
		Store: transfer.New(session, config.HTTPClient), Budget: config.Budget.writing,
		Recent: new(write.Recent), Spares: new(write.Spares),
	}), nil
}

// newClient takes from files all that a client shares with its forks.
func newClient(config Config, session *conn.Conn, files write.Files) *Client {
	c := &Client{config: config, conn: session, store: files.Store, files: &files}
	c.View = View{client: c}
	c.reader = &read.Reader{
		Conn: session, Store: c.store, Pool: config.Budget.reading, Cache: config.DiskCache,
		Recent: files.Recent.ReadPart,
	}
	files.Conn, files.Reader = session, c.reader
	return c
}

// Fork returns a new client that shares the connection, but has its own id,
// sequences and read-your-writes version. It costs no request.
func (c *Client) Fork() *Client {
	return newClient(c.config, c.conn.Fork(), *c.files)
}

// Close ends the connection, for this client and all that share it.
func (c *Client) Close() error {
	c.conn.Close()
	c.files.Recent.Clear()
	c.store.Close()
	return nil
}

// Seen returns the newest version that this client has been answered at.
// Its lagging reads never see an older one.
func (c *Client) Seen() uint64 { return c.conn.Seen() }

// Whoami describes the client's own token. It fails with ErrInvalid if the servers ask for none.
func (c *Client) Whoami(ctx context.Context) (*api.Token, error) {
	return conn.Unary(ctx, c.conn, api.NewAccessClient, api.AccessClient.Whoami, &api.WhoamiRequest{})
}

// Call runs any gRPC call on the client's connection, again and again while it
// fails as unavailable, overloaded or unknown. It must be safe to repeat.
func (c *Client) Call(ctx context.Context, call func(context.Context, grpc.ClientConnInterface) error) error {
	return c.conn.Call(ctx, call)
}

// Parts are what a Client is made of. They are for the packages of this module, and may change in any release.
type Parts struct {
	Conn   *conn.Conn
	Reader *read.Reader
	Files  *write.Files
}

// Internal returns the client's Parts.
func (c *Client) Internal() Parts { return Parts{Conn: c.conn, Reader: c.reader, Files: c.files} }
