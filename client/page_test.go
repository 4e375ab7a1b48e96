package client

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
)

func ordinaryEntry() *api.Entry {
	return &api.Entry{
		Name: "runs/42/reads.bam", Kind: api.Kind_FILE, Size: 3, Files: 4, Directories: 5, Mode: 6, MtimeNs: -7,
		Changed: 10, Attached: 11, MovedS: 12, ArrivedS: -13, Reference: &api.Reference{Bucket: "b", Key: "k", Size: 3, Etag: "e"},
	}
}

func encodePage(t testing.TB, entries ...*api.Entry) []byte {
	data, err := proto.Marshal(&Page{Version: 9, Entries: entries})
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func FuzzAPageDecodesAsTheLibraryWould(f *testing.F) {
	whole := encodePage(f, ordinaryEntry(), &api.Entry{Name: "\xff", Target: "t", Attrs: map[string][]byte{"a": {1}}, Quota: &api.Quota{Bytes: 1}}, &api.Entry{})
	for n := range len(whole) + 1 {
		f.Add(whole[:n])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var got, want Page
		err, wantErr := pageCodec{}.Unmarshal(data, &got), proto.Unmarshal(data, &want)
		if (err == nil) != (wantErr == nil) || err == nil && !proto.Equal(&got, &want) {
			t.Errorf("got %v (%v), want %v (%v)", &got, err, &want, wantErr)
		}
	})
}

func TestOrdinaryEntriesNeedNoLibrary(t *testing.T) {
	data, err := proto.Marshal(ordinaryEntry())
	if err != nil || !decodeEntry(fields{bytes: data, text: string(data)}, new(api.Entry), new(api.Reference)) {
		t.Errorf("it was not decoded (%v)", err)
	}
}
