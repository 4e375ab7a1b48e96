package objstore

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

const slowPiece, slowPieces = 64 << 10, 8

// openSlow returns a store that moves a piece of a body each minute, and falls silent after so many.
func openSlow(t *testing.T, pieces int) *S3 {
	serve := func(conn net.Conn) {
		defer conn.Close()
		request, err := http.ReadRequest(bufio.NewReader(conn))
		if err != nil {
			return
		}
		move := func() { _, _ = io.CopyN(io.Discard, request.Body, slowPiece) }
		if request.Method == http.MethodGet {
			fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n", slowPieces*slowPiece)
			move = func() { _, _ = conn.Write(make([]byte, slowPiece)) }
		}
		for range pieces {
			time.Sleep(time.Minute)
			move()
		}
		if pieces == slowPieces && request.ContentLength == slowPieces*slowPiece {
			fmt.Fprint(conn, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
		}
		<-t.Context().Done()
	}
	s, err := OpenS3(t.Context(), S3Config{Endpoints: []string{"store:80"}, Bucket: "bucket", AccessKey: "a", SecretKey: "s"})
	if err != nil {
		t.Fatal(err)
	}
	for _, client := range []*http.Client{s.gets, s.others} {
		client.Transport = &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			go serve(far)
			return near, nil
		}}
	}
	t.Cleanup(func() { time.Sleep(slowPieces * time.Minute) })
	return s
}

func TestATransferLastsForAsLongAsItsBytesMove(t *testing.T) {
	for pieces := range slowPieces + 1 {
		synctest.Test(t, func(t *testing.T) {
			s := openSlow(t, pieces)
			putErr := s.Put(t.Context(), "key", make([]byte, slowPieces*slowPiece))
			_, getErr := s.Get(t.Context(), "key", Range{})
			for _, err := range []error{putErr, getErr} {
				if whole := pieces == slowPieces; whole && err != nil || !whole && !errors.Is(err, context.DeadlineExceeded) {
					t.Errorf("after %d pieces of %d: %v", pieces, slowPieces, err)
				}
			}
		})
	}
}
