package api

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
)

func TestAPathIsValidIfEachOfItsNamesIs(t *testing.T) {
	pieces := []string{"/", ".", "a", "\x00", strings.Repeat("a", MaxName-1)}
	var try func(path string, more int)
	try = func(path string, more int) {
		bad := slices.ContainsFunc(strings.Split(path[1:], "/"), func(name string) bool { return CheckName(name) != nil })
		if err := CheckPath(path); path != "/" && (err != nil) != bad {
			t.Fatalf("%q: got %v", path, err)
		}
		for _, piece := range pieces {
			if more > 0 {
				try(path+piece, more-1)
			}
		}
	}
	try("/", 6)
}

func TestPackedStatsAreSentAsTheyWere(t *testing.T) {
	entry := &Entry{Name: "a", Attrs: map[string][]byte{UIDAttr: []byte("7")}}
	for _, stats := range []*Stats{{}, {Version: 3, Found: []*Found{{Entry: entry}, {}}, Directories: []*Found{{Path: "/"}}}} {
		encoded, err := proto.Marshal(&Response{Id: 1, Response: &Response_Stats{Stats: stats.Packed()}})
		got := new(Response)
		if err := errors.Join(err, Decode(encoded, got)); err != nil {
			t.Fatal(err)
		}
		if !proto.Equal(got, &Response{Id: 1, Response: &Response_Stats{Stats: stats}}) {
			t.Errorf("%v arrived as %v", stats, got)
		}
	}
}
