package api

const bucketFull = "the bucket is full, so only deletes are taken: see 'coppice status'"

// BucketFull returns the refusal of a write that would add to a full bucket.
func BucketFull() *Error { return &Error{Code: Code_OVERLOADED, Detail: bucketFull} }

// IsBucketFull reports whether an error is that of BucketFull.
func IsBucketFull(err error) bool {
	return CodeOf(err) == Code_OVERLOADED && AsError(err).GetDetail() == bucketFull
}
