package s3api

import (
	"crypto/sha256"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/versity/versitygw/s3err"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// The attributes that the endpoint gives to entries.
const (
	labelAttr = "s3.label"
	// intactAttr is there until a patch changes the bytes that the label was made for.
	intactAttr = api.ContentAttr + "s3"
	// impliedAttr marks a directory that was made only because a key has a "/" in it.
	impliedAttr = "s3.implied"
)

var impliedAttrs = map[string][]byte{impliedAttr: {1}}

// The fields of a label, beside the standard headers, which go by their names.
const (
	fieldETag     = "etag"
	fieldWritten  = "written" // the size and time of the body that the ETag and checksum are of
	fieldChecksum = "checksum"
	fieldParts    = "parts"
	fieldPartSize = "part-size" // if all parts but the last have the same
	fieldUpload   = "upload"
	fieldKey      = "key"    // of an upload
	fieldBucket   = "bucket" // of an upload
	fieldOwner    = "owner"  // the access key that began an upload
	fieldJoin     = "join"   // how an upload makes one checksum of its parts'
	metaPrefix    = "meta-"
	tagPrefix     = "tag-"
)

// maxLabel leaves room for the fields that are known only once the body is stored.
const maxLabel = api.MaxAttrs - 384

// label is what S3 knows of an object beyond its bytes. It is stored as a URL's query.
type label map[string]string

func labelOf(entry *client.Entry) label {
	values, _ := url.ParseQuery(string(entry.GetAttrs()[labelAttr])) // anyone can set an attribute: keep what parses
	l := make(label, len(values))
	for name := range values {
		l[name] = values.Get(name)
	}
	return l
}

func (l label) encode() []byte {
	values := make(url.Values, len(l))
	for name, value := range l {
		values.Set(name, value)
	}
	return []byte(values.Encode())
}

func (l label) check() error {
	if size := len(l.encode()); size > maxLabel {
		return s3err.GetMetadataTooLargeErr(size, maxLabel)
	}
	return nil
}

func (l label) attrs() map[string][]byte { return map[string][]byte{labelAttr: l.encode()} }

// seal returns the metadata of an entry that is written now, with this label and size.
func (l label) seal(size int64) client.Metadata {
	now := time.Now()
	l[fieldWritten] = written(size, now)
	attrs := l.attrs()
	attrs[intactAttr] = []byte("1")
	return client.Metadata{ModTime: now, Attrs: attrs}
}

func written(size int64, modified time.Time) string {
	return fmt.Sprintf("%x.%x", size, modified.UnixNano())
}

// field returns nil for one that is not there.
func (l label) field(name string) *string {
	if value, ok := l[name]; ok {
		return &value
	}
	return nil
}

func (l label) number(name string) int64 {
	n, _ := strconv.ParseInt(l[name], 10, 64) // 0 if it is not there
	return n
}

// group returns the fields that have a prefix, without it.
func (l label) group(prefix string) map[string]string {
	group := map[string]string{}
	for name, value := range l {
		if name, ok := strings.CutPrefix(name, prefix); ok {
			group[name] = value
		}
	}
	return group
}

func (l label) setGroup(prefix string, group map[string]string) {
	for name := range l.group(prefix) {
		delete(l, prefix+name)
	}
	for name, value := range group {
		l[prefix+name] = value
	}
}

// bodyFields describe the bytes, and the others what the caller said about them.
var bodyFields = []string{fieldETag, fieldChecksum, fieldParts, fieldPartSize}

// md5 is the ETag of a body that came through S3.
func (l label) md5() string { return `"` + l[fieldETag] + `"` }

// etag falls back, for a body whose MD5 nobody took, on the last version that
// changed what the path leads to. Clients take the "-" to mean that it is no MD5.
func (l label) etag(path string, changed uint64) string {
	if l[fieldETag] != "" {
		return l.md5()
	}
	sum := sha256.Sum256(fmt.Append(nil, changed, path))
	return fmt.Sprintf(`"%x-1"`, sum[:16])
}
