package server

// A lagging read is never older than what its client has been told. If the server that told it has failed, and with it
// the quorum, the survivor may never have heard of that version. The bucket has the commit, but also commits that were
// never confirmed. So each client is given a signed receipt of the newest confirmed head, and shows it when it reads.

import (
	"crypto/hmac"
	"fmt"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

const receiptSignatureBytes = 16

// receipt returns one for the newest head that is known here. It is nil without keys, since anybody could forge it.
func (t *core) receipt() *api.Receipt {
	head := t.replica.Confirmed()
	if last := t.lastReceipt.Load(); last.GetVersion() >= head.Number {
		return last
	}
	receipt := &api.Receipt{Version: head.Number, Head: head.Encode()}
	receipt.Signature = t.signHead(receipt.GetHead())
	if receipt.Signature == nil {
		return nil
	}
	t.lastReceipt.Store(receipt)
	return receipt
}

func (t *core) signHead(head []byte) []byte {
	identity := t.identity.Load()
	if t.keys == nil || identity == nil {
		return nil
	}
	return t.keys.SignGrant(fmt.Sprintf("receipt %s %x", *identity, head))[:receiptSignatureBytes]
}

// heed has the replica follow the receipt of a read, if that asks for a version which is not here.
func (t *core) heed(at *api.At) {
	current := t.replica.Current()
	if at.GetReceipt() == nil || max(at.GetNumber(), at.GetAtLeast()) <= current.Number {
		return
	}
	head, err := commitlog.DecodeID(at.GetReceipt().GetHead())
	if err != nil || head.Epoch.Era() != current.Head.Epoch.Era() {
		return
	}
	signature := t.signHead(at.GetReceipt().GetHead())
	if signature == nil || !hmac.Equal(signature, at.GetReceipt().GetSignature()) {
		return
	}
	t.replica.Learn(head)
}
