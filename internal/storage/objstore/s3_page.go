package objstore

import (
	"errors"
	"html"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// page is one answer to ListObjectsV2.
type page struct {
	objects []Object
	next    string // the token for the page after it; empty on the last
}

var errBadPage = errors.New("the listing is cut short, or is not one")

// parsePage reads just the elements that we need. The document is flat and has no
// CDATA, and a general XML decoder took three quarters of an import's time.
func parsePage(document string) (p page, err error) {
	var truncated, encoded, ended bool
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
		case "/Contents":
			if o.Key == "" || o.Size < 0 {
				err = errBadPage
			}
			p.objects, o = append(p.objects, o), Object{}
		case "IsTruncated":
			truncated = text == "true"
		case "NextContinuationToken":
			p.next = html.UnescapeString(text)
		case "EncodingType":
			encoded = text == "url"
		case "/ListBucketResult":
			ended = true
		}
	}
	for i := 0; encoded && err == nil && i < len(p.objects); i++ {
		p.objects[i].Key, err = url.QueryUnescape(p.objects[i].Key)
	}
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
