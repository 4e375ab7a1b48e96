// Package s3error reads the refusals of an S3 store, and says what each means. Servers and clients share its one table.
package s3error

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// Kind says what to do about a refusal.
type Kind int

// The kinds of refusal.
const (
	Unknown   Kind = iota // It may be a gateway's passing mistake. Try a few times, and then give up.
	Passing               // Try again, for as long as it takes.
	Throttled             // So too, but more slowly.
	Expired               // The credentials or the signature are too old. Try again with fresh ones.
	Missing               // The store does not show the object, though it may later.
	Gone                  // The object, or this version of it, has been deleted.
	Archived              // The object cannot be read until its owner has restored it.
	Range                 // The object ends before the range starts.
	Condition             // A condition in the request does not hold.
	Full                  // There is no room until something is deleted.
	Refused               // The request will fail until somebody changes a setting.
)

// kinds has the codes that our requests can meet. They are from "List of error codes" in the Amazon S3 API
// Reference, which the AWS SDK repeats in the comment of s3/types.Error, unless a comment says otherwise.
var kinds = table(map[Kind]string{
	Passing: "InternalError RequestTimeout IncompleteBody OperationAborted " +
		"ConditionalRequestConflict", // This is in the reference of PutObject.
	Throttled: "SlowDown ServiceUnavailable",
	Expired:   "ExpiredToken TokenRefreshRequired RequestTimeTooSkewed",
	Missing:   "NoSuchKey",
	Gone:      "NoSuchVersion",
	Archived:  "InvalidObjectState",
	Range:     "InvalidRange",
	Condition: "PreconditionFailed",
	Full:      "QuotaExceeded XMinioStorageFull XMinioAdminBucketQuotaExceeded", // These are Ceph's and MinIO's.
	// A body that was damaged on the way, or a redirect while a new bucket's name spreads, may pass or may not.
	Unknown: "BadDigest XAmzContentSHA256Mismatch Redirect TemporaryRedirect",
	Refused: `AccessDenied AccountProblem AllAccessDisabled AuthorizationHeaderMalformed CredentialsNotSupported
		EntityTooLarge InvalidAccessKeyId InvalidArgument InvalidBucketName InvalidBucketState InvalidDigest
		InvalidEncryptionAlgorithmError InvalidPayer InvalidRequest InvalidSecurity InvalidToken InvalidURI
		KeyTooLongError MalformedXML MaxMessageLengthExceeded MethodNotAllowed MissingContentLength
		MissingSecurityHeader NoSuchBucket NotImplemented NotSignedUp PermanentRedirect SignatureDoesNotMatch ` +
		"MissingContentMD5", // This is MinIO's.
})

func table(codes map[Kind]string) map[string]Kind {
	byCode := map[string]Kind{}
	for kind, words := range codes {
		for code := range strings.FieldsSeq(words) {
			byCode[code] = kind
		}
	}
	return byCode
}

// Error is a store's refusal, in its own words.
type Error struct {
	Status        int
	Code, Message string // These are empty if the answer has no error document, as that to a HEAD never has.
	Region        string // This is the bucket's, if the store told it.
	DeleteMarker  bool
	// Foreign marks an answer to a GET that has no error document. Something before the store has sent it.
	Foreign bool
	// Identified marks an answer that has the id which S3 gives to every request. A proxy's own answer has none.
	Identified bool
}

// maxBody bounds what is read of a refusal.
const maxBody = 1 << 16

// Parse reads a refusal to its end, so that its connection is kept.
func Parse(reply *http.Response) *Error {
	var document struct{ Code, Message, Region string }
	body, _ := io.ReadAll(io.LimitReader(reply.Body, maxBody))
	_ = xml.Unmarshal(body, &document) // A body that is no error document leaves the status to go by.
	return &Error{
		Status: reply.StatusCode, Code: document.Code, Message: document.Message,
		Region:       cmp.Or(reply.Header.Get("X-Amz-Bucket-Region"), document.Region),
		DeleteMarker: reply.Header.Get("X-Amz-Delete-Marker") == "true",
		Identified:   reply.Header.Get("X-Amz-Request-Id") != "",
		Foreign:      document.Code == "" && reply.Request != nil && reply.Request.Method == http.MethodGet,
	}
}

func (e *Error) Error() string {
	text := fmt.Sprintf("%.64s", cmp.Or(e.Code, http.StatusText(e.Status)))
	if e.Status != 0 { // One key of a batch has none.
		text = fmt.Sprint(e.Status, " ", text)
	}
	if e.Message != "" {
		text += fmt.Sprintf(": %.300q", e.Message)
	}
	return text
}

// RejectsKeys reports whether the request was signed with keys that the store does not take, or takes no longer.
func (e *Error) RejectsKeys() bool {
	switch e.Code {
	case "InvalidAccessKeyId", "SignatureDoesNotMatch", "InvalidToken", "ExpiredToken", "TokenRefreshRequired":
		return true
	}
	return false
}

// Kind goes by the code, or by the status if the code is not known.
func (e *Error) Kind() Kind {
	kind, known := kinds[e.Code]
	bare := e.Code == ""
	switch status := e.Status; {
	case e.DeleteMarker:
		return Gone
	case known:
		return kind
	case status == http.StatusInsufficientStorage:
		return Full
	case status == http.StatusTooManyRequests, status == http.StatusServiceUnavailable:
		return Throttled
	case status >= http.StatusInternalServerError, status == http.StatusRequestTimeout:
		return Passing
	case status == http.StatusRequestedRangeNotSatisfiable:
		return Range
	case status == http.StatusPreconditionFailed:
		return Condition
	case e.Foreign && status == http.StatusNotFound: // Some proxies say that while the store is away.
		return Passing
	case bare && status == http.StatusNotFound:
		return Missing
	case bare && status == http.StatusForbidden, status == http.StatusRequestEntityTooLarge:
		return Refused
	}
	return Unknown
}
