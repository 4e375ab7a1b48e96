package cli_test

import (
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/server/servertest"
)

// The server is well, but the command hears nothing of it until it has given up once, as on a machine that stalls.
func TestStatusAsksAgainBeforeItSaysThatNoServerAnswers(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1)
	c.Committer()
	front, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer front.Close()
	gaveUp := make(chan struct{})
	release := sync.OnceFunc(func() { close(gaveUp) })
	defer time.AfterFunc(5*time.Second, release).Stop() // The first try may end before it has connected.
	serve := func(near net.Conn) {
		defer near.Close()
		far, err := net.Dial("tcp", c.Addresses[0])
		if err != nil {
			return
		}
		defer far.Close()
		go func() {
			<-gaveUp
			_, _ = io.Copy(near, far)
		}()
		_, _ = io.Copy(far, near)
		release()
	}
	go func() {
		for {
			near, err := front.Accept()
			if err != nil {
				return
			}
			go serve(near)
		}
	}()
	runner(t, front.Addr().String())(0, "committing", "status")
}
