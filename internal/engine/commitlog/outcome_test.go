package commitlog

import (
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/codec"
)

// filled sets every field of a message, so that one which is added later is tested too.
func filled[M proto.Message](m M) M {
	values := map[protoreflect.Kind]any{
		protoreflect.BoolKind: true, protoreflect.StringKind: "text", protoreflect.EnumKind: protoreflect.EnumNumber(1),
		protoreflect.Uint64Kind: uint64(7), protoreflect.Fixed64Kind: uint64(8),
	}
	fields := m.ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		if value := protoreflect.ValueOf(values[field.Kind()]); field.IsList() {
			m.ProtoReflect().Mutable(field).List().Append(value)
		} else {
			m.ProtoReflect().Set(field, value)
		}
	}
	return m
}

// The next committer answers a repeat from the log.
func TestTheLogKeepsEveryFieldOfAResult(t *testing.T) {
	refusal := filled(new(api.Error))
	refusal.BucketFull = false // That refusal is made without a commit.
	for _, want := range []*api.Outcome{{}, {Error: refusal}, {Patched: filled(new(api.Patched))}} {
		in, got := codec.NewReader(string(appendResult(nil, want.GetError(), want.GetPatched()))), new(api.Outcome)
		got.Error, got.Patched = decodeResult(in)
		if err := in.Close(); err != nil || !proto.Equal(got, want) {
			t.Errorf("{%v} came back as {%v}: %v", want, got, err)
		}
	}
}
