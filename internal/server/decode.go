package server

import (
	"cmp"
	"errors"
	"fmt"
	"sync"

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
		left, err = shapeOf(kind).spend(left, data)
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

// shape has the fields of a kind of message that count as elements, by number. It spares counting the descriptors.
type shape struct{ fields []*shape }

var shapes sync.Map // It has the *shape of each protoreflect.MessageDescriptor that has been asked for.

var requestShape = shapeOf(new(api.Request).ProtoReflect().Descriptor())

func shapeOf(kind protoreflect.MessageDescriptor) *shape {
	s, known := shapes.Load(kind)
	if !known {
		s = newShape(kind, map[protoreflect.FullName]*shape{})
		shapes.Store(kind, s)
	}
	return s.(*shape)
}

func newShape(kind protoreflect.MessageDescriptor, begun map[protoreflect.FullName]*shape) *shape {
	if s := begun[kind.FullName()]; s != nil {
		return s
	}
	s := new(shape)
	begun[kind.FullName()] = s
	for i := range kind.Fields().Len() {
		field := kind.Fields().Get(i)
		for len(s.fields) <= int(field.Number()) {
			s.fields = append(s.fields, nil)
		}
		if field.Message() != nil {
			s.fields[field.Number()] = newShape(field.Message(), begun)
		} else if field.IsList() {
			s.fields[field.Number()] = new(shape)
		}
	}
	return s
}

// spend takes one from left for each message in data and each item of a list, at any depth.
func (s *shape) spend(left int, data []byte) (_ int, err error) {
	for len(data) > 0 && err == nil {
		number, form, n := protowire.ConsumeField(data)
		if n < 0 {
			return 0, protowire.ParseError(n)
		}
		field := data[:n]
		data = data[n:]
		if int(number) >= len(s.fields) || s.fields[number] == nil {
			continue
		}
		left--
		if left < 0 {
			return 0, errTooManyElements
		}
		if element := s.fields[number]; len(element.fields) > 0 && form == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(field)
			inner, _ := protowire.ConsumeBytes(field[tag:])
			left, err = element.spend(left, inner)
		}
	}
	return left, err
}

// requestID finds the id of a request that is not to be decoded.
func requestID(data []byte) (id uint64) {
	const idField = 1
	for len(data) > 0 {
		number, form, n := protowire.ConsumeField(data)
		if n < 0 {
			break
		}
		if number == idField && form == protowire.VarintType {
			_, _, tag := protowire.ConsumeTag(data)
			id, _ = protowire.ConsumeVarint(data[tag:])
		}
		data = data[n:]
	}
	return id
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
