package framing

import (
	"context"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"io"
	"net"
	"strings"
)

// A Knock is a few bytes that reach a server without a handshake, a credential or a place in any queue.
// It rides on a TLS hello, or has a connection of its own, which the server ends with TurnAway.
// Anybody on the way can read it, or repeat it.
type Knock [16]byte

const (
	// With TLS, a knock is a hello that offers a protocol whose name is this and then the knock.
	knockProtocol = "coppice-knock-"
	// Without, it follows this byte.
	knockByte = 0xc1
)

// Protocol returns what a TLS hello offers, so as to carry the knock. One that offers nothing else wants no handshake.
func (k Knock) Protocol() string { return knockProtocol + hex.EncodeToString(k[:]) }

// Send returns nil once a server has had the knock. The name is that of a server with TLS, and otherwise empty.
func (k Knock) Send(ctx context.Context, address, serverName string) error {
	raw, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
	if serverName == "" {
		if _, err := raw.Write(append([]byte{knockByte}, k[:]...)); err != nil {
			return err
		}
		_, err := io.ReadFull(raw, make([]byte, len(busy)))
		return err
	}
	err = tls.Client(raw, &tls.Config{
		MinVersion: tls.VersionTLS13, ServerName: serverName,
		NextProtos:       []string{k.Protocol()},
		CurvePreferences: []tls.CurveID{tls.CurveP256}, // The key is never used, and this is the cheapest to make.
	}).HandshakeContext(ctx)
	if turnedAway(err) {
		return nil
	}
	return errors.Join(ErrPlainOnly, err)
}

// KnockIn returns the knock that a TLS hello carries, if any.
func KnockIn(hello *tls.ClientHelloInfo) (k Knock, ok bool) {
	for _, protocol := range hello.SupportedProtos {
		digits, found := strings.CutPrefix(protocol, knockProtocol)
		bytes, err := hex.DecodeString(digits)
		if found && err == nil && len(bytes) == len(k) {
			return Knock(bytes), true
		}
	}
	return k, false
}

// serveKnock reads what follows a knockByte. It returns why the connection ends.
func (b Server) serveKnock(conn net.Conn) error {
	var k Knock
	if _, err := io.ReadFull(conn, k[:]); err != nil {
		return err
	}
	b.Knocked(k)
	return TurnAway(conn)
}
