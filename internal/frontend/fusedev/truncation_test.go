//go:build linux

package fusedev

import (
	"os"
	"testing"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

func messageOf[T any](in T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(&in)), unsafe.Sizeof(in))
}

func TestAShortReadIsHeldBackByATruncationThatIsUnanswered(t *testing.T) {
	header := func(opcode, thread uint32) fuse.InHeader {
		return fuse.InHeader{Opcode: opcode, NodeId: 7, Caller: fuse.Caller{Pid: thread}}
	}
	resize := fuse.SetAttrIn{SetAttrInCommon: fuse.SetAttrInCommon{InHeader: header(opSetattr, 1), Valid: fuse.FATTR_SIZE}}
	for name, truncation := range map[string][]byte{
		"ftruncate": messageOf(resize),
		"O_TRUNC":   messageOf(fuse.OpenIn{InHeader: header(opOpen, 1), Flags: uint32(os.O_WRONLY | os.O_TRUNC)}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var d Device
			d.noteTruncation(truncation)
			began := time.Now()
			read := request{bytes: messageOf(fuse.ReadIn{InHeader: header(opRead, 2), Size: 4096})}
			d.awaitTruncation(read, messageOf(fuse.OutHeader{}))
			if time.Since(began) < maxTruncationLag {
				t.Error("the read was answered first, so Linux may show the zeros that it has filled in")
			}
		})
	}
}
