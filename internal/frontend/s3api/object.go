package s3api

import (
	"time"

	"github.com/coppicefs/coppice/client"
)

// object is an entry as S3 shows it. Every file is one, a symlink is one that
// holds its target, and a directory is one only if it was put as "dir/".
type object struct {
	client.Info
	label label
	etag  string // in quotes
}

// objectOf takes the last version that attached one of the entry's ancestors.
func objectOf(info client.Info, path string, attached uint64) (object, bool) {
	if info.Entry == nil || info.IsDir() && info.Attrs[labelAttr] == nil {
		return object{}, false
	}
	o := object{Info: info, label: labelOf(info.Entry)}
	edited := !info.IsDir() && info.Attrs[intactAttr] == nil
	if edited {
		o.label.setGroup(metaPrefix, nil) // Tools keep hashes and times there, under any name.
		delete(o.label, "encoding")
	}
	// A tool may also have copied the attributes to other bytes.
	if edited || !info.IsDir() && o.label[fieldWritten] != written(o.size(), o.ModTime()) {
		for _, name := range bodyFields {
			delete(o.label, name)
		}
	}
	o.etag = o.label.etag(path, max(attached, info.Attached, info.Changed))
	return o, true
}

// matches takes an ETag without its quotes, or "*".
func (o object) matches(etag string) bool { return etag == "*" || `"`+etag+`"` == o.etag }

func (o object) size() int64 {
	if o.IsDir() {
		return 0
	}
	return int64(o.GetSize())
}

// modified is in whole seconds, which is all that HTTP's dates can say.
func (o object) modified() time.Time { return o.ModTime().UTC().Truncate(time.Second) }
