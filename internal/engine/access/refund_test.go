package access_test

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/coppicefs/coppice/api"
)

// A message need not be as long on the wire as it is when encoded again. Here it is far longer: it gives one field many times.
// Were the refund not exact, one kind of message would lock its token out, and the other kind would pay for hoarding.
func TestAMessageIsRefundedWhatItWasCharged(t *testing.T) {
	l := newLab(t)
	credential := l.credential("r:/", 0)
	held := func() int64 { return l.usage(credential.GetToken().GetName()).GetMemoryBytes() }
	session, err := api.NewTreeClient(l.connect(credential.Bearer())).Session(l.Context())
	l.ok(err)
	l.ok(failure(session.Recv()))

	request := bytes.Repeat(protowire.AppendVarint(protowire.AppendTag(nil, 1, protowire.VarintType), 7), 100_000)
	frame := new(emptypb.Empty)
	frame.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 1, protowire.BytesType), request))
	l.ok(session.SendMsg(frame))
	for answered := false; !answered; {
		answers, err := session.Recv()
		l.ok(err)
		answered = len(answers.GetResponses()) > 0
	}
	l.until("all is given back", func() bool { return held() == 0 })
}
