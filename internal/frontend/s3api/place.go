package s3api

import (
	"strings"
	"unicode/utf8"

	"github.com/versity/versitygw/s3err"

	"github.com/coppicefs/coppice/api"
)

const (
	maxKey = 1024
	// atVersion in a bucket's name shows the bucket, read-only, as of a version:
	// "runs--at--paper". Clients refuse "@" there, and few can send a version id.
	atVersion = "--at--"
	// nullVersion is S3's id for the one version of an object in a bucket that keeps no others.
	nullVersion = "null"
)

// address is an object, or with no key a bucket, as a request names it.
type address struct{ bucket, key, versionID string }

// place is an address as the tree knows it.
type place struct {
	path    string
	folder  bool   // the key ends in "/": it stands for the directory at path
	version string // a number or a name; empty for the newest
}

// place refuses a key that cannot be a path.
func (a address) place() (place, error) {
	p, err := a.listable()
	switch {
	case len(a.key) > maxKey:
		return p, s3err.GetKeyTooLongErr(int64(len(a.key)), maxKey)
	case err == nil && !utf8.ValidString(a.key):
		return p, invalid("The key is not UTF-8.")
	}
	return p, err
}

// listable also takes a path that S3 would not take for a key, but that a listing shows.
func (a address) listable() (place, error) {
	bucket, version, _ := strings.Cut(a.bucket, atVersion)
	if api.CheckName(bucket) != nil || version == "" && bucket != a.bucket {
		return place{}, s3err.GetBucketErr(s3err.ErrInvalidBucketName, a.bucket)
	}
	if a.versionID != "" && a.versionID != nullVersion {
		version = a.versionID
	}
	// The gateway's strings lie in buffers that it reuses, and a request to a server may outlive the call.
	p := place{path: "/" + bucket, version: strings.Clone(version)}
	if a.key == "" {
		return p, nil
	}
	below, folder := strings.CutSuffix(a.key, "/")
	p.path, p.folder = p.path+"/"+below, folder
	return p, checkPath(p.path)
}

// live is place for a request that changes something.
func (a address) live() (place, error) {
	p, err := a.place()
	if err == nil && p.version != "" {
		err = errReadOnly
	}
	return p, err
}

func checkPath(path string) error {
	switch err := api.CheckPath(path); {
	case err != nil:
		return invalid("The key cannot be a path: " + api.AsError(err).GetDetail() + ".")
	case strings.Contains(path, "/"+uploadPrefix):
		return invalid("Names that start with " + uploadPrefix + " are reserved.")
	}
	return nil
}

// steps returns the path of the bucket, of each directory below it, and last the place's own.
func (p place) steps() []string {
	var steps []string
	for i := 1; i < len(p.path); i++ {
		if p.path[i] == '/' {
			steps = append(steps, p.path[:i])
		}
	}
	return append(steps, p.path)
}
