package s3api

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func TestSilentStrangersMakeRoomForOthers(t *testing.T) {
	r := newRig(t)
	url := start(t, OneKey{"id", "secret", r.tree})
	var strangers []net.Conn
	for range 1024 {
		conn := must(net.Dial("tcp", strings.TrimPrefix(url, "http://")))
		defer conn.Close()
		must(fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost:"))
		strangers = append(strangers, conn)
	}

	// The first request of a connection may be a document far larger than a stranger can send.
	var objects []types.ObjectIdentifier
	for i := range 400 {
		objects = append(objects, types.ObjectIdentifier{Key: new(fmt.Sprint(strings.Repeat(strings.Repeat("k", 200)+"/", 4), i))})
	}
	must(dial(url, "id", "secret").DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: bucket, Delete: &types.Delete{Objects: objects}}))

	if n, err := strangers[0].Read(make([]byte, 1)); err == nil {
		t.Errorf("the oldest stranger was sent %d bytes, and not closed", n)
	}
}
