package api

// The entry and the path of an Outcome are most of its size. The committer encodes them once, for its log, and servers
// pass those bytes on as the unknown fields of the Outcome. The client decodes them as it would any others.

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// These are fields of Outcome.
const entryField, pathField = 10, 11

// PackDescription returns the encoding of an Outcome that has only a path, and an encoded entry unless that is nil.
func PackDescription(path string, entry []byte) []byte {
	b := make([]byte, 0, 2+protowire.SizeBytes(len(entry))+protowire.SizeBytes(len(path)))
	if entry != nil {
		b = protowire.AppendBytes(protowire.AppendTag(b, entryField, protowire.BytesType), entry)
	}
	return protowire.AppendString(protowire.AppendTag(b, pathField, protowire.BytesType), path)
}

// SetPacked gives o what PackDescription has returned. It does not change those bytes.
func (o *Outcome) SetPacked(description []byte) {
	o.unknownFields = description[:len(description):len(description)]
}

// Unpacked returns a copy of o in which the entry and the path can be read.
func (o *Outcome) Unpacked() *Outcome {
	encoded, _ := proto.Marshal(o) // It cannot fail.
	unpacked := new(Outcome)
	if err := Decode(encoded, unpacked); err != nil {
		return malformedOutcome(err)
	}
	return unpacked
}

// DecodePacked decodes an Outcome, but leaves the entry and the path packed if they come last. It keeps data.
func DecodePacked(data []byte) *Outcome {
	plain := 0
	for at := 0; at < len(data); {
		field, _, size := protowire.ConsumeField(data[at:])
		if size < 0 {
			return malformedOutcome(protowire.ParseError(size))
		}
		at += size
		if field != entryField && field != pathField {
			plain = at
		}
	}
	o := new(Outcome)
	if err := Decode(data[:plain], o); err != nil {
		return malformedOutcome(err)
	}
	o.SetPacked(data[plain:])
	return o
}

func malformedOutcome(err error) *Outcome {
	return &Outcome{Error: Errorf(Code_UNKNOWN, "", "the committer's answer is malformed: %v", err)}
}
