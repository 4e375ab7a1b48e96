package api

import "google.golang.org/protobuf/proto"

// Decode is proto.Unmarshal, but drops the fields that this binary does not know. A server decodes every request so.
// Such fields would pass no check and count against no limit, and yet be held, forwarded or stored.
func Decode(data []byte, m proto.Message) error {
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, m)
}
