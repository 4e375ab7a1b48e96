package api

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
)

// SignWith returns the signature that a writer with this secret expects of a grant.
func (g *CopyGrant) SignWith(secret []byte) []byte {
	mac := hmac.New(sha256.New, secret)
	mac.Write(fmt.Appendf(nil, "%q %d %d", g.GetKey(), g.GetOffset(), g.GetSize()))
	return mac.Sum(nil)
}
