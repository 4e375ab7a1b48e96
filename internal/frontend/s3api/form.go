package s3api

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"strings"

	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
)

const (
	// maxFormStart bounds what precedes a form's file, as in S3. That is held before any signature is checked.
	maxFormStart = 20 << 10
	// fileName, in a form's field, stands for the name of its file.
	fileName = "${filename}"
)

var (
	errLongForm = refusal(http.StatusBadRequest, "MaxPostPreDataLengthExceededError", "The fields before the form's file are over 20 KiB.")
	errBadForm  = s3err.GetAPIError(s3err.ErrMalformedPOSTRequest)
)

// form is an upload from a web page, as far as the gateway has parsed it.
type form struct {
	boundary string
	fields   map[string]string // The gateway has the same map.
	nameless bool              // The file's name is given as empty. With no bytes, that is how a browser says that none was chosen.
}

// acceptForm screens the fields, and puts the file's name into them. The gateway then checks them against the form's policy.
func acceptForm(request *fasthttp.RequestCtx, start []byte) (*form, error) {
	parsed, ok := request.UserValue(string(utils.ContextKeyObjectPostResult)).(middlewares.PostObjectResult)
	_, parameters, err := mime.ParseMediaType(string(request.Request.Header.ContentType()))
	if !ok || err != nil {
		return nil, errBadForm
	}
	f := &form{boundary: strings.TrimSpace(parameters["boundary"]), fields: parsed.Fields}
	file, err := f.nameOfFile(multipart.NewReader(bytes.NewReader(start), f.boundary))
	if err != nil {
		return nil, err
	}
	if file == "" && strings.Contains(f.fields["key"], fileName) {
		return nil, invalid("The key has " + fileName + ", but the form's file has no name.")
	}
	for name, value := range f.fields {
		switch {
		case !among(formFields, name):
			return nil, notImplemented(fmt.Sprintf("The field %q", name))
		case !understood(name, value):
			return nil, notImplemented(fmt.Sprintf("%q as the field %q", value, name))
		case strings.Count(value, fileName)*len(file) > maxFormStart:
			return nil, errLongForm
		}
		f.fields[name] = strings.ReplaceAll(value, fileName, file)
	}
	return f, nil
}

// nameOfFile leaves out the directories, which some browsers send. It refuses a second key, which the gateway would take for the only one.
func (f *form) nameOfFile(parts *multipart.Reader) (string, error) {
	keys := 0
	for {
		part, err := parts.NextRawPart()
		if err != nil {
			return "", errBadForm
		}
		_, parameters, _ := mime.ParseMediaType(part.Header.Get("Content-Disposition")) // The gateway has refused a bad one.
		name, named := parameters["filename"]
		switch {
		case strings.EqualFold(part.FormName(), "file"):
			f.nameless = named && name == ""
			return name[strings.LastIndexAny(name, `/\`)+1:], nil
		case named: // The gateway has taken it for the file.
			return "", invalid(fmt.Sprintf(`The field %q is a file, but only the field "file" may be one.`, part.FormName()))
		case strings.EqualFold(part.FormName(), "key"):
			keys++
		}
		if keys > 1 {
			return "", invalid("The form has more than one key.")
		}
	}
}

// formFile reads a form's file. The gateway gives all that precedes the form's last boundary, later fields too.
type formFile struct {
	*form
	bucket string
	parts  *multipart.Reader
	file   io.Reader
	size   int64
}

func (f *form) open(bucket string, rest io.Reader) (*formFile, error) {
	whole := io.MultiReader(strings.NewReader("--"+f.boundary+"\r\n\r\n"), rest, strings.NewReader("\r\n--"+f.boundary+"--\r\n"))
	parts := multipart.NewReader(whole, f.boundary)
	file, err := parts.NextRawPart()
	return &formFile{form: f, bucket: bucket, parts: parts, file: file}, err
}

func (f *formFile) Read(p []byte) (int, error) {
	n, err := f.file.Read(p)
	f.size += int64(n)
	if !errors.Is(err, io.EOF) {
		return n, err
	}
	if err := f.finish(); err != nil {
		return n, err
	}
	return n, io.EOF
}

// finish passes over fields that mean nothing to S3, such as a button, and checks the policy against the file's true size.
func (f *formFile) finish() error {
	if f.nameless && f.size == 0 {
		return invalid("No file was chosen for the form.")
	}
	for {
		part, err := f.parts.NextRawPart()
		if err == io.EOF { //nolint:errorlint // A wrapped one is of a form that was cut short.
			break
		}
		if err != nil {
			return errBadForm
		}
		name := strings.ToLower(part.FormName())
		meant := strings.HasPrefix(name, "x-amz-") || among(formFields, name) && !strings.HasPrefix(name, "x-ignore-")
		if meant || name == "file" || part.FileName() != "" {
			return invalid(fmt.Sprintf("The field %q follows the form's file, and would be passed over.", name))
		}
	}
	policy, err := auth.ParsePOSTPolicyBase64(f.fields["policy"])
	if err != nil {
		return err
	}
	return policy.Evaluate(auth.PostPolicyEvalInput{Bucket: f.bucket, Key: f.fields["key"], ContentLength: f.size, Fields: f.fields})
}
