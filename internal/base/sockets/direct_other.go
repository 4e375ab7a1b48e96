//go:build !linux || race

package sockets

import "net"

// Direct changes nothing here. The race detector has to see a write and a read to know that one came before the other.
func Direct(conn net.Conn) net.Conn { return conn }
