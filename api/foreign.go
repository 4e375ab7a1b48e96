package api

// These are the details of the denials that a token meets if it uses another's lease.
const (
	ForeignLease      = "the write lease or pin is another's"
	ForeignClaimLease = "the claim lease is another's"
)
