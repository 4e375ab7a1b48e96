package objstore

import (
	"cmp"
	"errors"
	"html"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// page is one answer to ListObjectsV2 or ListObjectVersions. Of versions it has only the newest, unless
// that is a delete.
type page struct {
	objects     []Object
	directories []string
	// versioned has the keys whose newest version, or delete, has an id. It was made after versioning was turned on.
	versioned []string
	// The next page starts at this token, or at this key and version. They are empty on the last.
	next, nextVersion string
}

// nullVersion is the id of a version that was stored while its bucket kept none.
const nullVersion = "null"

var errBadPage = errors.New("the listing is cut short, or is not one")

// parsePage reads just the elements that we need. The document is flat and has no
// CDATA, and a general XML decoder took three quarters of an import's time.
func parsePage(document string) (p page, err error) {
	var truncated, encoded, ended, latest bool
	var prefix, nextKey string
	var o Object
	for rest, more := document, true; more && err == nil; {
		var tag, text string
		tag, rest, _ = strings.Cut(rest, ">")
		text, rest, more = strings.Cut(rest, "<")
		switch tag {
		case "Key":
			o.Key = html.UnescapeString(text)
		case "ETag":
			o.ETag = unquoteXML(text)
		case "Size":
			o.Size, err = strconv.ParseInt(text, 10, 64)
		case "LastModified":
			o.Modified, err = time.Parse(time.RFC3339, text)
		case "StorageClass":
			o.Archived = text == "GLACIER" || text == "DEEP_ARCHIVE"
		case "VersionId":
			o.Version = html.UnescapeString(text)
		case "IsLatest":
			latest = text == "true"
		case "/Contents", "/Version", "/DeleteMarker":
			if o.Key == "" || o.Size < 0 {
				err = errBadPage
			}
			if tag == "/Contents" || tag == "/Version" && latest {
				p.objects = append(p.objects, o)
			}
			if latest && o.Version != nullVersion {
				p.versioned = append(p.versioned, o.Key)
			}
			o, latest = Object{}, false
		case "Prefix":
			prefix = html.UnescapeString(text)
		case "/CommonPrefixes":
			p.directories = append(p.directories, prefix)
		case "NextKeyMarker":
			nextKey = html.UnescapeString(text)
		case "NextVersionIdMarker":
			p.nextVersion = html.UnescapeString(text)
		case "IsTruncated":
			truncated = text == "true"
		case "NextContinuationToken":
			p.next = html.UnescapeString(text)
		case "EncodingType":
			encoded = text == "url"
		case "/ListBucketResult", "/ListVersionsResult":
			ended = true
		}
	}
	decode := func(key *string) {
		if encoded && err == nil {
			*key, err = url.QueryUnescape(*key)
		}
	}
	for i := range p.objects {
		decode(&p.objects[i].Key)
	}
	for i := range p.directories {
		decode(&p.directories[i])
	}
	for i := range p.versioned {
		decode(&p.versioned[i])
	}
	decode(&nextKey)
	p.next = cmp.Or(p.next, nextKey)
	if !truncated {
		p.next = ""
	}
	if err != nil || !ended || truncated && p.next == "" {
		return page{}, errors.Join(errBadPage, err)
	}
	return p, nil
}

func unquoteXML(text string) string {
	for _, quote := range []string{"&quot;", "&#34;", `"`} {
		text = strings.TrimSuffix(strings.TrimPrefix(text, quote), quote)
	}
	return html.UnescapeString(text)
}
