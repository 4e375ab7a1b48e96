//go:build !linux

package sockets

import (
	"errors"
	"net"
)

// Only Linux adopts connections, so elsewhere there are no sockets.
type (
	socket    struct{}
	socketSet struct{}
)

func (*Poller) add(net.Conn, func()) *socket { return nil }

func (*socket) read([]byte, bool) (int, error) { return 0, errors.ErrUnsupported }
func (*socket) write([]byte) (int, error)      { return 0, errors.ErrUnsupported }
func (*socket) close()                         {}
