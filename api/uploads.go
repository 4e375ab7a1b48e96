package api

import (
	"fmt"
	"slices"
	"strings"
)

// UploadPrefix starts the name of the directory that holds the parts of an upload through S3.
// A number follows, and then a dot and the upload's write lease.
const UploadPrefix = ".s3-upload-"

// InUpload reports whether a path is, or leads through, the directory of an upload.
func InUpload(path string) bool {
	isUpload := func(name string) bool { return UploadLease(name) != nil }
	return strings.Contains(path, UploadPrefix) && slices.ContainsFunc(strings.Split(path, "/"), isUpload)
}

// UploadLease returns the write lease of an upload whose directory has this name, or nil if it is no such name.
func UploadLease(name string) *Lease {
	var depth int
	lease := new(Lease)
	if _, err := fmt.Sscanf(name, UploadPrefix+"%d.%d-%x", &depth, &lease.Version, &lease.Nonce); err != nil {
		return nil
	}
	return lease
}
