package server

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
)

// FuzzSpend checks that counting refuses nothing that decodes, and misses no request or operation.
func FuzzSpend(f *testing.F) {
	seed, _ := proto.Marshal(&api.Requests{Requests: []*api.Request{{}, {Request: &api.Request_Write{Write: &api.Write{Ops: []*api.Op{{}, {}}}}}}})
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var frame api.Requests
		left, err := shapeOf(frame.ProtoReflect().Descriptor()).spend(len(data), data)
		if proto.Unmarshal(data, &frame) != nil {
			return
		}
		decoded := 0
		for _, req := range frame.GetRequests() {
			decoded += 1 + len(req.GetWrite().GetOps()) + len(req.GetStat().GetPaths())
		}
		if err != nil || len(data)-left < decoded {
			t.Errorf("counted %d of %d: %v", len(data)-left, decoded, err)
		}
	})
}
