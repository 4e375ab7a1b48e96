package objstore

import (
	"slices"
	"testing"
	"time"
)

const awsPage = `<?xml version="1.0" encoding="UTF-8"?>
<ListBucketResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><Name>b</Name><Prefix/><KeyCount>1</KeyCount>
  <NextContinuationToken>1u&amp;e=</NextContinuationToken><IsTruncated>true</IsTruncated>
  <Contents><Key>a+b%2B%3C/c</Key><LastModified>2026-01-02T03:04:05.000Z</LastModified><ETag>&quot;9f-2&quot;</ETag>
    <Size>7</Size><Owner><ID>x</ID></Owner><StorageClass>STANDARD</StorageClass></Contents>
  <EncodingType>url</EncodingType></ListBucketResult>`

func TestParsePage(t *testing.T) {
	want := []Object{{Key: "a b+</c", Size: 7, ETag: "9f-2", Modified: time.Date(2026, 1, 2, 3, 4, 5, 0, time.UTC)}}
	if p, err := parsePage(awsPage); err != nil || p.next != "1u&e=" || !slices.Equal(p.objects, want) {
		t.Errorf("got %+v, %v", p, err)
	}
	for n := range len(awsPage) - 1 {
		if _, err := parsePage(awsPage[:n]); err == nil {
			t.Fatalf("a page cut at byte %d passed for a whole one", n)
		}
	}
}

func FuzzParsePage(f *testing.F) {
	f.Add(awsPage)
	f.Fuzz(func(t *testing.T, document string) {
		p, _ := parsePage(document)
		for _, o := range p.objects {
			if o.Key == "" || o.Size < 0 {
				t.Errorf("impossible object %+v", o)
			}
		}
	})
}

func TestANullVersionIsNotTheLatestBesideAnother(t *testing.T) {
	row := func(kind, key, version string) string {
		return "<" + kind + "><Key>" + key + "</Key><VersionId>" + version + "</VersionId><IsLatest>true</IsLatest></" + kind + ">"
	}
	var l listing
	var got string
	for _, rows := range []string{
		row("Version", "deleted", "null") + row("DeleteMarker", "deleted", "1") + row("Version", "kept", "null") + row("Version", "redone", "2"),
		row("Version", "redone", "null"),
	} {
		p, err := parsePage("<?xml?><ListVersionsResult>" + rows + "</ListVersionsResult>")
		if err != nil {
			t.Fatal(err)
		}
		for _, o := range l.withoutOutdated(p) {
			got += o.Key + "@" + o.Version + " "
		}
	}
	if want := "kept@null redone@2 "; got != want {
		t.Errorf("it lists %q, want %q", got, want)
	}
}
