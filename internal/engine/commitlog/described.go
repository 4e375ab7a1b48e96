package commitlog

import (
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/codec"
)

// Described is the path and the entry that a write was answered with, if it asked for them. It is an encoded
// api.Outcome. It is kept for repeats because no version need show the entry as it was just after that write.
type Described string

// describedMark comes before it. No result starts with that byte.
const describedMark = 127

// Describe encodes a path and its entry, which may be nil.
func Describe(path string, entry *api.Entry) Described {
	b, _ := proto.MarshalOptions{Deterministic: true}.Marshal(&api.Outcome{Path: path, Entry: entry}) // It cannot fail.
	return Described(codec.Freeze(b))
}

// AddTo fills in the path and the entry of o, and returns it.
func (d Described) AddTo(o *api.Outcome) *api.Outcome {
	if d != "" {
		_ = proto.UnmarshalOptions{Merge: true}.Unmarshal(codec.View(string(d)), o) // Its hash has been checked.
	}
	return o
}

func (d Described) append(b []byte) []byte {
	if d == "" {
		return b
	}
	return codec.AppendString(append(b, describedMark), string(d))
}

func decodeDescribed(in *codec.Reader) Described {
	if !in.Skip(describedMark) {
		return ""
	}
	return Described(strings.Clone(in.Text()))
}
