package api

import "strings"

// These are the details of the denials that a token meets if it uses another's lease.
const (
	ForeignLease      = "the write lease or pin is another's"
	ForeignClaimLease = "the claim lease is another's"
)

// NoRightThere ends the detail of a denial that a sound token meets at a path which its grants do not cover.
const NoRightThere = " right there"

// IsBeyondGrants reports whether an error is such a denial, and not one of the token as a whole.
func IsBeyondGrants(err error) bool {
	return CodeOf(err) == Code_DENIED && strings.HasSuffix(AsError(err).GetDetail(), NoRightThere)
}
