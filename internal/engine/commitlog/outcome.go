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
	Client   ClientID
	Sequence uint64
	Awaited  uint64
	Refusal  *api.Error
	Who      string // The name of the token that sent the write.
}

func (o *Outcome) append(b []byte) []byte {
	b = codec.AppendUint(append(b, o.Client[:]...), o.Sequence)
	return appendRefusal(codec.AppendUint(b, o.Sequence-o.Awaited), o.Refusal)
}

func (o *Outcome) decode(in *codec.Reader) {
	copy(o.Client[:], in.Take(api.ClientSize))
	o.Sequence = in.Uint()
	o.Awaited, o.Refusal = o.Sequence-in.Uint(), decodeRefusal(in)
}

func appendRefusal(b []byte, e *api.Error) []byte {
	if b = append(b, byte(e.GetCode())); e == nil {
		return b
	}
	return codec.AppendString(codec.AppendString(codec.AppendString(b, e.GetOp()), e.GetPath()), e.GetDetail())
}

func decodeRefusal(in *codec.Reader) *api.Error {
	code := api.Code(in.Byte())
	if code == api.Code_OK {
		return nil
	}
	// These are copies, so that a refusal in the reply cache does not keep a whole commit in memory.
	return &api.Error{Code: code, Op: strings.Clone(in.Text()), Path: strings.Clone(in.Text()), Detail: strings.Clone(in.Text())}
}
