package server

import (
	"cmp"
	"errors"
	"fmt"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/access"
)

// An empty element is two bytes on the wire and about a hundred once decoded, so a limit on bytes
// alone lets one frame take gigabytes. Large ones are counted first, and their token is charged for what they will take.
const (
	uncounted    = 4 << 10 // A message of up to so many bytes is simply decoded.
	elementBytes = 128
)

var errTooManyElements = fmt.Errorf("a message cannot have over %d elements", api.MaxElements)

// checkElements refuses a client's message, about to be decoded into m, that has too many, or for which its
// token has no room. Other servers are trusted: one of their frames holds many clients' writes.
func checkElements(data []byte, m any) (err error) {
	left := api.MaxElements
	if kind := m.(proto.Message).ProtoReflect().Descriptor(); len(data) > uncounted && fromClient(kind) {
		left, err = spend(left, data, kind)
	}
	if err != nil {
		return cmp.Or(charge(m, len(data), 0), err)
	}
	return charge(m, len(data), api.MaxElements-left)
}

func fromClient(kind protoreflect.MessageDescriptor) bool {
	return kind.ParentFile().Package() == api.File_api_tree_proto.Package()
}

func charge(m any, size, elements int) error {
	if in, ok := m.(*access.Incoming); ok {
		return in.Charge(size, elements*elementBytes)
	}
	return nil
}

// elementsOf counts in a decoded message what spend counts in an encoded one.
func elementsOf(m protoreflect.Message) (count int) {
	for field, value := range m.Range {
		switch {
		case field.IsMap():
			count += value.Map().Len()
		case field.IsList() && field.Message() == nil:
			count += value.List().Len()
		case field.IsList():
			for i := range value.List().Len() {
				count += 1 + elementsOf(value.List().Get(i).Message())
			}
		case field.Message() != nil:
			count += 1 + elementsOf(value.Message())
		}
	}
	return count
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

// countingCodec puts checkElements before gRPC's own codec, and passes on the answers that a token has been charged for.
type countingCodec struct{ encoding.CodecV2 }

func (c countingCodec) Marshal(m any) (mem.BufferSlice, error) {
	if out, ok := m.(access.Outgoing); ok {
		return mem.BufferSlice{out.Encoded}, nil
	}
	return c.CodecV2.Marshal(m)
}

func (c countingCodec) Unmarshal(data mem.BufferSlice, m any) error {
	whole := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer whole.Free()
	if data.Len() <= uncounted || !fromClient(m.(proto.Message).ProtoReflect().Descriptor()) {
		return cmp.Or(charge(m, data.Len(), 0), api.Decode(whole.ReadOnlyData(), m.(proto.Message)))
	}
	err := checkElements(whole.ReadOnlyData(), m)
	if errors.Is(err, api.Code_OVERLOADED) {
		return nil // gRPC would report it as an internal error, which nobody retries. The Incoming reports it.
	}
	if err != nil {
		return err
	}
	return api.Decode(whole.ReadOnlyData(), m.(proto.Message))
}
