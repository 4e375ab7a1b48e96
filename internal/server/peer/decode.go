package peer

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
)

var rightsField = new(commit.Request).ProtoReflect().Descriptor().Fields().ByName("rights").Number()

// requestDecoder decodes requests in turn. Each write of a mount carries its token, which is a fifth of the work, and
// most are the same as the last. Those share one Token, as the writes of one session do.
type requestDecoder struct {
	encodedRights []byte
	rights        *api.Token
}

// decode is api.Decode, but it may overwrite encoded or keep it.
func (d *requestDecoder) decode(encoded []byte) (*commit.Request, error) {
	req := new(commit.Request)
	start, end := findRights(encoded)
	rights := encoded[start:end]
	if len(rights) == 0 || !bytes.Equal(rights, d.encodedRights) {
		if err := api.Decode(encoded, req); err != nil {
			return nil, err
		}
		if len(rights) > 0 {
			d.encodedRights, d.rights = rights, req.GetRights()
		}
		return req, nil
	}
	if err := api.Decode(append(encoded[:start], encoded[end:]...), req); err != nil {
		return nil, err
	}
	req.Rights = d.rights
	return req, nil
}

// findRights returns where an encoded request has its rights, or zeros unless it has that field exactly once.
func findRights(encoded []byte) (start, end int) {
	for at := 0; at < len(encoded); {
		field, _, size := protowire.ConsumeField(encoded[at:])
		if size < 0 || (field == rightsField && end > 0) {
			return 0, 0
		}
		if field == rightsField {
			start, end = at, at+size
		}
		at += size
	}
	return start, end
}
