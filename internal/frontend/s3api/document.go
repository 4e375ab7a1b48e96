package s3api

import (
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"slices"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// elements lists what each element of a request's document may hold. One that is not listed holds text.
var elements = map[string][]string{
	"Delete": {"Object", "Quiet"},
	"Object": {"Key", "VersionId", "ETag", "Size", "LastModifiedTime"},

	"CompleteMultipartUpload": {"Part"},
	// A client may send the parts as it has listed them. The ETag stands for the size and the time.
	"Part": append(checksumElements(), "PartNumber", "ETag", "Size", "LastModified"),

	"Tagging": {"TagSet"},
	"TagSet":  {"Tag"},
	"Tag":     {"Key", "Value"},
}

// repeatable are the elements that make lists.
var repeatable = []string{"Object", "Part", "Tag"}

func checksumElements() (names []string) {
	for _, algorithm := range types.ChecksumAlgorithm("").Values() {
		names = append(names, "Checksum"+string(algorithm))
	}
	return names
}

// wellKnown reports whether a document has nothing that the gateway would pass over: no element that is unknown,
// out of place or repeated, and no stray text. That may have been meant as a version, a condition or a part.
// Clients differ in what they call the outermost element, so it is taken for root whatever its name.
func wellKnown(document []byte, root string) bool {
	type level struct {
		allowed []string
		given   map[string]bool
	}
	open := []level{{[]string{root}, map[string]bool{}}}
	decoder := xml.NewDecoder(bytes.NewReader(document))
	for {
		token, err := decoder.Token()
		if err != nil {
			return errors.Is(err, io.EOF)
		}
		parent, outside := open[len(open)-1], len(open) == 1
		switch token := token.(type) {
		case xml.EndElement:
			open = open[:len(open)-1]
		case xml.CharData:
			if !outside && parent.allowed != nil && len(bytes.TrimSpace(token)) > 0 {
				return false
			}
		case xml.StartElement:
			name := token.Name.Local
			if outside {
				name = root
			}
			if parent.given[name] || !slices.Contains(parent.allowed, name) {
				return false
			}
			parent.given[name] = !slices.Contains(repeatable, name)
			open = append(open, level{elements[name], map[string]bool{}})
		}
	}
}
