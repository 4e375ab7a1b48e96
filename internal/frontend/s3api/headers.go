package s3api

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	protocol "github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"
	"golang.org/x/net/http/httpguts"
)

const defaultContentType = "binary/octet-stream"

// headers is what a request says about the object that it makes.
type headers struct {
	contentType, encoding, disposition, language, cacheControl, expires, tagging *string
	metadata                                                                     map[string]string
}

func (h headers) label() (label, error) {
	l := label{}
	for name, value := range map[string]*string{
		"type": h.contentType, "encoding": storedEncoding(h.encoding), "disposition": h.disposition,
		"language": h.language, "cache": h.cacheControl, "expires": h.expires,
	} {
		if aws.ToString(value) != "" {
			l[name] = *value
		}
	}
	if l["type"] == defaultContentType {
		delete(l, "type")
	}
	l.setGroup(metaPrefix, h.metadata)
	for name, value := range l { // A link or a form can bring any bytes, and every get sends these back as headers.
		if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return nil, invalid(fmt.Sprintf("The object's %q could not be sent in a header.", name))
		}
	}
	tags, err := protocol.ParseObjectTags(aws.ToString(h.tagging))
	if err != nil {
		return nil, err
	}
	l.setGroup(tagPrefix, tags)
	return l, l.check()
}

// storedEncoding leaves out aws-chunked, which describes the request and not the object.
func storedEncoding(encoding *string) *string {
	codings := slices.DeleteFunc(strings.Split(aws.ToString(encoding), ","), func(coding string) bool {
		return strings.TrimSpace(coding) == "aws-chunked"
	})
	return new(strings.TrimSpace(strings.Join(codings, ",")))
}

// head is the inverse of headers.label.
func (o object) head() *s3.HeadObjectOutput {
	l := o.label
	head := &s3.HeadObjectOutput{
		AcceptRanges: new("bytes"), ETag: &o.etag, LastModified: new(o.modified()), ContentLength: new(o.size()),
		ContentType: new(cmp.Or(l["type"], defaultContentType)), ContentEncoding: l.field("encoding"),
		ContentDisposition: l.field("disposition"), ContentLanguage: l.field("language"),
		CacheControl: l.field("cache"), ExpiresString: l.field("expires"), Metadata: l.group(metaPrefix),
	}
	if tags := len(l.group(tagPrefix)); tags > 0 {
		head.TagCount = new(int32(tags))
	}
	return head
}

// metadata adds what came as parameters to what came as headers.
func (c *call) metadata(fromHeaders map[string]string) map[string]string {
	all := maps.Clone(c.hoistedMetadata)
	maps.Copy(all, fromHeaders)
	if strings.HasPrefix(all[s3cmdAttrs], unknownSum) { // s3cmd has this from a HEAD, and would check each download against it.
		delete(all, s3cmdAttrs)
	}
	return all
}

// header returns nil for one that the request does not have.
func (c *call) header(name string) *string {
	if value := c.http.Request.Header.Peek(name); len(value) > 0 {
		return new(string(value))
	}
	return nil
}

// etagHeader is header for an ETag, which the gateway's comparisons want without quotes.
func (c *call) etagHeader(name string) *string { return protocol.TrimEtag(c.header(name)) }

// listedTag is etagHeader for a list, since the gateway compares only one tag. If any
// matches o, with or without the prefix of a weak one, it returns "*". If none does, it returns "".
func (c *call) listedTag(name string, o object, weak string) *string {
	if c.header(name) == nil {
		return nil
	}
	for _, line := range c.http.Request.Header.PeekAll(name) {
		for _, tag := range entityTag.FindAllString(string(line), -1) {
			if o.matches(utils.TrimQuotes(strings.TrimPrefix(tag, weak))) {
				return new("*")
			}
		}
	}
	return new("")
}

// entityTag finds the members of such a list. Some clients send no quotes.
var entityTag = regexp.MustCompile(`(W/)?"[^"]*"|[^\s,]+`)
