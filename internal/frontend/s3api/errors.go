package s3api

import (
	"errors"
	"net/http"
	"strings"

	"github.com/versity/versitygw/s3err"

	"github.com/coppicefs/coppice/api"
)

var (
	errNoSuchBucket  = s3err.GetAPIError(s3err.ErrNoSuchBucket)
	errNoSuchKey     = s3err.GetAPIError(s3err.ErrNoSuchKey)
	errNoSuchUpload  = s3err.GetAPIError(s3err.ErrNoSuchUpload)
	errIncomplete    = s3err.GetAPIError(s3err.ErrIncompleteBody)
	errIsDirectory   = s3err.GetAPIError(s3err.ErrExistingObjectIsDirectory)
	errParentIsFile  = s3err.GetAPIError(s3err.ErrObjectParentIsFile)
	errNoSuchVersion = s3err.GetAPIError(s3err.ErrNoSuchVersion)
	errSlowDown      = s3err.GetAPIError(s3err.ErrSlowDown)
	errUnavailable   = refusal(http.StatusServiceUnavailable, "ServiceUnavailable", "")
	errTimeout       = refusal(http.StatusBadRequest, "RequestTimeout", "The request took too long to arrive.")
	errReadOnly      = refusal(http.StatusForbidden, "AccessDenied", "A version of the tree cannot be changed.")
	errOutsideName   = refusal(http.StatusForbidden, "AccessDenied", "This version keeps only one directory. Give its path and a slash.")
	errEmptyVersion  = invalid("A version id cannot be empty.")
	errBadCursor     = invalid("The continuation token is not one that a listing gave.")
	errExpired       = refusal(http.StatusBadRequest, "ExpiredToken", "The version that this listing began at is no longer kept.")
)

// answers has the S3 error for each code. A 503 says that nothing happened. A
// 500 leaves that open, as it does in S3.
var answers = map[api.Code]s3err.APIError{
	api.Code_INVALID:       invalid(""),
	api.Code_NOT_FOUND:     errNoSuchKey,
	api.Code_EXISTS:        refusal(http.StatusConflict, "ConditionalRequestConflict", ""),
	api.Code_CONFLICT:      refusal(http.StatusConflict, "ConditionalRequestConflict", ""),
	api.Code_BUSY:          refusal(http.StatusConflict, "OperationAborted", ""),
	api.Code_UNFINISHED:    refusal(http.StatusConflict, "InvalidObjectState", ""),
	api.Code_UNAVAILABLE:   errUnavailable,
	api.Code_OVERLOADED:    errSlowDown,
	api.Code_DENIED:        s3err.GetAPIError(s3err.ErrAccessDenied),
	api.Code_EXPIRED:       errUnavailable, // the request stalled for longer than its version or write lease was kept
	api.Code_OVER_QUOTA:    s3err.GetAPIError(s3err.ErrQuotaExceeded),
	api.Code_NOT_DIRECTORY: errParentIsFile,
	api.Code_IS_DIRECTORY:  errIsDirectory,
	api.Code_NOT_EMPTY:     errIsDirectory,
}

// translate turns any error into one that the gateway can send.
func translate(err error) error {
	if err == nil {
		return nil
	}
	if answer, ok := errors.AsType[s3err.S3Error](err); ok {
		return answer
	}
	answer, ok := answers[api.CodeOf(err)]
	if !ok {
		answer = s3err.GetAPIError(s3err.ErrInternalError)
	}
	answer.Description = strings.ToValidUTF8(err.Error(), "?")
	return answer
}

func refusal(status int, code, description string) s3err.APIError {
	return s3err.APIError{HTTPStatusCode: status, Code: code, Description: description}
}

func invalid(description string) s3err.APIError {
	return refusal(http.StatusBadRequest, "InvalidArgument", description)
}

func notImplemented(what string) s3err.APIError {
	return refusal(http.StatusNotImplemented, "NotImplemented", what+" is not supported.")
}

func slowDown(description string) s3err.APIError {
	return refusal(errSlowDown.HTTPStatusCode, errSlowDown.Code, description)
}
