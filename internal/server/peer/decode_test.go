package peer

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
)

func TestRequestsShareRightsOnlyIfTheyCarryTheSame(t *testing.T) {
	encode := func(grant string) []byte {
		req := &commit.Request{Write: &api.Write{Sequence: 7}, Who: "lab", Founder: "admin"}
		if grant != "" {
			req.Rights = &api.Token{Name: "lab", Grants: []*api.Grant{{Path: grant}}}
		}
		encoded, _ := proto.Marshal(req)
		return encoded
	}
	a, b, none := encode("/a"), encode("/b"), encode("")
	requests := [][]byte{a, b, none, slices.Concat(a, b), slices.Concat(b, a), a[:len(a)-1]}
	for i := range len(requests) * len(requests) * len(requests) {
		var d requestDecoder
		for n := range 3 {
			encoded := requests[i%len(requests)]
			i /= len(requests)
			want := new(commit.Request)
			wantErr := api.Decode(encoded, want)
			got, err := d.decode(slices.Clone(encoded))
			if (err != nil) != (wantErr != nil) || (err == nil && !proto.Equal(got, want)) {
				t.Fatalf("request %d: got {%v}, %v; want {%v}, %v", n, got, err, want, wantErr)
			}
		}
	}

	var d requestDecoder
	first, _ := d.decode(slices.Clone(a))
	second, _ := d.decode(slices.Clone(a))
	if first.GetRights() != second.GetRights() {
		t.Error("the same rights were decoded twice")
	}
}
