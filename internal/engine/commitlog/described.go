package commitlog

import (
	"path"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

// Described is the path and the entry that a write was answered with, if it asked for them. It is an encoded
// api.Outcome. It is kept for repeats because no version need show the entry as it was just after that write.
type Described string

// describedMark comes before it. No result starts with that byte.
const describedMark = 127

// Describe encodes a path and what was found there, which may have no entry.
func Describe(at string, found namespace.Found) Described {
	const usualEntry = 160
	var entry []byte
	if found.Entry != nil {
		entry = found.AppendDescribed(make([]byte, 0, usualEntry), path.Base(at))
	}
	return Described(codec.Freeze(api.PackDescription(at, entry)))
}

// AddTo gives o its path and its entry, still packed, and returns it.
func (d Described) AddTo(o *api.Outcome) *api.Outcome {
	if d != "" {
		o.SetPacked(codec.View(string(d)))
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
