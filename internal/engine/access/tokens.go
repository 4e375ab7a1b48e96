package access

import (
	"cmp"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
)

// FirstName is the name of the token that comes with the keys.
const FirstName = "admin"

// almighty returns a token that may do anything.
func almighty(id, name string) *api.Token {
	return &api.Token{Id: id, Name: name, Grants: []*api.Grant{{Path: "/", Admin: true}}, References: []string{referenceScheme}}
}

// Describe returns the token of a name, or nil. The first token is older than the
// tree, so the catalog has no row for it until it is revoked.
func (k *Keys) Describe(b catalog.Catalog, name string) (*api.Token, error) {
	row, err := catalog.Tokens.Get(b, name)
	if err == nil && row.Value == nil && name == FirstName {
		return k.First().GetToken(), nil
	}
	return row.Value, err
}

// Find is Describe for one who needs the token's secret. It fails if these keys cannot give that.
func (k *Keys) Find(b catalog.Catalog, name string) (*api.Token, error) {
	token, err := k.Describe(b, name)
	if err != nil {
		return nil, err
	}
	if unknown := k.knows(token); unknown != nil {
		return nil, unknown
	}
	return token, nil
}

// NewToken returns the token that a request describes, if it is well formed.
func NewToken(req *api.CreateTokenRequest, creator string, now time.Time) (*api.Token, error) {
	t := &api.Token{
		Id: req.GetId(), Name: api.TokenName(req.GetId()), Grants: req.GetGrants(), References: req.GetReferences(),
		Creator: creator, CreatedMs: now.UnixMilli(), Owner: req.GetOwner(),
	}
	switch {
	case t.Name == "":
		return nil, invalid("a token's name is 1 to %d letters, digits, dots, dashes and underscores", api.MaxTokenName)
	case len(t.Grants) == 0 || len(t.Grants) > api.MaxGrants || len(t.References) > api.MaxGrants:
		return nil, invalid("a token has 1 to %d grants, and at most as many references", api.MaxGrants)
	}
	var err error
	t.ExpiresMs, err = endAfter(req.GetLifetimeMs(), now)
	for _, g := range t.Grants {
		err = cmp.Or(err, checkGrant(g))
	}
	for _, prefix := range t.References {
		err = cmp.Or(err, checkReference(prefix))
	}
	return t, err
}

// endAfter returns the ExpiresMs of a token that is to last so long from now.
func endAfter(lifetimeMs int64, now time.Time) (int64, error) {
	const maxLifetime = 100 * 365 * 24 * time.Hour
	switch {
	case lifetimeMs < 0 || lifetimeMs > maxLifetime.Milliseconds():
		return 0, invalid("a token lasts up to 100 years, or for ever")
	case lifetimeMs == 0:
		return 0, nil
	}
	return now.UnixMilli() + lifetimeMs, nil
}

// Renewed returns a token that lasts at least so long from now. An end is never brought forward, so a server
// need look for a later one only when the one that it knows of is near.
func Renewed(t *api.Token, lifetimeMs int64, now time.Time) (*api.Token, error) {
	if t.GetRevokedMs() != 0 {
		return nil, api.Errorf(api.Code_CONFLICT, "", "token %s has been revoked for good", t.GetName())
	}
	if len(t.GetAncestors()) > 0 {
		const why = "token %s cannot outlast %s, which can make another"
		return nil, api.Errorf(api.Code_CONFLICT, "", why, t.GetName(), t.GetCreator())
	}
	end, err := endAfter(lifetimeMs, now)
	if err != nil {
		return nil, err
	}
	renewed := proto.CloneOf(t)
	if end == 0 || t.ExpiresMs != 0 && end > t.ExpiresMs {
		renewed.ExpiresMs = end
	}
	return renewed, nil
}

func checkGrant(g *api.Grant) error {
	if rightsOf(g) == 0 || len(g.GetPath()) > api.MaxTarget {
		return invalid("a grant needs a right, and a path of up to %d bytes", api.MaxTarget)
	}
	return api.CheckPath(g.GetPath())
}

func checkReference(prefix string) error {
	if !strings.HasPrefix(prefix, referenceScheme) || len(prefix) > api.MaxTarget || api.CheckPath(referencePath(prefix)) != nil {
		return invalid("%.255q is not s3://BUCKET/PREFIX, s3://BUCKET or s3://", prefix)
	}
	return nil
}

func invalid(format string, args ...any) error {
	return api.Errorf(api.Code_INVALID, "", format, args...)
}

// CheckRevoked refuses a token that this catalog has revoked.
func CheckRevoked(b catalog.Catalog, name string) error {
	revoked, err := catalog.Revoked.Has(b, name)
	if revoked {
		return api.Errorf(api.Code_DENIED, "", "token %s has been revoked", name)
	}
	return err
}

// checkLineage refuses a token if it, or one that it descends from, has been revoked.
// A tree of format 6 can have a child that its maker's revocation missed.
func checkLineage(b catalog.Catalog, t *api.Token) error {
	for _, name := range append([]string{t.GetName()}, t.GetAncestors()...) {
		if err := CheckRevoked(b, name); err != nil {
			return err
		}
	}
	return nil
}

// CheckLive refuses a token that has expired, or is revoked or suspended.
func CheckLive(b catalog.Catalog, t *api.Token, now func() time.Time) error {
	if err := checkExpiry(t, now); err != nil {
		return err
	}
	if err := checkLineage(b, t); err != nil {
		return err
	}
	return checkSuspended(b, t.GetName())
}

func checkExpiry(t *api.Token, now func() time.Time) *api.Error {
	if end := t.GetExpiresMs(); end != 0 && now().UnixMilli() >= end {
		return api.Errorf(api.Code_DENIED, "", "token %s expired at %s", t.GetName(), time.UnixMilli(end).UTC().Format(time.RFC3339))
	}
	return nil
}

// timeLeft returns how long a token will last, which is 0 if it has no end or has met it. It is near its end
// in its last two weeks, or in the last sixth of its life if that is shorter.
func timeLeft(t *api.Token, now time.Time) (left time.Duration, nearEnd bool) {
	const notice = 14 * 24 * time.Hour
	if t.GetExpiresMs() <= now.UnixMilli() {
		return 0, false
	}
	left = time.UnixMilli(t.GetExpiresMs()).Sub(now)
	life := time.Duration(t.GetExpiresMs()-t.GetCreatedMs()) * time.Millisecond
	return left, left <= min(notice, life/6)
}
