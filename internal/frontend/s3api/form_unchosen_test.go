package s3api

import (
	"bytes"
	"io"
	"mime/multipart"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// If nobody has chosen a file, a browser sends one with an empty name and no bytes.
func TestAFormWithNoFileChosenOrWithTwoKeysReplacesNothing(t *testing.T) {
	r := newRig(t)
	must(r.put("reads", "months of work"))
	anyKey := func(o *s3.PresignPostOptions) { o.Conditions = []any{[]any{"starts-with", "$key", ""}} }
	signed := must(s3.NewPresignClient(r.Client).PresignPostObject(r.ctx(), &s3.PutObjectInput{Bucket: bucket, Key: new("reads")}, anyKey))
	post := func(firstKey, file, data string) string {
		var body bytes.Buffer
		form := multipart.NewWriter(&body)
		if firstKey != "" {
			must(0, form.WriteField("Key", firstKey))
		}
		for name, value := range signed.Values {
			must(0, form.WriteField(name, value))
		}
		must(io.WriteString(must(form.CreateFormFile("file", file)), data))
		must(0, form.Close())
		response := must(http.Post(*r.Options().BaseEndpoint+"/runs", form.FormDataContentType(), &body))
		must(0, response.Body.Close())
		return response.Status + ": " + r.get("reads")
	}
	r.expect("no file chosen", post("", "", ""), "400 Bad Request: months of work")
	r.expect("two keys", post("other", "other.fa", "ACGT"), "400 Bad Request: months of work")
	r.expect("bytes without a name", post("", "", "ACGT"), "204 No Content: ACGT")
	r.expect("an empty file", post("", "empty.fa", ""), "204 No Content: ")
}
