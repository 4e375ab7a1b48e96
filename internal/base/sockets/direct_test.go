package sockets

import (
	"net"
	"testing"

	"golang.org/x/net/nettest"
)

func TestADirectConnectionIsLikeAnyOther(t *testing.T) {
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, nil, nil, err
		}
		defer l.Close()
		dialed, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			return nil, nil, nil, err
		}
		accepted, err := l.Accept()
		if err != nil {
			return nil, nil, nil, err
		}
		stop := func() {
			dialed.Close()
			accepted.Close()
		}
		return Direct(dialed), Direct(accepted), stop, nil
	})
}
