package server

import (
	"fmt"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/coppicefs/coppice/api"
)

// An empty element is two bytes on the wire and about a hundred once decoded, so
// a limit on bytes alone lets one frame take gigabytes. Large ones are counted first.
const uncounted = 2 * api.MaxElements

var errTooManyElements = fmt.Errorf("a message cannot have over %d elements", api.MaxElements)

// checkElements refuses a client's message, about to be decoded into m, that has
// too many. Other servers are trusted: one of their frames holds many clients' writes.
func checkElements(data []byte, m any) error {
	if len(data) <= uncounted {
		return nil
	}
	kind := m.(proto.Message).ProtoReflect().Descriptor()
	if kind.ParentFile().Package() != api.File_api_tree_proto.Package() {
		return nil
	}
	_, err := spend(api.MaxElements, data, kind)
	return err
}

// spend takes one from left for each message in data and each item of a list, at any depth.
func spend(left int, data []byte, kind protoreflect.MessageDescriptor) (_ int, err error) {
	for len(data) > 0 && err == nil {
		number, form, n := protowire.ConsumeField(data)
		if n < 0 {
			return 0, protowire.ParseError(n)
		}
		if field := kind.Fields().ByNumber(number); field != nil && (field.IsList() || field.Message() != nil) {
			if left--; left < 0 {
				return 0, errTooManyElements
			}
			if field.Message() != nil && form == protowire.BytesType {
				_, _, tag := protowire.ConsumeTag(data)
				inner, _ := protowire.ConsumeBytes(data[tag:])
				left, err = spend(left, inner, field.Message())
			}
		}
		data = data[n:]
	}
	return left, err
}

// countingCodec puts checkElements before gRPC's own codec.
type countingCodec struct{ encoding.CodecV2 }

func (c countingCodec) Unmarshal(data mem.BufferSlice, m any) error {
	if data.Len() <= uncounted {
		return c.CodecV2.Unmarshal(data, m)
	}
	whole := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer whole.Free()
	if err := checkElements(whole.ReadOnlyData(), m); err != nil {
		return err
	}
	return c.CodecV2.Unmarshal(mem.BufferSlice{whole}, m)
}
