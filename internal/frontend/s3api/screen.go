package s3api

import (
	"bytes"
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
)

const (
	// maxDocument bounds a request's XML, which the gateway reads whole. The list of 10,000 parts fits.
	maxDocument = 4 << 20
	// httpChunked is the length of a body that comes in HTTP's own chunks.
	httpChunked = -1
)

// screened is a request of which everything is understood.
type screened struct {
	operation
	// hoisted has the headers that came as parameters, which is where SDKs put them in a presigned URL.
	hoisted map[string]string
}

// screen refuses a request that asks for anything that operations does not list.
func screen(request *fasthttp.RequestCtx) (screened, error) {
	op, err := operationOf(request)
	if err != nil {
		return screened{}, err
	}
	s := screened{operation: op}
	if s.hoisted, err = op.screenParameters(request); err != nil {
		return s, err
	}
	return s, cmp.Or(op.screenHeaders(request), op.screenBody(request))
}

func operationOf(request *fasthttp.RequestCtx) (operation, error) {
	scope, err := scopeOf(request)
	if err != nil {
		return operation{}, err
	}
	lacks := func(mark string) bool {
		if mark == copySource {
			return len(request.Request.Header.Peek(mark)) == 0
		}
		return !request.QueryArgs().Has(mark)
	}
	for _, op := range operations {
		if op.method == string(request.Method()) && op.scope == scope && !slices.ContainsFunc(op.marks, lacks) {
			return op, nil
		}
	}
	return operation{}, notImplemented(fmt.Sprintf("This kind of %s", request.Method()))
}

// scopeOf reads the path as the gateway does, which decodes it first and routes without its last slashes.
func scopeOf(request *fasthttp.RequestCtx) (scope, error) {
	path, err := url.PathUnescape(string(request.URI().PathOriginal()))
	if err != nil || !strings.HasPrefix(path, "/") {
		return 0, s3err.GetAPIError(s3err.ErrInvalidURI)
	}
	bucket, key, _ := strings.Cut(path[1:], "/")
	switch {
	case path == "/":
		return ofService, nil
	case bucket == "":
		return 0, s3err.GetBucketErr(s3err.ErrInvalidBucketName, bucket)
	case key == "":
		return ofBucket, nil
	case strings.Trim(key, "/") == "":
		return 0, invalid("The key cannot be a path: it has only slashes.")
	}
	return ofObject, nil
}

// screenParameters returns those that stand for headers.
func (op operation) screenParameters(request *fasthttp.RequestCtx) (map[string]string, error) {
	if request.QueryArgs().Has("AWSAccessKeyId") {
		return nil, s3err.GetAPIError(s3err.ErrUnsupportedAuthorizationMechanism)
	}
	hoisted, seen := map[string]string{}, map[string]bool{}
	for rawName, rawValue := range request.QueryArgs().All() {
		name, value := string(rawName), string(rawValue)
		header := strings.ToLower(name)
		switch {
		case seen[header]:
			return nil, invalid(fmt.Sprintf("The parameter %q is given twice.", name))
		case name == "versionId" && value == "":
			return nil, errEmptyVersion
		case name == "x-id" && op.id != "" && value != op.id:
			return nil, notImplemented(fmt.Sprintf("%q with the parameters and headers of %s", value, op.id))
		case among(generalParameters, name), among(op.parameters, name), among(op.marks, name) && name != copySource:
		case header == contentSHA256 && utils.IsUnsignedPaylod(value):
		case repeats(request, header, value):
		case header == "content-type" && op.payload == anObject, op.canHoist(header) && request.Request.Header.Peek(header) == nil:
			hoisted[header] = value
		default:
			return nil, notImplemented(fmt.Sprintf("In this request, the parameter %q", name))
		}
		if !understood(header, value) {
			return nil, notImplemented(fmt.Sprintf("%q as the parameter %q", value, name))
		}
		seen[header] = true
	}
	// The SDK for JavaScript gives a presigned upload the CRC32 of no bytes, since it has seen none.
	if hoisted["x-amz-checksum-crc32"] == "AAAAAA==" {
		delete(hoisted, "x-amz-checksum-crc32")
		delete(hoisted, "x-amz-sdk-checksum-algorithm")
	}
	return hoisted, nil
}

// repeats reports whether a parameter says no more than a header of the request. Some SDKs have their links sent so.
func repeats(request *fasthttp.RequestCtx, header, value string) bool {
	isHeader := strings.HasPrefix(header, "x-amz-") || header == "cache-control" || header == "content-md5"
	return isHeader && value != "" && string(request.Request.Header.Peek(header)) == value
}

// canHoist reports whether a parameter can stand for a header. It is made one only once the
// signature is checked, which is too late for those that choose the operation or check a document.
func (op operation) canHoist(header string) bool {
	switch {
	case !strings.HasPrefix(header, "x-amz-"), op.payload == aForm:
		return false
	case header == contentSHA256, among(streaming, header):
		return false
	case among(checksums, header) && !among(op.headers, metaHeader):
		return false
	}
	return among(generalHeaders, header) || among(op.headers, header)
}

// screenHeaders looks at S3's own headers, and at those by which HTTP makes a change conditional or partial.
func (op operation) screenHeaders(request *fasthttp.RequestCtx) error {
	changes := op.method != http.MethodGet && op.method != http.MethodHead
	for rawName, value := range request.Request.Header.All() {
		name := strings.ToLower(string(rawName))
		restricts := strings.HasPrefix(name, "if-") || name == "content-range" || name == "range"
		single := strings.HasSuffix(name, "-match") || strings.HasPrefix(name, "x-amz-if-") || strings.HasPrefix(name, copySource)
		switch {
		case !strings.HasPrefix(name, "x-amz-") && (!changes || !restricts):
		case !among(generalHeaders, name) && !among(op.headers, name) && (name != copySource || !among(op.marks, name)):
			return notImplemented(fmt.Sprintf("In this request, the header %q", name))
		case !understood(name, string(value)):
			return notImplemented(fmt.Sprintf("%q as the header %q", value, name))
		case single && len(request.Request.Header.PeekAll(name)) > 1:
			return notImplemented(fmt.Sprintf("More than one of the header %q", name))
		}
	}
	return nil
}

// screenBody refuses a body that the gateway would not bound, decode or check as the request says.
func (op operation) screenBody(request *fasthttp.RequestCtx) error {
	header := &request.Request.Header
	hash, length := string(header.Peek(contentSHA256)), header.ContentLength()
	presigned := request.QueryArgs().Has("X-Amz-Signature")
	switch {
	case op.payload != anObject && length == httpChunked, op.payload == anObject && length == 0 && !statesLength(header):
		return s3err.GetAPIError(s3err.ErrMissingContentLength)
	case op.method == http.MethodDelete && length > 0:
		return notImplemented("A DELETE with a body")
	case op.payload == aDocument && length > maxDocument:
		return s3err.GetMaxMessageLengthExceeded(maxDocument)
	case op.payload == anObject && presigned && hash != "" && !utils.IsUnsignedPaylod(hash):
		return notImplemented("With a presigned URL, a signed or streamed body")
	case len(header.Peek("x-amz-trailer")) > 0 && !strings.HasSuffix(hash, "-TRAILER"):
		return invalid("The request announces a trailer, but " + contentSHA256 + " does not.")
	}
	return nil
}

// statesLength looks at the headers as they came, since the HTTP server gives a length of 0 to a request that has none.
func statesLength(header *fasthttp.RequestHeader) bool {
	for line := range bytes.Lines(header.RawHeaders()) {
		name, _, _ := bytes.Cut(line, []byte(":"))
		if bytes.EqualFold(name, []byte(fasthttp.HeaderContentLength)) {
			return true
		}
	}
	return false
}
