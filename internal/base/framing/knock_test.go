package framing_test

import (
	"crypto/tls"
	"net"
	"testing"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/coppicefs/coppice/internal/base/framing"
)

func TestAKnockArrivesWithTLSOrWithout(t *testing.T) {
	got, want := make(chan framing.Knock, 1), framing.Knock{0: 1, 15: 255}
	withTLS := credentials.NewTLS(&tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		k, _ := framing.KnockIn(hello)
		got <- k
		return nil, framing.TurnAway(hello.Conn)
	}})
	for name, transport := range map[string]credentials.TransportCredentials{"": insecure.NewCredentials(), "server": withTLS} {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		s := framing.Server{TransportCredentials: transport, Lifetime: t.Context(), Knocked: func(k framing.Knock) { got <- k }}
		go func() {
			if raw, err := l.Accept(); err == nil {
				_, _, _ = s.ServerHandshake(raw)
				raw.Close()
			}
		}()
		if err := want.Send(t.Context(), l.Addr().String(), name); err != nil || <-got != want {
			t.Errorf("with the name %q, the knock did not arrive: %v", name, err)
		}
	}
}
