package framing_test

import (
	"crypto/tls"
	"errors"
	"net"
	"testing"

	"google.golang.org/grpc/credentials"

	"github.com/coppicefs/coppice/internal/base/framing"
)

func TestAClientCanTellThatItWasTurnedAway(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	turnAway := func(hello *tls.ClientHelloInfo) (*tls.Config, error) { return nil, framing.TurnAway(hello.Conn) }
	go func() {
		if raw, err := l.Accept(); err == nil {
			_, _, _ = credentials.NewTLS(&tls.Config{GetConfigForClient: turnAway}).ServerHandshake(raw)
		}
	}()
	answered := false
	ctx := framing.WhenAnswered(t.Context(), func() { answered = true })
	_, err = framing.Open(ctx, l.Addr().String(), credentials.NewTLS(&tls.Config{}), "", 1)
	if !errors.Is(err, framing.ErrBusy) || !answered {
		t.Errorf("got %v, and answered is %v", err, answered)
	}
}
