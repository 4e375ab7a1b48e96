package commitlog

import (
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/codec"
)

// ClientID names a client. Its first write registers it.
type ClientID [api.ClientSize]byte

// Outcome records that a commit applied, or refused, one write.
type Outcome struct {
	Client    ClientID
	Sequence  uint64
	Awaited   uint64
	Refusal   *api.Error
	Patched   *api.Patched // It is set if the write succeeded and held a patch.
	Described Described
	Who       string // The name of the token that sent the write.
}

func (o *Outcome) append(b []byte) []byte {
	b = codec.AppendUint(append(b, o.Client[:]...), o.Sequence)
	return appendResult(o.Described.append(codec.AppendUint(b, o.Sequence-o.Awaited)), o.Refusal, o.Patched)
}

func (o *Outcome) decode(in *codec.Reader) {
	copy(o.Client[:], in.Take(api.ClientSize))
	o.Sequence = in.Uint()
	o.Awaited = o.Sequence - in.Uint()
	o.Described = decodeDescribed(in)
	o.Refusal, o.Patched = decodeResult(in)
}

// The result of a write starts with one byte. That is an api.Code, or these bits if it was a patch that succeeded.
const (
	resultPatched  = 1 << 7
	resultTrashed  = 1 << 0
	resultUnseen   = 1 << 1
	resultSettled  = 1 << 2 // A save's result and an id in the trash follow.
	resultFromPart = 1 << 3
	resultParted   = 1 << 4 // A list of numbers comes last, which is empty since format 8.
	resultHoles    = 1 << 6 // Only format 7 sets the bit below this one.
)

// appendResult encodes what a write came to. At most one of refusal and patched is set.
func appendResult(b []byte, refusal *api.Error, patched *api.Patched) []byte {
	if refusal != nil {
		b = append(b, byte(refusal.GetCode()))
		return codec.AppendString(codec.AppendString(codec.AppendString(b, refusal.GetOp()), refusal.GetPath()), refusal.GetDetail())
	}
	if patched == nil {
		return append(b, byte(api.Code_OK))
	}
	head := byte(resultPatched)
	if patched.GetTrashed() {
		head |= resultTrashed
	}
	if patched.GetUnseen() {
		head |= resultUnseen
	}
	if patched.GetFromPart() {
		head |= resultFromPart
	}
	if patched.GetParted() {
		head |= resultParted
	}
	if patched.GetHoles() {
		head |= resultHoles
	}
	if patched.GetResult() != api.Save_APPLIED || patched.GetTrashId() != "" {
		head |= resultSettled
	}
	b = codec.AppendUint(append(b, head), patched.GetSize())
	b = codec.AppendFixed(codec.AppendUint(b, patched.GetBase()), patched.GetBaseContent())
	if head&resultSettled != 0 {
		b = codec.AppendString(append(b, byte(patched.GetResult())), patched.GetTrashId())
	}
	if patched.GetParted() {
		b = codec.AppendUint(b, 0)
	}
	return b
}

func decodeResult(in *codec.Reader) (*api.Error, *api.Patched) {
	head := in.Byte()
	switch {
	case head&resultPatched != 0:
		patched := &api.Patched{
			Trashed: head&resultTrashed != 0, Unseen: head&resultUnseen != 0, FromPart: head&resultFromPart != 0,
			Parted: head&resultParted != 0, Holes: head&resultHoles != 0,
			Size: in.Uint(), Base: in.Uint(), BaseContent: in.Fixed(),
		}
		if head&resultSettled != 0 {
			patched.Result = api.Save_Result(in.Byte())
			patched.TrashId = strings.Clone(in.Text())
		}
		if patched.GetParted() {
			for range in.Count(1) {
				in.Uint() // Only format 7 has any, and they tell nothing that is needed.
			}
		}
		return nil, patched
	case api.Code(head) == api.Code_OK:
		return nil, nil
	}
	// These are copies, so that a refusal in the reply cache does not keep a whole commit in memory.
	return &api.Error{Code: api.Code(head), Op: strings.Clone(in.Text()), Path: strings.Clone(in.Text()), Detail: strings.Clone(in.Text())}, nil
}
