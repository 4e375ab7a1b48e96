package s3api

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3api/utils"
)

// scope is what a request's path names.
type scope int

const (
	ofService scope = iota
	ofBucket
	ofObject
)

// payload is what a request's body is.
type payload int

const (
	aDocument payload = iota // This is XML or nothing, which the gateway reads whole.
	anObject                 // This is an object or a part, which is streamed.
	aForm
)

// operation is a kind of request that the endpoint understands.
type operation struct {
	method string
	scope  scope
	// marks are the parameters, and for a copy the header, that tell it from the others of its method and scope.
	marks []string
	// parameters and headers are what else it may have. A name that ends in "-" is a prefix.
	parameters, headers []string
	payload             payload
	// id is what SDKs call it in the parameter x-id. It is set if another change, without one of its marks, would be taken for this one.
	id string
}

const (
	copySource    = "x-amz-copy-source"
	sourceOwner   = "x-amz-source-expected-bucket-owner"
	contentSHA256 = "x-amz-content-sha256"
	metaHeader    = "x-amz-meta-"
	// moreDetail is how MinIO's clients ask a listing for metadata. They can tell that it has none, and do without.
	moreDetail = "metadata"
)

// These are the groups of parameters and headers that several operations have.
var (
	// Any request may have these. They sign it, or ask for nothing that a tree could fail to do.
	generalParameters = []string{
		"x-id", "X-Amz-Algorithm", "X-Amz-Credential", "X-Amz-Date", "X-Amz-Expires", "X-Amz-SignedHeaders", "X-Amz-Signature", "X-Amz-Security-Token",
	}
	generalHeaders = []string{
		"x-amz-date", contentSHA256, "x-amz-security-token", "x-amz-expected-bucket-owner",
		"x-amz-user-agent", "x-amz-api-version", "x-amz-request-payer", "x-amz-te",
	}

	checksumKinds  = []string{"x-amz-sdk-checksum-algorithm", "x-amz-checksum-algorithm", "x-amz-checksum-type"}
	checksums      = slices.Concat(checksumKinds, sumHeaders())
	streaming      = []string{"x-amz-decoded-content-length", "x-amz-trailer"}
	putConditions  = []string{"if-match", "if-none-match"}
	copyConditions = []string{
		copySource + "-if-match", copySource + "-if-none-match", copySource + "-if-modified-since", copySource + "-if-unmodified-since",
		sourceOwner,
	}
	// A copy reads no bytes, so it could not check a sum.
	copyDescription = slices.Concat(checksumKinds, []string{
		metaHeader, "x-amz-tagging", "x-amz-acl", "x-amz-storage-class", "x-amz-metadata-directive", "x-amz-tagging-directive",
	})
	// Some clients repeat an object's description in each step of its upload. As in S3, only the first step's counts.
	description = slices.Concat(copyDescription, sumHeaders())

	versionID = []string{"versionId"}
	reading   = []string{
		"versionId", "partNumber", "response-cache-control", "response-content-disposition",
		"response-content-encoding", "response-content-language", "response-content-type", "response-expires",
	}
	listing      = []string{"prefix", "delimiter", "encoding-type"}
	listingExtra = []string{"x-amz-optional-object-attributes"} // No object has any.
	noRetention  = []string{"x-amz-bypass-governance-retention"}
)

// operations lists all that is supported. The gateway passes over what it does not know, and so would
// take "DELETE ?annotation" for the delete of an object. A request is of the first row whose marks it has.
var operations = []operation{
	{method: http.MethodGet, scope: ofService, parameters: []string{"prefix", "continuation-token", "max-buckets"}},

	{method: http.MethodHead, scope: ofBucket},
	{method: http.MethodPut, scope: ofBucket, headers: slices.Concat(checksums, []string{
		"x-amz-acl", "x-amz-storage-class", "x-amz-object-ownership", "x-amz-bucket-object-lock-enabled",
	})},
	{method: http.MethodDelete, scope: ofBucket},
	{method: http.MethodGet, scope: ofBucket, marks: []string{"location"}},
	{method: http.MethodGet, scope: ofBucket, marks: []string{"acl"}},
	{method: http.MethodGet, scope: ofBucket, marks: []string{"versioning"}},
	{method: http.MethodGet, scope: ofBucket, marks: []string{"policy"}},
	{method: http.MethodGet, scope: ofBucket, marks: []string{"policyStatus"}},
	{method: http.MethodGet, scope: ofBucket, marks: []string{"cors"}},
	{method: http.MethodGet, scope: ofBucket, marks: []string{"object-lock"}},
	{
		method: http.MethodGet, scope: ofBucket, marks: []string{"uploads"},
		parameters: slices.Concat(listing, []string{"max-uploads", "key-marker", "upload-id-marker"}),
	},
	{
		method: http.MethodGet, scope: ofBucket, marks: []string{"versions"}, headers: listingExtra,
		parameters: slices.Concat(listing, []string{"max-keys", "key-marker", "version-id-marker", moreDetail}),
	},
	{
		method: http.MethodGet, scope: ofBucket, marks: []string{"list-type"}, headers: listingExtra,
		parameters: slices.Concat(listing, []string{"max-keys", "continuation-token", "start-after", "fetch-owner", moreDetail}),
	},
	{method: http.MethodGet, scope: ofBucket, headers: listingExtra, parameters: slices.Concat(listing, []string{"max-keys", "marker"})},
	{method: http.MethodPost, scope: ofBucket, marks: []string{"delete"}, headers: slices.Concat(checksums, noRetention)},
	{method: http.MethodPost, scope: ofBucket, payload: aForm},

	{method: http.MethodHead, scope: ofObject, parameters: reading, headers: []string{"x-amz-checksum-mode"}},
	{method: http.MethodGet, scope: ofObject, marks: []string{"tagging"}, parameters: versionID},
	{
		method: http.MethodGet, scope: ofObject, marks: []string{"attributes"}, parameters: versionID,
		headers: []string{"x-amz-object-attributes", "x-amz-max-parts", "x-amz-part-number-marker"},
	},
	{method: http.MethodGet, scope: ofObject, marks: []string{"uploadId"}, parameters: []string{"max-parts", "part-number-marker"}},
	{method: http.MethodGet, scope: ofObject, parameters: reading, headers: []string{"x-amz-checksum-mode"}},

	{method: http.MethodPut, scope: ofObject, marks: []string{"tagging"}, parameters: versionID, headers: checksums},
	{
		method: http.MethodPut, scope: ofObject, marks: []string{"uploadId", "partNumber", copySource},
		headers: slices.Concat(copyDescription, copyConditions, []string{copySource + "-range"}),
	},
	{
		method: http.MethodPut, scope: ofObject, marks: []string{"uploadId", "partNumber"}, id: "UploadPart",
		headers: slices.Concat(description, streaming), payload: anObject,
	},
	{method: http.MethodPut, scope: ofObject, marks: []string{copySource}, id: "CopyObject", headers: slices.Concat(copyDescription, copyConditions, putConditions)},
	{method: http.MethodPut, scope: ofObject, id: "PutObject", headers: slices.Concat(description, streaming, putConditions), payload: anObject},

	{method: http.MethodPost, scope: ofObject, marks: []string{"uploadId"}, headers: slices.Concat(description, putConditions, []string{"x-amz-mp-object-size"})},
	{method: http.MethodPost, scope: ofObject, marks: []string{"uploads"}, headers: description},

	{method: http.MethodDelete, scope: ofObject, marks: []string{"tagging"}, parameters: versionID},
	{method: http.MethodDelete, scope: ofObject, marks: []string{"uploadId"}, headers: slices.Concat(description, []string{"x-amz-if-match-initiated-time"})},
	{
		method: http.MethodDelete, scope: ofObject, id: "DeleteObject", parameters: versionID,
		headers: slices.Concat(noRetention, []string{"if-match", "x-amz-if-match-size", "x-amz-if-match-last-modified-time"}),
	},

	// The gateway answers a browser that no bucket allows requests from other sites.
	{method: http.MethodOptions, scope: ofBucket},
	{method: http.MethodOptions, scope: ofObject},
}

// formFields lists what a form may have before its file.
var formFields = slices.Concat(checksums, []string{
	"key", "bucket", "policy", "x-amz-algorithm", "x-amz-credential", "x-amz-date", "x-amz-signature", "x-amz-security-token",
	"content-type", "content-encoding", "content-disposition", "content-language", "cache-control", "expires", "tagging", metaHeader,
	"acl", "x-amz-storage-class", "success_action_redirect", "success_action_status", "x-ignore-",
})

func sumHeaders() (names []string) {
	for _, algorithm := range types.ChecksumAlgorithm("").Values() {
		names = append(names, "x-amz-checksum-"+strings.ToLower(string(algorithm)))
	}
	return names
}

// among reports whether a list has a name, or a prefix of it that ends in "-".
func among(names []string, name string) bool {
	return slices.ContainsFunc(names, func(known string) bool {
		return known == name || strings.HasSuffix(known, "-") && strings.HasPrefix(name, known)
	})
}

// understood reports whether a known parameter, header or field has a value that would not be passed over.
func understood(name, value string) bool {
	switch name {
	case "acl", "x-amz-acl": // Every caller is shown as the bucket's owner, so these grant nothing.
		return slices.Contains([]string{"", "private", "bucket-owner-read", "bucket-owner-full-control"}, value)
	case "x-amz-storage-class":
		return value == "" || strings.EqualFold(value, string(types.StorageClassStandard))
	case "partnumber": // The gateway refuses all else that is no part's number, but would take the low 32 bits of this.
		number, _ := strconv.ParseInt(value, 10, 64)
		return number == int64(int32(number))
	case "list-type":
		return value == "2"
	case "encoding-type":
		return value == "" || value == string(types.EncodingTypeUrl)
	case copySource, copySource + "-range":
		return value != ""
	case copySource + "-if-match", copySource + "-if-none-match", "if-match", "if-none-match":
		tag := utils.TrimQuotes(value) // A list of tags, or a weak one, would be compared as one tag.
		return tag != "" && !strings.ContainsAny(tag, `",`)
	case copySource + "-if-modified-since", copySource + "-if-unmodified-since":
		_, notHTTP := time.Parse(time.RFC1123, value)
		_, notISO := time.Parse(time.RFC3339, value)
		return notHTTP == nil || notISO == nil
	case "x-amz-bucket-object-lock-enabled":
		return !strings.EqualFold(value, "true")
	case "x-amz-if-match-last-modified-time", "x-amz-if-match-initiated-time":
		return utils.ParsePreconditionDateHeader(value) != nil
	case "x-amz-if-match-size":
		_, err := strconv.ParseInt(value, 10, 64)
		return err == nil
	}
	return true
}
