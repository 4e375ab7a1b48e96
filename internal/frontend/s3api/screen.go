package s3api

import (
	"bytes"
	"net/http"
	"strings"

	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/coppicefs/coppice/internal/base/lobby"
)

// maxDocument bounds a request's XML, which the gateway reads whole. The list of 10,000 parts fits.
const maxDocument = 4 << 20

// unsupportedHeaders are the prefixes of headers that ask for a promise which
// the endpoint does not make. The gateway would pass over them in silence.
var unsupportedHeaders = []string{
	"x-amz-server-side-encryption",
	"x-amz-copy-source-server-side-encryption",
	"x-amz-object-lock-",
	"x-amz-grant-",
	"x-amz-write-offset-bytes",
}

// unsupportedActions are ones that the gateway does not know. It would take
// "PUT ?renameObject" for a put, and leave an empty object.
var unsupportedActions = []string{"renameObject", "torrent", "encryption", "session", "abac", "metadataConfiguration", "metadataTable"}

// screen runs before the gateway's own handlers.
func screen(c fiber.Ctx) error {
	refusal := objection(c.RequestCtx())
	if refusal == nil {
		lobby.Renew(c.RequestCtx().LocalAddr(), documentSize(c.RequestCtx()))
		return c.Next()
	}
	c.Response().Header.SetContentType(fiber.MIMEApplicationXML)
	return c.Status(refusal.StatusCode()).Send(refusal.XMLBody(utils.EnsureRequestIDs(c)))
}

func objection(request *fasthttp.RequestCtx) s3err.S3Error {
	for name := range request.Request.Header.All() {
		name := strings.ToLower(string(name))
		for _, prefix := range unsupportedHeaders {
			if strings.HasPrefix(name, prefix) {
				return notImplemented("The header " + name)
			}
		}
	}
	for _, name := range unsupportedActions {
		if request.QueryArgs().Has(name) {
			return notImplemented("The action " + name)
		}
	}
	if acl := request.Request.Header.Peek("X-Amz-Acl"); bytes.HasPrefix(acl, []byte("public-")) || string(acl) == "authenticated-read" {
		return notImplemented("An ACL that grants access")
	}
	const chunked = -1
	switch length := request.Request.Header.ContentLength(); {
	case carriesObject(request):
	case length > maxDocument:
		return s3err.GetMaxMessageLengthExceeded(maxDocument)
	case length == chunked:
		return s3err.GetAPIError(s3err.ErrMissingContentLength)
	}
	return nil
}

// documentSize returns the length of a body that the gateway reads whole. It does that
// after it has found the signature good, but before the backend can admit the connection.
func documentSize(request *fasthttp.RequestCtx) int64 {
	if carriesObject(request) {
		return 0
	}
	return int64(max(request.Request.Header.ContentLength(), 0))
}

// carriesObject reports whether the body is an object's or a part's, and so is streamed.
func carriesObject(request *fasthttp.RequestCtx) bool {
	_, key, _ := strings.Cut(strings.TrimPrefix(string(request.URI().PathOriginal()), "/"), "/")
	query := request.QueryArgs()
	switch string(request.Method()) {
	case http.MethodPut:
		document := query.Has("tagging") || query.Has("acl") || query.Has("retention") || query.Has("legal-hold")
		return key != "" && !document && len(request.Request.Header.Peek("X-Amz-Copy-Source")) == 0
	case http.MethodPost:
		return key == "" && !query.Has("delete")
	}
	return false
}
