package handover

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/access"
)

// maxAlternates is how many other servers a reader is told of. One of them has the copy if up to that many have come or gone.
const maxAlternates = 2

// Grants signs grants for one token. If there are no Servers, those for copies are nil.
type Grants struct {
	Keys    *access.Keys
	Token   string   // This is the token's name.
	Servers []string // These are the addresses of all servers.
	Avoid   []string // These servers are to be given no new copies.
}

// Read grants a range of an object's copy.
func (g Grants) Read(key string, offset, size uint64) *api.CopyGrant {
	return g.grant(key, offset, size, false)
}

// Write grants the writing of an object's copy.
func (g Grants) Write(key string, size uint64) *api.CopyGrant { return g.grant(key, 0, size, true) }

func (g Grants) grant(key string, offset, size uint64, write bool) *api.CopyGrant {
	servers := rank(g.Servers, key)
	i := slices.IndexFunc(servers, func(address string) bool { return !slices.Contains(g.Avoid, address) })
	if i < 0 {
		return nil
	}
	grant := &api.CopyGrant{Server: servers[i], Key: key, Offset: offset, Size: size, Write: write}
	grant.Signature = sign(g.Keys, g.Token, grant)
	if !write {
		others := slices.Delete(servers, i, i+1)
		grant.Alternates = others[:min(len(others), maxAlternates)]
	}
	return grant
}

// rank orders servers for a key by rendezvous hashing, so a server that comes or goes moves only its own share of the keys.
func rank(servers []string, key string) []string {
	scores := make(map[string]uint64, len(servers))
	for _, address := range servers {
		sum := sha256.Sum256([]byte(address + " " + key))
		scores[address] = binary.BigEndian.Uint64(sum[:])
	}
	return slices.SortedFunc(slices.Values(servers), func(a, b string) int { return cmp.Compare(scores[b], scores[a]) })
}

// Spared returns the running servers that are to hold no copies, since every commit crosses their links: all members
// of the register, or else the committer, as long as two servers are left.
func Spared(running, members []string, committer string) []string {
	for _, spared := range [][]string{members, {committer}} {
		left := slices.DeleteFunc(slices.Clone(running), func(s string) bool { return slices.Contains(spared, s) })
		if len(left) >= 2 {
			return spared
		}
	}
	return nil
}
