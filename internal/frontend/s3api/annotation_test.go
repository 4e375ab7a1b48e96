package s3api

import (
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coppicefs/coppice/internal/lab/known"
)

// A request for an annotation is a PUT, GET or DELETE of the object's own address, with "?annotation".
// It may be refused, but must not be taken for one about the object.
func TestARequestAboutAnAnnotationLeavesTheObjectAlone(t *testing.T) {
	known.Bug(t)
	r := newRig(t)
	const text = "months of work"
	must(r.put("annotated", text))
	must(r.put("cleared", text))

	answer := code(r.PutObjectAnnotation(r.ctx(), &s3.PutObjectAnnotationInput{
		Bucket: bucket, Key: new("annotated"), AnnotationName: new("qc"), AnnotationPayload: strings.NewReader("passed"),
	}))
	r.expect("the object, after PutObjectAnnotation "+answer, r.get("annotated"), text)

	answer = code(r.DeleteObjectAnnotation(r.ctx(), &s3.DeleteObjectAnnotationInput{Bucket: bucket, Key: new("cleared"), AnnotationName: new("qc")}))
	r.expect("the object, after DeleteObjectAnnotation "+answer, r.get("cleared"), text)
}
