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

// S3 ignores the fields that follow the file. The form in its own manual has one: the button that submits it.
func TestFieldsAfterAFormsFileAreNoPartOfTheObject(t *testing.T) {
	known.Bug(t)
	r := newRig(t)
	signed := must(s3.NewPresignClient(r.Client).PresignPostObject(r.ctx(), &s3.PutObjectInput{Bucket: bucket, Key: new("reads")}))
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	for name, value := range signed.Values {
		must(0, form.WriteField(name, value))
	}
	must(io.WriteString(must(form.CreateFormFile("file", "reads.fa")), "ACGT"))
	must(0, form.WriteField("submit", "Upload"))
	must(0, form.Close())

	response := must(http.Post(*r.Options().BaseEndpoint+"/runs", form.FormDataContentType(), &body))
	defer response.Body.Close()
	want := "ACGT"
	if response.StatusCode/100 != 2 {
		want = "NoSuchKey"
	}
	r.expect("the object, after "+response.Status, r.get("reads"), want)
}
