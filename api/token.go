package api

import (
	"crypto/rand"
	"strings"
)

// Limits on tokens.
const (
	MaxTokenName = 64 // bytes in a token's name
	MaxGrants    = 64 // grants of one token, and as many references
	// TokenNonce is how many characters follow the name, and a dash, in a token's id.
	TokenNonce = 12
)

// NewTokenID returns a new id for a token of this name.
func NewTokenID(name string) string { return name + "-" + rand.Text()[:TokenNonce] }

// TokenName returns the name in a token's id, or "" if it is not an id.
func TokenName(id string) string {
	const (
		inNonce = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567"
		inName  = inNonce + "0189abcdefghijklmnopqrstuvwxyz._-"
	)
	dash := len(id) - TokenNonce - 1
	if dash < 1 || dash > MaxTokenName || id[dash] != '-' ||
		strings.Trim(id[:dash], inName) != "" || strings.Trim(id[dash+1:], inNonce) != "" {
		return ""
	}
	return id[:dash]
}

// Bearer returns the credential as a client presents it, and as COPPICE_TOKEN holds it.
func (c *Credential) Bearer() string { return c.GetToken().GetId() + ":" + c.GetSecret() }

// SplitBearer is the inverse of Bearer. The two parts are an S3 access key id and its secret key.
func SplitBearer(bearer string) (id, secret string) {
	id, secret, _ = strings.Cut(bearer, ":")
	return id, secret
}

// ServerName is in the certificate of every server. The authority is the
// cluster's own, so one name does for all, by whatever address they are reached.
const ServerName = "server.coppice.internal"

// IdentityHeader is the gRPC metadata in which a call may give the Hello.identity of the tree that it is meant for.
const IdentityHeader = "coppice-identity"

// VersionTrailer is the gRPC trailer of a streaming call that has a version no older than its answer or its refusal.
const VersionTrailer = "coppice-version"
