package s3api

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

func FuzzPlace(f *testing.F) {
	f.Add("runs", "a/b/")
	f.Add("runs--at--paper", "a/../b")
	f.Add("..", "/")
	f.Fuzz(func(t *testing.T, bucket, key string) {
		p, err := address{bucket: bucket, key: key}.place()
		if err != nil {
			return
		}
		name, _, _ := strings.Cut(bucket, atVersion)
		if api.CheckPath(p.path) != nil || p.steps()[0] != "/"+name {
			t.Fatalf("%q and %q lead to %q", bucket, key, p.path)
		}
	})
}

func FuzzCursor(f *testing.F) {
	f.Add("a/", uint64(7), int64(9))
	f.Add("a//7.9.0", uint64(1), int64(-1))
	f.Fuzz(func(t *testing.T, text string, version uint64, pinAt int64) {
		_, _ = parseToken(text)
		want := cursor{text, version / 2, max(version, 1), pinAt}
		if got, err := parseToken(want.token()); got != want || err != nil {
			t.Fatalf("%v came back as %v, %v", want, got, err)
		}
	})
}

func FuzzSeek(f *testing.F) {
	f.Add("a-b/x", "a")
	f.Add("..", ".-")
	f.Add(strings.Repeat("a", 255)+"/", strings.Repeat("a", 255))
	f.Fuzz(func(t *testing.T, start, name string) {
		after, earlier := seek(start)
		if after != "" && api.CheckName(after) != nil || !slices.IsSorted(earlier) {
			t.Fatalf("from %q: after %q, and %q", start, after, earlier)
		}
		wanted := api.CheckName(name) == nil && (name+"/" >= start || strings.HasPrefix(start, name+"/"))
		if wanted && name <= after && !slices.Contains(earlier, name) {
			t.Fatalf("from %q: after %q, and %q, miss the directory %q", start, after, earlier, name)
		}
	})
}

func FuzzAttributes(f *testing.F) {
	f.Add([]byte("etag=0&parts=3&part-size=9000000000000000000&meta-a=%ff"), make([]byte, chunkBytes), int32(3))
	f.Fuzz(func(t *testing.T, text, chunks []byte, number int32) {
		info := client.Info{Entry: &client.Entry{Name: "1", Size: 100, Attrs: map[string][]byte{labelAttr: text, chunksAttr: chunks}}}
		l := labelOf(info.Entry)
		if again := labelOf(&client.Entry{Attrs: l.attrs()}); !maps.Equal(l, again) {
			t.Fatalf("%v came back as %v", l, again)
		}
		if p, err := partOf(info); err == nil && !bytes.Equal(encodeChunks(p.chunks), chunks) {
			t.Fatalf("%x came back as %v", chunks, p.chunks)
		}
		if offset, length, err := (object{Info: info, label: l}).part(max(number, 1)); err == nil && (offset < 0 || length < 0 || offset+length > 100) {
			t.Fatalf("part %d is %d bytes from %d", number, length, offset)
		}
	})
}
