package s3api

import (
	"bytes"
	"cmp"
	"io"
	"mime/multipart"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

var rigKeys = aws.Credentials{AccessKeyID: "id", SecretAccessKey: "secret"}

func unescaped(o *signer.SignerOptions) { o.DisableURIPathEscaping = true }

// answerTo returns the status of the response, and its body.
func answerTo(request *http.Request) string {
	response := must(http.DefaultClient.Do(request))
	defer response.Body.Close()
	return response.Status + " " + string(must(io.ReadAll(response.Body)))
}

// request signs and sends a line such as "GET /runs/file", with headers such as "Range: bytes=0-1".
func (r *rig) request(line string, headers ...string) string {
	method, target, _ := strings.Cut(line, " ")
	request := must(http.NewRequest(method, *r.Options().BaseEndpoint+target, nil))
	request.Header.Set(contentSHA256, "UNSIGNED-PAYLOAD")
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ":")
		request.Header.Add(name, strings.TrimSpace(value))
	}
	must(0, signer.NewSigner(unescaped).SignHTTP(r.ctx(), rigKeys, request, "UNSIGNED-PAYLOAD", "s3", DefaultRegion, time.Now()))
	return answerTo(request)
}

func (r *rig) expectIn(what, got, want string) {
	r.t.Helper()
	if !strings.Contains(got, want) {
		r.t.Errorf("%s: got %.400q, want %q in it", what, got, want)
	}
}

func TestWhatIsNotUnderstoodIsRefused(t *testing.T) {
	r := newRig(t)
	must(r.put("file", "results"))
	must(r.CreateBucket(r.ctx(), &s3.CreateBucketInput{Bucket: new("empty")}))
	for _, c := range [][]string{
		{"PUT /runs/file?invented"},
		{"GET /runs/file?invented=1"},
		{"DELETE /runs/file?invented"},
		{"DELETE /runs/file?acl"},
		{"DELETE /runs/file?partNumber=1"},
		{"DELETE /runs/file?tagging&uploadId=1"},
		{"PUT /runs/file?uploads"},
		{"PUT /runs/file?uploadId=1&partNumber=4294967297"},
		{"PUT /runs/file?acl=private", "Acl: private"},
		{"PUT /runs/file?x-amz-meta-sample=liver", "X-Amz-Meta-Sample: kidney"},
		{"PUT /runs/file?Content-MD5=AAAAAAAAAAAAAAAAAAAAAA%3D%3D"},
		{"PUT /runs/file?Tagging"},
		{"POST /runs/file"},
		{"PATCH /runs/file"},
		{"DELETE /empty?invented"},
		{"DELETE /empty?versioning"},
		{"GET /runs?list-type=3"},
		{"GET /runs?list-type=2&marker=a"},
		{"PUT /runs/file?x-amz-server-side-encryption=AES256"},
		{"PUT /runs/file?x-amz-acl=public-read"},
		{"PUT /runs/file", "X-Amz-Invented: 1"},
		{"PUT /runs/file", "X-Amz-Checksum-Invented: 1"},
		{"PUT /runs/file", "X-Amz-Rename-Source: runs/other"},
		{"PUT /runs/file", "X-Amz-Copy-Source:"},
		{"PUT /runs/file", "X-Amz-Storage-Class: GLACIER"},
		{"PUT /runs/file", "Content-Range: bytes 0-0/7"},
		{"PUT /runs/file", `If-Match: ""`},
		{"PUT /runs/file", "If-Unmodified-Since: Sat, 01 Jan 2000 00:00:00 GMT"},
		{"PUT /runs/copy", "X-Amz-Copy-Source: runs/file", "X-Amz-Copy-Source-Range: bytes=0-1"},
		{"PUT /runs/copy", "X-Amz-Copy-Source: runs/file", "X-Amz-Checksum-Algorithm: SHA1"},
		{"PUT /runs/file", `If-None-Match: "a", "b"`},
		{"PUT /runs/copy", "X-Amz-Copy-Source: runs/file", "X-Amz-Copy-Source-If-Unmodified-Since: yesterday"},
		{"PUT /locked?x-amz-bucket-object-lock-enabled=true"},
		{"DELETE /runs/file", "If-None-Match: *"},
		{"DELETE /runs/file", "X-Amz-If-Match-Size: large"},
		{"DELETE /runs/file", "X-Amz-If-Match-Last-Modified-Time: Fri, 01 Jan 2100 00:00:00 GMT"},
	} {
		r.expectIn(strings.Join(c, ", "), r.request(c[0], c[1:]...), "NotImplemented")
	}
	for _, line := range []string{"DELETE /empty//", "DELETE /empty/%2F", "DELETE /runs/file?versionId=null&versionId=paper"} {
		r.expectIn(line, r.request(line), "InvalidArgument")
	}
	r.expect("the tree", r.paths()+": "+r.get("file")+r.trash(), "file: results")
	r.expectIn("the empty bucket", r.request("HEAD /empty"), "200 OK")
}

func TestHeadersInAPresignedURLAreHeeded(t *testing.T) {
	r := newRig(t)
	put := func(query, body string) string {
		request := must(http.NewRequest(http.MethodPut, *r.Options().BaseEndpoint+"/runs/file?X-Amz-Expires=900&"+query, nil))
		link, _, err := signer.NewSigner().PresignHTTP(r.ctx(), rigKeys, request, "UNSIGNED-PAYLOAD", "s3", DefaultRegion, time.Now())
		must(0, err)
		return answerTo(must(http.NewRequest(http.MethodPut, link, strings.NewReader(body))))
	}
	const fromJavaScript = "X-Amz-Content-Sha256=UNSIGNED-PAYLOAD&x-amz-checksum-crc32=AAAAAA%3D%3D&x-amz-sdk-checksum-algorithm=CRC32&x-id=PutObject"
	r.expectIn("a link from JavaScript", put(fromJavaScript+"&x-amz-meta-sample=liver&x-amz-tagging=qc%3Dpassed", "results"), "200 OK")
	r.expect("its metadata", must(r.head("file")).Metadata["sample"], "liver")
	r.expectIn("its tags", r.request("GET /runs/file?tagging"), "passed")
	r.expectIn("the right checksum", put("x-amz-checksum-crc32=y%2FQ5Jg%3D%3D", "123456789"), "200 OK")
	r.expectIn("a wrong one", put("x-amz-checksum-crc32=y%2FQ5Jg%3D%3D", "12345678"), "BadDigest")
	r.expect("the object", r.get("file"), "123456789")
}

// The second SDK for JavaScript puts these in a link, and signs all but the type as headers too.
func TestALinkMayRepeatItsHeaders(t *testing.T) {
	r := newRig(t)
	const query = "Cache-Control=no-cache&Content-MD5=JfnnlDI7RTiF9RgfG2JNCw%3D%3D&Content-Type=text%2Fcsv&x-amz-acl=private&x-amz-meta-sample=liver"
	headers := http.Header{
		"Cache-Control": {"no-cache"}, "Content-Md5": {"JfnnlDI7RTiF9RgfG2JNCw=="}, "X-Amz-Acl": {"private"}, "X-Amz-Meta-Sample": {"liver"},
	}
	request := must(http.NewRequest(http.MethodPut, *r.Options().BaseEndpoint+"/runs/file?X-Amz-Expires=900&"+query, nil))
	request.Header = headers
	link, _, err := signer.NewSigner(func(o *signer.SignerOptions) { o.DisableHeaderHoisting = true }).
		PresignHTTP(r.ctx(), rigKeys, request, "UNSIGNED-PAYLOAD", "s3", DefaultRegion, time.Now())
	must(0, err)
	put := func(body string) string {
		request := must(http.NewRequest(http.MethodPut, link, strings.NewReader(body)))
		request.Header = headers
		return answerTo(request)
	}
	r.expectIn("other bytes", put("12345678"), "BadDigest")
	r.expectIn("its bytes", put("123456789"), "200 OK")
	if head, err := r.head("file"); err == nil {
		r.expect("its label", *head.ContentType+" "+*head.CacheControl+" "+head.Metadata["sample"], "text/csv no-cache liver")
	}
}

// An object with such metadata could not be fetched: no client takes the header.
func TestAParameterThatCouldNotBeAHeaderIsRefused(t *testing.T) {
	r := newRig(t)
	for _, query := range []string{"x-amz-meta-a=%00", "x-amz-meta-a%00=1", "Content-Type=a%00b"} {
		r.expectIn(query, r.request("PUT /runs/file?"+query), "InvalidArgument")
	}
}

func TestACopyHeedsTheOwnerExpectedOfItsSource(t *testing.T) {
	r := newRig(t)
	must(r.put("file", "results"))
	const source = "X-Amz-Copy-Source: runs/file"
	r.expectIn("another", r.request("PUT /runs/wrong", source, sourceOwner+": another"), "AccessDenied")
	r.expectIn("the caller", r.request("PUT /runs/right", source, sourceOwner+": id"), "200 OK")
	r.expect("the tree", r.paths(), "file right")
}

func TestADownloadIsResumedOnlyFromTheSameObject(t *testing.T) {
	r := newRig(t)
	same := "If-Range: " + *must(r.put("file", "monday")).ETag
	r.expect("the same", r.request("GET /runs/file", "Range: bytes=3-", same), "206 Partial Content day")
	must(r.put("file", "tuesday"))
	r.expect("another", r.request("GET /runs/file", "Range: bytes=3-", same), "200 OK tuesday")
}

func TestAFormIsDoneAsSentOrRefused(t *testing.T) {
	r := newRig(t)
	type fields = [][2]string
	large := noise(200_000)
	for _, c := range []struct {
		name, text, want string
		before, after    fields
	}{
		{name: `C:\reads\ash.fa`, text: large, after: fields{{"submit", "Upload"}}, want: "204"},
		{name: "elm.fa", before: fields{{"acl", "private"}, {"x-amz-meta-from", fileName}}, want: "204"},
		{name: "", want: "InvalidArgument"},
		{name: "..", want: "InvalidArgument"},
		{name: "public", before: fields{{"acl", "public-read"}}, want: "NotImplemented"},
		{name: "secret", before: fields{{"x-amz-server-side-encryption", "AES256"}}, want: "NotImplemented"},
		{name: "invented", before: fields{{"invented", "1"}}, want: "NotImplemented"},
		{name: "unfit", before: fields{{"x-amz-meta-a", "b\x00"}}, want: "InvalidArgument"},
		{name: "late", after: fields{{"x-amz-server-side-encryption", "AES256"}}, want: "InvalidArgument"},
		{name: "two", after: fields{{"file", "another"}}, want: "InvalidArgument"},
		{name: "padded", text: "x", after: fields{{"submit", "Upload"}}, want: "EntityTooSmall"},
	} {
		conditions := []any{[]any{"starts-with", "$key", "inbox/"}, []any{"content-length-range", 2, 1 << 20}}
		for _, field := range c.before {
			conditions = append(conditions, []any{"starts-with", "$" + field[0], ""})
		}
		signed := must(s3.NewPresignClient(r.Client).PresignPostObject(r.ctx(), &s3.PutObjectInput{Bucket: bucket, Key: new("inbox/" + fileName)},
			func(o *s3.PresignPostOptions) { o.Conditions = conditions }))
		for name, value := range signed.Values {
			c.before = append(c.before, [2]string{name, value})
		}
		r.expectIn(c.name, r.post(c.before, c.name, cmp.Or(c.text, "ACGT"), c.after), c.want)
	}
	r.expect("the tree", r.paths(), "inbox inbox/ash.fa inbox/elm.fa")
	r.expect("the file before a button", r.get("inbox/ash.fa"), large)
	r.expect("the file's name in a field", must(r.head("inbox/elm.fa")).Metadata["from"], "elm.fa")

	var many fields
	for range 500 {
		many = append(many, [2]string{"x-amz-meta-a", "b"})
	}
	r.expectIn("many small fields", r.post(many, "many", "ACGT", nil), errLongForm.Code)
}

func (r *rig) post(before [][2]string, name, text string, after [][2]string) string {
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	for _, field := range before {
		must(0, form.WriteField(field[0], field[1]))
	}
	must(io.WriteString(must(form.CreateFormFile("file", name)), text))
	for _, field := range after {
		must(0, form.WriteField(field[0], field[1]))
	}
	must(0, form.Close())
	request := must(http.NewRequest(http.MethodPost, *r.Options().BaseEndpoint+"/runs", &body))
	request.Header.Set("Content-Type", form.FormDataContentType())
	return answerTo(request)
}
