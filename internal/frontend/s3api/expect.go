package s3api

import (
	"strings"

	"github.com/valyala/fasthttp"
)

// continueInAnyCase has a server answer "Expect: 100-continue" however that is capitalized. By itself fasthttp knows
// only the lower case, so rclone, which writes 100-Continue, would wait a second before it sends each body.
//
// The header may be signed. So the lower case is put in front of it while fasthttp looks, and then taken away again.
func continueInAnyCase(server *fasthttp.Server) {
	const lower = "100-continue"
	server.HeaderReceived = func(header *fasthttp.RequestHeader) fasthttp.RequestConfig {
		if sent := string(header.Peek(fasthttp.HeaderExpect)); sent != lower && strings.EqualFold(sent, lower) {
			header.Set(fasthttp.HeaderExpect, lower)
			header.Add(fasthttp.HeaderExpect, sent)
		}
		return fasthttp.RequestConfig{}
	}
	next := server.Handler
	server.Handler = func(request *fasthttp.RequestCtx) {
		header := &request.Request.Header
		if values := header.PeekAll(fasthttp.HeaderExpect); len(values) == 2 && string(values[0]) == lower {
			sent := string(values[1])
			header.Del(fasthttp.HeaderExpect)
			header.Set(fasthttp.HeaderExpect, sent)
		}
		next(request)
	}
}
