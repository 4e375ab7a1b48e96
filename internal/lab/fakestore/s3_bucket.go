package fakestore

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/xml"
	"net/http"
	"strconv"

	"github.com/aws/smithy-go/encoding/httpbinding"
)

func (x *exchange) serveBucket() error {
	switch {
	case x.r.Method == http.MethodHead:
		return nil
	case x.r.Method == http.MethodGet && x.query.Get("list-type") == "2":
		return x.list()
	case x.r.Method == http.MethodPost && x.query.Has("delete"):
		return x.withPayload(x.deleteBatch)
	}
	return notImplemented("bucket requests but ListObjectsV2 and DeleteObjects")
}

type listReply struct {
	Name                  string
	Prefix                string
	Delimiter             string `xml:",omitempty"`
	EncodingType          string `xml:",omitempty"`
	MaxKeys               int
	KeyCount              int
	IsTruncated           bool
	NextContinuationToken string `xml:",omitempty"`
	Contents              []listRow
	CommonPrefixes        []prefixRow
}

type listRow struct {
	Key          string
	LastModified string
	ETag         string
	Size         int64
}

type prefixRow struct{ Prefix string }

func (x *exchange) list() error {
	limit, err := strconv.Atoi(cmp.Or(x.query.Get("max-keys"), strconv.Itoa(maxPage)))
	if err != nil || limit < 0 {
		return invalid("max-keys is not a count")
	}
	token, err := base64.RawURLEncoding.DecodeString(x.query.Get("continuation-token"))
	if err != nil {
		return invalid("the continuation token is not one of ours")
	}
	q := query{
		prefix:    x.query.Get("prefix"),
		delimiter: x.query.Get("delimiter"),
		from:      cmp.Or(string(token), after(x.query.Get("start-after"))),
		limit:     min(limit, maxPage),
	}
	p, err := x.engine.list(x.r.Context(), x.caller, x.bucket, q)
	if err == nil {
		x.sendXML(http.StatusOK, "ListBucketResult", x.listReply(q, p))
	}
	return err
}

func (x *exchange) listReply(q query, p page) listReply {
	encoding := x.query.Get("encoding-type")
	encode := func(s string) string {
		if encoding == "url" {
			return httpbinding.EscapePath(s, false)
		}
		return s
	}
	reply := listReply{
		Name:                  x.bucketName,
		Prefix:                encode(q.prefix),
		Delimiter:             encode(q.delimiter),
		EncodingType:          encoding,
		MaxKeys:               q.limit,
		KeyCount:              len(p.objects) + len(p.prefixes),
		IsTruncated:           p.next != "",
		NextContinuationToken: base64.RawURLEncoding.EncodeToString([]byte(p.next)),
	}
	for _, o := range p.objects {
		modified := o.Modified.UTC().Format("2006-01-02T15:04:05.000Z")
		reply.Contents = append(reply.Contents, listRow{encode(o.Key), modified, strconv.Quote(o.ETag), o.Size})
	}
	for _, prefix := range p.prefixes {
		reply.CommonPrefixes = append(reply.CommonPrefixes, prefixRow{encode(prefix)})
	}
	return reply
}

type keyRow struct{ Key string }

func (x *exchange) deleteBatch(data []byte, _ [sha256.Size]byte) error {
	var batch struct {
		Object []keyRow
		Quiet  bool
	}
	if err := xml.Unmarshal(data, &batch); err != nil || len(batch.Object) == 0 || len(batch.Object) > maxPage {
		return refusal{http.StatusBadRequest, "MalformedXML", "a delete names 1 to 1000 objects"}
	}
	keys := make([]string, len(batch.Object))
	for i, row := range batch.Object {
		keys[i] = row.Key
	}
	if err := x.engine.delete(x.r.Context(), x.caller, keys); err != nil {
		return err
	}
	var reply struct{ Deleted []keyRow }
	if !batch.Quiet {
		reply.Deleted = batch.Object
	}
	x.sendXML(http.StatusOK, "DeleteResult", reply)
	return nil
}
