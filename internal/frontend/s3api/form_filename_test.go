package s3api

import (
	"bytes"
	"io"
	"mime/multipart"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coppicefs/coppice/internal/lab/known"
)

// In a form's key, ${filename} stands for the name of the file, so that one form serves many uploads.
func TestUploadsThroughOneFormDoNotReplaceEachOther(t *testing.T) {
	known.Bug(t)
	r := newRig(t)
	anyName := func(o *s3.PresignPostOptions) { o.Conditions = []any{[]any{"starts-with", "$key", "inbox/"}} }
	signed := must(s3.NewPresignClient(r.Client).PresignPostObject(r.ctx(), &s3.PutObjectInput{Bucket: bucket, Key: new("inbox/${filename}")}, anyName))
	var accepted []string
	for _, file := range []string{"ash.fa", "elm.fa"} {
		var body bytes.Buffer
		form := multipart.NewWriter(&body)
		for name, value := range signed.Values {
			must(0, form.WriteField(name, value))
		}
		must(io.WriteString(must(form.CreateFormFile("file", file)), "the bytes of "+file))
		must(0, form.Close())
		response := must(http.Post(*r.Options().BaseEndpoint+"/runs", form.FormDataContentType(), &body))
		must(0, response.Body.Close())
		if response.StatusCode/100 == 2 {
			accepted = append(accepted, file)
		}
	}
	for _, file := range accepted {
		r.expect(file+", with the tree at: "+r.paths(), r.get("inbox/"+file), "the bytes of "+file)
	}
}
