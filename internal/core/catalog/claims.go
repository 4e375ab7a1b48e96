package catalog

// The tables of locks, and what each is keyed by. Package claims explains them.
var (
	ClaimLeases = Table[*ClaimLease]{"L"} // block.WriteLease.String
	Claims      = Table[*Claim]{"C"}      // the lease's key, a slash, and Ascending of the client's number for the claim
	ClaimNodes  = Table[*ClaimNode]{"N"}  // ChangeKey of the row that made it
	ClaimEdges  = Table[*ClaimEdge]{"E"}  // the parent's key, a slash, and the name
	ClaimIndex  = Table[*Hold]{"I"}       // the node's key, a letter for the kind, a letter for the role, any ticket, a space, and the claim's key
)

// ReadLeases is keyed by Ascending of the lease's id. Package leases explains it.
var ReadLeases = Table[*ReadLease]{"M"}

// Announced has one row, whose key is empty. Package announce explains it.
var Announced = Table[*Announcements]{"A"}

// VouchesExpiredKey is the setting for a version. The term of all that was vouched for before that has run out.
const VouchesExpiredKey = "vouches-expired"
