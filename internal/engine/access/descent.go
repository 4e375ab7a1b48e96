package access

// A token that is no admin of "/" can make others, which descend from it. They have no right that it lacks, and end
// with it. Their number and their limits are bounded, so that a family holds at most three times what one token may.

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
)

const (
	maxDescendants  = 16 // So many may be live in one family.
	descendantShare = 8  // Each has one part in so many of a token's limits.

	// maxSpent bounds the bytes of all the tokens that a family has ever had. That is about 30,000 plain ones.
	maxSpent = 4 << 20
)

// mayGive returns nil if a new token would have no right that this one lacks.
func (r rights) mayGive(req *api.CreateTokenRequest) *api.Error {
	if len(req.GetGrants()) == 0 || r.has(admin, "/") {
		return r.need(admin, "/")
	}
	for _, g := range req.GetGrants() {
		for _, one := range []right{admin, read, write, remove} {
			if rightsOf(g)&one != 0 && !r.has(one, g.GetPath()) {
				return r.need(one, g.GetPath())
			}
		}
	}
	for _, prefix := range req.GetReferences() {
		covers := func(own string) bool { return api.Within(referencePath(prefix), referencePath(own)) }
		if !slices.ContainsFunc(r.token.GetReferences(), covers) {
			return api.Errorf(api.Code_DENIED, "", "token %s may not refer to %.255q", r.token.GetName(), prefix)
		}
	}
	return nil
}

// Descend makes a new token the child of another.
func Descend(child, parent *api.Token) {
	child.Ancestors = append(slices.Clone(parent.GetAncestors()), parent.GetName())
	if end := parent.GetExpiresMs(); end != 0 && (child.ExpiresMs == 0 || child.ExpiresMs > end) {
		child.ExpiresMs = end
	}
	if parent.GetOwner() != nil {
		child.Owner = parent.GetOwner()
	}
}

// family returns the row of a token's family, and its members. The founder is not among them.
func family(b catalog.Catalog, t *api.Token) (row catalog.Item[*catalog.Family], members []*api.Token, err error) {
	founder := append(slices.Clip(t.GetAncestors()), t.GetName())[0]
	if row, err = catalog.Families.Get(b, founder); err != nil {
		return row, nil, err
	}
	row.Key = founder
	for _, name := range row.Value.GetMembers() {
		member, err := catalog.Tokens.Get(b, name)
		if err != nil {
			return row, nil, err
		}
		members = append(members, member.Value)
	}
	return row, members, nil
}

// Descendants returns those members of a token's family that descend from it.
func Descendants(b catalog.Catalog, t *api.Token) ([]*api.Token, error) {
	_, members, err := family(b, t)
	unrelated := func(member *api.Token) bool { return !slices.Contains(member.GetAncestors(), t.GetName()) }
	return slices.DeleteFunc(members, unrelated), err
}

// Revocation marks a token as revoked at a time, and returns the changes that record that.
func Revocation(t *api.Token, timeMs int64) []catalog.Change {
	t.RevokedMs = timeMs
	return []catalog.Change{catalog.Revoked.Set(t.GetName(), &catalog.Hold{}), catalog.Tokens.Set(t.GetName(), t)}
}

// Consequences returns what must commit together with a change: if that revokes a token, the end of its descendants.
// Only the committer can know who those are, since a child may be made while the change is on its way.
func Consequences(b catalog.Catalog, change catalog.Change) ([]catalog.Change, error) {
	row, err := catalog.Tokens.SetBy(change)
	if err != nil || row.Value.GetRevokedMs() == 0 {
		return nil, err
	}
	descendants, err := Descendants(b, row.Value)
	if err != nil {
		return nil, err
	}
	var changes []catalog.Change
	for _, t := range descendants {
		if t.GetRevokedMs() == 0 {
			changes = append(changes, Revocation(t, row.Value.GetRevokedMs())...)
		}
	}
	return changes, nil
}

// Adoption returns the change that adds a new child to its family, and the row that this must replace.
func Adoption(b catalog.Catalog, child *api.Token, now func() time.Time) (expect, change catalog.Change, err error) {
	row, members, err := family(b, child)
	if err != nil {
		return expect, change, err
	}
	family := &catalog.Family{Members: []string{child.GetName()}}
	if family.Spent = row.Value.GetSpent() + uint64(proto.Size(child)); family.Spent > maxSpent {
		const why = "too many tokens have descended from %s: ask an admin of / for a new one"
		return expect, change, api.Errorf(api.Code_OVER_QUOTA, "", why, row.Key)
	}
	for _, member := range members {
		if member.GetRevokedMs() == 0 && checkExpiry(member, now) == nil {
			family.Members = append(family.Members, member.GetName())
		}
	}
	if len(family.Members) > maxDescendants {
		const why = "%d live tokens descend from %s already: revoke one, or ask an admin of /"
		return expect, change, api.Errorf(api.Code_OVER_QUOTA, "", why, maxDescendants, row.Key)
	}
	return catalog.Families.AsIs(row.Key, row), catalog.Families.Set(row.Key, family), nil
}

// of returns the limits of one token.
func (l Limits) of(t *api.Token) Limits {
	l = l.orDefaults()
	if len(t.GetAncestors()) > 0 {
		for _, limit := range []*int64{&l.Memory, &l.Connections, &l.Watchers, &l.Calls, &l.Leases} {
			*limit = (*limit + descendantShare - 1) / descendantShare
		}
	}
	return l
}
