// Package access decides who may do what. It is the one check: the mount, the
// S3 endpoint and the console are all clients, and present their user's token.
//
// [Keys] are what the servers of a cluster share. A [Gate] stands before every
// gRPC call, and gives the caller a [Pass] if it holds a live token. To follow a
// request, read gate.go, then methods.go for a call or ops.go for a write, and
// then stream.go for what is checked again on the way out. What a token may hold
// is in account.go, and upkeep.go takes that back when the token ends.
//
// Invariants:
//   - What is not listed needs the admin right on "/". So a new call, or a new
//     operation, is closed until someone decides otherwise.
//   - Rights are on paths as a request spells them. That is sound because paths
//     have one spelling, and a server never follows a symlink.
//   - A token's rights never change, and its name is never used again. So a
//     refusal for want of a right needs no commit: it is true of every version.
//   - A revoked token neither makes nor sees a version after its revocation.
//     The committer checks each write in its place in the order, and a server
//     checks each answer against a catalog at least as new as what the answer shows.
//   - No secret is stored. It follows from the token's id and the servers' key.
package access
