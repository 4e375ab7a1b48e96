// Package bridge lets a program in another language drive the SDK, which runs in its child process.
// The Python package is its client, and ships with the binary that it talks to, so the protocol has no versions.
//
// The parent holds one end of a Unix socket, over which it passes further sockets, the channels. A channel carries
// one call at a time, or one open file or transaction. Closing it cancels that, and closing the first socket ends
// the bridge. No socket has a name, so no other process can use the bridge's token.
package bridge

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/frontend/mirror"
)

type bridge struct {
	config       client.Config
	connected    atomic.Pointer[client.Client]
	transactions sync.Map // It holds each open *transaction by its id.
}

// Serve connects to a tree, and serves the channels that come over a Unix socket until that is closed.
func Serve(ctx context.Context, socket *os.File, config client.Config) error {
	conn, _ := net.FileConn(socket)
	control, ok := conn.(*net.UnixConn)
	if !ok {
		return api.Errorf(api.Code_INVALID, socket.Name(), "it is not a Unix socket")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = control.Close() })

	b := &bridge{config: config}
	var serving sync.WaitGroup
	defer func() {
		cancel()
		serving.Wait()
		if c := b.connected.Load(); c != nil {
			_ = c.Close()
		}
	}()
	serving.Go(func() { _, _ = b.connect(ctx) }) // Only a client that is connected hears of new members.
	for {
		conn, err := accept(control)
		if errors.Is(err, io.EOF) || ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return err
		}
		serving.Go(func() { b.serve(ctx, conn) })
	}
}

// connect returns the client. Until there is one, each call dials for itself, so that it has its own timeout.
func (b *bridge) connect(ctx context.Context) (*client.Client, error) {
	if c := b.connected.Load(); c != nil {
		return c, nil
	}
	c, err := client.Dial(ctx, b.config)
	if err != nil {
		return nil, err
	}
	if !b.connected.CompareAndSwap(nil, c) {
		_ = c.Close()
	}
	return b.connected.Load(), nil
}

// accept returns the next socket that the parent has passed.
func accept(control *net.UnixConn) (net.Conn, error) {
	rights := make([]byte, unix.CmsgSpace(4))
	_, size, _, _, err := control.ReadMsgUnix(make([]byte, 1), rights)
	if err != nil {
		return nil, err
	}
	messages, err := unix.ParseSocketControlMessage(rights[:size])
	if err != nil || len(messages) == 0 {
		return nil, errors.New("a channel came without its socket; too many files may be open")
	}
	descriptors, err := unix.ParseUnixRights(&messages[0])
	if err != nil {
		return nil, fmt.Errorf("a channel came without its socket: %w", err)
	}
	file := os.NewFile(uintptr(descriptors[0]), "channel")
	defer file.Close()
	return net.FileConn(file)
}

// serve answers the calls of one channel in turn.
func (b *bridge) serve(ctx context.Context, conn net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ch := openChannel(ctx, conn, cancel)
	for first := range ch.requests {
		ch.midStream = first.More
		c := &call{bridge: b, channel: ch, request: first, ctx: ctx}
		result, err := c.run()
		if ch.replyWith(c.aclWarning(), result, c.explain(err)) != nil || ch.midStream {
			return
		}
	}
}

// call is a request that is being answered.
type call struct {
	*bridge
	*channel
	*request
	ctx    context.Context
	client *client.Client
	// newFile is the metadata of a file that the call makes. The umask may change before that is closed.
	newFile client.Metadata
	// progress is that of the call's copies to and from the local disk.
	progress mirror.Progress
	// made is that of the call's transaction, once its step is being added.
	made madeDirectories
}

var handlers = map[string]func(*call) (any, error){
	"version": (*call).version, "stat": (*call).stat, "list": (*call).list, "diff": (*call).diff,
	"watch": (*call).watch, "versions": (*call).versions, "trash": (*call).trash, "pin": (*call).pin,
	"read": (*call).read, "open": (*call).open, "edit": (*call).edit, "download": (*call).download,
	"put": (*call).put, "put_many": (*call).putMany, "upload": (*call).upload, "begin": (*call).begin,
	"remove_tree": (*call).removeTree, "restore": (*call).restore, "undelete": (*call).undelete,
	"name": (*call).nameVersion, "log": (*call).log, "hold": (*call).hold, "usage": (*call).usage,
	"mkdir": (*call).mkdir, "copy": (*call).copy, "download_directory": (*call).downloadDirectory,
}

func (c *call) run() (_ any, err error) {
	if c.mistake != nil {
		return nil, c.mistake
	}
	if c.Op == "umask" { // The parent has changed its own.
		mirror.SetUmask(c.Umask)
		return 0, nil
	}
	c.newFile = mirror.Own(api.Kind_FILE)
	c.client, err = c.connect(c.ctx)
	if err != nil {
		return nil, err
	}
	if handler, ok := handlers[c.Op]; ok {
		return handler(c)
	}
	if step, ok := steps[c.Op]; ok {
		return c.change(func(tx *client.Tx) { step(c, tx) })
	}
	return nil, api.Errorf(api.Code_INVALID, "", "there is no call %q", c.Op)
}

// explain tells a missing version from a missing path. Readers of chunked arrays take the latter for a chunk of zeros.
func (c *call) explain(err error) error {
	if c.At == "" || !errors.Is(err, client.ErrNotFound) || strings.HasPrefix(api.AsError(err).GetPath(), "/") {
		return err
	}
	return api.Errorf(api.Code_EXPIRED, "", "%s", api.AsError(err).GetDetail())
}

func (c *call) view() client.View {
	view := c.client.ParseView(string(c.At))
	if c.Shallow {
		view = view.Shallow()
	}
	if c.Unfinished {
		return view.WithUnfinished()
	}
	return view
}

func (c *call) path() string { return string(c.Path) }
