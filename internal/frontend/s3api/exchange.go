package s3api

import (
	"bufio"
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/coppicefs/coppice/internal/base/lobby"
)

// documentShare is how much of a document counts as one more request of its token, since it is held in memory.
const documentShare = 64 << 10

// exchange is a request, from before the gateway sees it until its answer has been sent.
//
// Invariants:
//   - The gateway sees only a request that passed screen.
//   - It never waits for a client whose request is not admitted, that is, counted against a token.
//   - The connection is used again only if the body was read to its end.
type exchange struct {
	screened
	backend *backend
	http    *fasthttp.RequestCtx
	wire    *wire
	// formStart has a form's fields. It is all that the gateway may read of a form before it is admitted.
	formStart []byte

	call *call // This is set once the request is admitted.
	// These undo the admission, if there was one: its count against the token, and its use of the token's client.
	leave, release func()
	// refusal is the answer, whatever the gateway has made of it. It takes a failed read for a malformed document.
	refusal error
}

// These are the keys of a request's values.
type (
	exchangeKey struct{}
	endKey      struct{}
)

// around returns the handler of every request.
func (b *backend) around(gateway fasthttp.RequestHandler) fasthttp.RequestHandler {
	return func(request *fasthttp.RequestCtx) {
		lobby.Renew(request.LocalAddr())
		e := &exchange{backend: b, http: request, wire: takeBody(request), leave: func() {}, release: func() {}}
		e.screened, e.refusal = screen(request)
		if e.refusal == nil && e.payload == aForm {
			e.formStart, e.refusal = e.wire.readWhole(maxFormStart)
		}
		if e.refusal == nil {
			request.SetUserValue(exchangeKey{}, e)
			gateway(request)
		}
		if e.call != nil && e.call.answer != nil {
			sendXML(request, e.call.answer)
		}
		if e.refusal == nil {
			e.refusal = e.weighAnswer()
		}
		if e.refusal != nil {
			refuse(request, e.refusal)
		}
		if !e.wire.drain() {
			request.SetConnectionClose()
		}
		conn := request.Conn()
		_ = conn.SetWriteDeadline(time.Now().Add(clientTimeout)) // A closed connection fails the write.
		request.SetUserValue(endKey{}, onceSent(func() {
			_ = conn.SetWriteDeadline(time.Time{})
			e.leave()
			e.release()
		}))
	}
}

// sendXML encodes an answer as the client takes it, so that no more is held meanwhile than the request had.
func sendXML(request *fasthttp.RequestCtx, answer any) {
	request.SetBodyStreamWriter(func(w *bufio.Writer) {
		_, _ = w.WriteString(xml.Header) // Only the connection can fail.
		_ = xml.NewEncoder(w).Encode(answer)
	})
}

// weighAnswer counts a long answer, such as a page of a listing, as it would a document, since that is held until the client has read it.
// Only what changed nothing can still be refused. The answer to any other request is in proportion to its document.
func (e *exchange) weighAnswer() error {
	response := &e.http.Response
	if e.call == nil || e.method != http.MethodGet || response.IsBodyStream() || len(response.Body()) < documentShare {
		return nil
	}
	e.leave()
	e.leave = func() {}
	leave, err := e.backend.callers.enter(e.call.accessKey, e.http.Conn(), 1+len(response.Body())/documentShare)
	if err != nil {
		response.ResetBody()
		return err
	}
	e.leave = leave
	return nil
}

// onceSent is run when the answer has been sent, or has failed: the HTTP server then closes the request's values.
type onceSent func()

func (f onceSent) Close() error {
	f()
	return nil
}

func refuse(request *fasthttp.RequestCtx, err error) {
	answer, _ := errors.AsType[s3err.S3Error](translate(err))
	id := utils.NewS3RequestID()
	request.Response.Header.Set(utils.HeaderAmzRequestID, id)
	request.SetContentType(fiber.MIMEApplicationXML)
	request.SetStatusCode(answer.StatusCode())
	request.SetBody(answer.XMLBody(id, utils.NewS3HostID()))
}

// lendBody gives the body to the gateway's routes, and not to its outer handlers, which would read it after a bad signature.
func lendBody(c fiber.Ctx) error {
	e, _ := c.RequestCtx().UserValue(exchangeKey{}).(*exchange)
	if e == nil {
		return c.Next() // The HTTP server could not read the request, and runs the middleware for its error.
	}
	var body io.Reader = e
	switch {
	case e.payload == aForm:
		body = io.MultiReader(bytes.NewReader(e.formStart), e)
	case e.payload == anObject && utils.IsStreamingPayload(c.Get(contentSHA256)):
		body = newFrames(e)
	}
	setBodyStream(c.Request(), body)
	defer setBodyStream(c.Request(), nil)
	return c.Next()
}

// Read admits the request first. The gateway reads a body only after a good signature, but for a form, which holds its own.
func (e *exchange) Read(p []byte) (int, error) {
	if e.payload == aForm && e.call == nil {
		if len(e.formStart) < maxFormStart {
			return 0, io.EOF
		}
		e.refusal = errLongForm
	}
	if _, err := e.admit(); err != nil {
		return 0, err
	}
	n, err := e.wire.Read(p)
	if err != nil && !errors.Is(err, io.EOF) && e.payload == aDocument {
		e.refusal = err
	}
	return n, err
}

// admit begins the call of a request whose signature is good, unless that is done.
func (e *exchange) admit() (*call, error) {
	if e.call == nil && e.refusal == nil {
		e.call, e.refusal = e.begin()
	}
	return e.call, e.refusal
}

func (e *exchange) begin() (*call, error) {
	account, _ := e.http.UserValue(string(utils.ContextKeyAccount)).(auth.Account)
	if account.Access == "" {
		return nil, s3err.GetAPIError(s3err.ErrAccessDenied)
	}
	c := &call{accessKey: account.Access, http: e.http, deletes: e.backend.deletes, hoistedMetadata: map[string]string{}}
	for name, value := range e.hoisted {
		if key, ok := strings.CutPrefix(name, metaHeader); ok {
			c.hoistedMetadata[key] = value // The gateway takes metadata from the request as it came.
		} else {
			e.http.Request.Header.Set(name, value)
		}
	}
	tree, release, err := e.backend.keys.Client(e.backend.lifetime, account.Access)
	if err != nil {
		return nil, translate(err)
	}
	if !e.backend.callers.keep(account.Access, e.http.LocalAddr()) {
		e.http.SetConnectionClose()
	}
	weight := 1
	if e.payload == aDocument {
		weight += max(e.http.Request.Header.ContentLength(), 0) / documentShare
	}
	leave, err := e.backend.callers.enter(account.Access, e.http.Conn(), weight)
	if err != nil {
		release()
		e.http.SetConnectionClose()
		return nil, err
	}
	c.client = tree
	e.leave, e.release = leave, release
	if e.payload == aForm {
		c.form, err = acceptForm(e.http, e.formStart)
	}
	return c, err
}
