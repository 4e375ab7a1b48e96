package server

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// tokens implements api.AccessServer, and shows the gate where the tokens are.
// The gate has checked the caller's rights.
type tokens struct {
	api.UnimplementedAccessServer
	server *Server
}

func (s tokens) Current() *commitlog.State {
	if t := s.server.tree.Load(); t != nil {
		return t.replica.Current()
	}
	return nil
}

func (s tokens) Latest(ctx context.Context) (*commitlog.State, error) {
	return s.server.tree.Load().replica.Latest(ctx)
}

func (s tokens) Catalog(ctx context.Context, state *commitlog.State) catalog.Catalog {
	return catalog.Open(s.server.tree.Load().streamingReader(ctx).Source, state.Catalog)
}

func (cfg *Config) now() time.Time {
	if cfg.Commit.Now != nil {
		return cfg.Commit.Now()
	}
	return time.Now()
}

var errNoKeys = api.Errorf(api.Code_INVALID, "", "this server runs without --keys: it is open to all, and has no tokens")

func (s tokens) latestCatalog(ctx context.Context) (catalog.Catalog, error) {
	if s.server.cfg.Keys == nil {
		return catalog.Catalog{}, errNoKeys
	}
	return s.server.latestCatalog(ctx)
}

// find returns the token of a name as it is now, or nil.
func (s tokens) find(ctx context.Context, name string) (*api.Token, error) {
	b, err := s.latestCatalog(ctx)
	if err != nil {
		return nil, err
	}
	return s.server.cfg.Keys.Find(b, name)
}

// add commits changes if some rows are as expected. Its callers look again, and so learn who won.
func (s tokens) add(ctx context.Context, expect, changes []catalog.Change) error {
	amendment := &commit.Amendment{Expect: commit.RowsOf(expect...), Change: commit.RowsOf(changes...)}
	_, err := s.server.tree.Load().commit(ctx, access.From(ctx).Name(), amendment)
	if errors.Is(err, api.Code_CONFLICT) {
		return nil
	}
	return err
}

func (s tokens) CreateToken(ctx context.Context, req *api.CreateTokenRequest) (*api.Credential, error) {
	if err := s.server.clock.checkNoLeap(); err != nil {
		return nil, err
	}
	caller := access.From(ctx)
	wanted, err := access.NewToken(req, caller.Name(), s.server.clock.forTokens())
	if err != nil {
		return nil, err
	}
	wanted.KeyGeneration = s.server.cfg.Keys.Generation()
	if !caller.Administers() {
		access.Descend(wanted, caller.Describe(ctx))
	}
	name := wanted.GetName()
	token, err := s.find(ctx, name)
	for token == nil && err == nil {
		if err := s.create(ctx, wanted); err != nil {
			return nil, err
		}
		token, err = s.find(ctx, name)
		err = afterCommit(err)
	}
	switch {
	case err != nil:
		return nil, err
	case token.GetId() != wanted.GetId() || !caller.Administers() && !slices.Equal(token.Ancestors, wanted.Ancestors):
		return nil, api.Errorf(api.Code_EXISTS, name, "a token has had this name, and names are not used twice")
	}
	if err := s.server.awaitEarlierTries(ctx); err != nil {
		return nil, err
	}
	s.server.cfg.Logger.Info("created a token", "name", name, "by", wanted.GetCreator())
	return s.server.cfg.Keys.Credential(token), nil
}

// create commits a new token, which no earlier restore suspends, unless its name is taken or its family has changed.
func (s tokens) create(ctx context.Context, token *api.Token) error {
	b := s.Catalog(ctx, s.Current())
	changes, err := access.Confirmation(b, token.GetName())
	if err != nil {
		return err
	}
	changes = append(changes, catalog.Tokens.Set(token.GetName(), token))
	expect := []catalog.Change{catalog.Tokens.Delete(token.GetName())}
	if len(token.GetAncestors()) > 0 {
		before, after, err := access.Adoption(b, token, s.server.clock.forTokens)
		if err != nil {
			return err
		}
		expect, changes = append(expect, before), append(changes, after)
	}
	for _, ancestor := range token.GetAncestors() {
		if err := access.CheckRevoked(b, ancestor); err != nil {
			return err
		}
		expect = append(expect, catalog.Revoked.Delete(ancestor))
	}
	return s.add(ctx, expect, changes)
}

// existing is find for a token that must be there, and whose secret is not needed.
func (s tokens) existing(ctx context.Context, name string) (*api.Token, error) {
	b, err := s.latestCatalog(ctx)
	if err != nil {
		return nil, err
	}
	token, err := s.server.cfg.Keys.Describe(b, name)
	if err == nil && token == nil {
		return nil, api.Errorf(api.Code_NOT_FOUND, "", "no token is named %.64q", name)
	}
	return token, err
}

func (s tokens) RenewToken(ctx context.Context, req *api.RenewTokenRequest) (*api.Token, error) {
	t, err := s.server.ready()
	if err != nil {
		return nil, err
	}
	if err := s.server.clock.checkNoLeap(); err != nil {
		return nil, err
	}
	err = t.once(ctx, func(ctx context.Context) error { return s.renew(ctx, req) })
	if err != nil {
		return nil, err
	}
	token, err := s.existing(ctx, req.GetName())
	return token, afterCommit(err)
}

func (s tokens) renew(ctx context.Context, req *api.RenewTokenRequest) error {
	name, by := req.GetName(), access.From(ctx).Name()
	old, err := s.existing(ctx, name)
	if err != nil {
		return err
	}
	token, err := access.Renewed(old, req.GetLifetimeMs(), s.server.clock.forTokens())
	if err != nil || token.GetExpiresMs() == old.GetExpiresMs() {
		return err
	}
	amendment := &commit.Amendment{
		Expect: commit.RowsOf(catalog.Tokens.Set(name, old)), Change: commit.RowsOf(catalog.Tokens.Set(name, token)),
	}
	if _, err := s.server.tree.Load().commit(ctx, by, amendment); err != nil {
		return err
	}
	s.server.cfg.Logger.Info("renewed a token", "name", name, "by", by)
	return nil
}

func (s tokens) ConfirmToken(ctx context.Context, req *api.ConfirmTokenRequest) (*api.Token, error) {
	name, by := req.GetName(), access.From(ctx).Name()
	token, err := s.existing(ctx, name)
	if err != nil {
		return nil, err
	}
	if token.GetRevokedMs() != 0 {
		return nil, api.Errorf(api.Code_CONFLICT, "", "token %s has been revoked for good", name)
	}
	b := s.Catalog(ctx, s.Current())
	confirmation, err := access.Confirmation(b, name)
	if err != nil {
		return nil, err
	}
	if len(confirmation) == 0 {
		return token, s.server.awaitEarlierTries(ctx)
	}
	for _, ancestor := range token.GetAncestors() { // The restore may have undone the revocation of any.
		if pending, err := access.Confirmation(b, ancestor); err != nil {
			return nil, err
		} else if len(pending) > 0 {
			const why = "token %s descends from %s, which must be confirmed first"
			return nil, api.Errorf(api.Code_CONFLICT, "", why, name, ancestor)
		}
	}
	amendment := &commit.Amendment{Change: commit.RowsOf(confirmation...)}
	if _, err := s.server.tree.Load().commit(ctx, by, amendment); err != nil {
		return nil, err
	}
	s.server.cfg.Logger.Info("confirmed a token", "name", name, "by", by)
	return token, nil
}

// afterCommit keeps a failure that follows a commit from saying that nothing happened.
func afterCommit(err error) error {
	if err == nil {
		return nil
	}
	return api.Errorf(api.Code_UNKNOWN, "", "%v", err)
}

func (s tokens) RevokeToken(ctx context.Context, req *api.RevokeTokenRequest) (*api.Token, error) {
	name, caller := req.GetName(), access.From(ctx)
	token, err := s.existing(ctx, name)
	mayRevoke := caller.Administers() || slices.Contains(token.GetAncestors(), caller.Name())
	if !mayRevoke && !api.CodeOf(err).Transient() {
		return nil, api.Errorf(api.Code_DENIED, "", "token %s may revoke only those that it has made", caller.Name())
	}
	if err != nil {
		return nil, err
	}
	// The committer revokes its descendants in the same commit.
	revocation := access.Revocation(token, cmp.Or(token.GetRevokedMs(), s.server.clock.forTokens().UnixMilli()))
	if err := s.add(ctx, nil, revocation); err != nil {
		return nil, err
	}
	s.server.cfg.Logger.Info("revoked a token", "name", name, "by", caller.Name())
	if err := s.dropLeasesOfLine(ctx, token); err != nil {
		return nil, afterCommit(err)
	}
	return token, nil
}

// dropLeasesOfLine ends the leases of a revoked token and its descendants, which can take no more.
func (s tokens) dropLeasesOfLine(ctx context.Context, token *api.Token) error {
	b, err := s.latestCatalog(ctx)
	if err != nil {
		return err
	}
	descendants, err := access.Descendants(b, token)
	if err != nil {
		return err
	}
	for _, ended := range append(descendants, token) {
		if _, err := s.server.dropLeases(ctx, doomed{&api.LeaseFilter{Token: ended.GetName()}, math.MaxUint64}); err != nil {
			return err
		}
	}
	return nil
}

func (s tokens) RevealToken(ctx context.Context, req *api.RevealTokenRequest) (*api.Credential, error) {
	b, err := s.latestCatalog(ctx)
	if err != nil {
		return nil, err
	}
	token, err := s.server.cfg.Keys.Find(b, api.TokenName(req.GetId()))
	switch {
	case err != nil:
		return nil, err
	case token == nil || token.GetId() != req.GetId():
		return nil, api.Errorf(api.Code_NOT_FOUND, "", "no token has that id")
	}
	if err := access.CheckLive(b, token, s.server.clock.forTokens); err != nil {
		return nil, err
	}
	return s.server.cfg.Keys.Credential(token), nil
}

func (s tokens) ListTokens(req *api.ListTokensRequest, stream api.Access_ListTokensServer) error {
	b, err := s.latestCatalog(stream.Context())
	if err != nil {
		return err
	}
	send := func(token *api.Token) error {
		confirmation, err := access.Confirmation(b, token.GetName())
		if err != nil {
			return err
		}
		token.Suspended = len(confirmation) > 0 && token.GetRevokedMs() == 0
		return stream.Send(token)
	}
	// The first token comes first, since it may have no row.
	after := req.GetAfter()
	if after == "" {
		first, err := s.server.cfg.Keys.Find(b, access.FirstName)
		if err == nil {
			err = send(first)
		}
		if err != nil {
			return err
		}
	} else if after == access.FirstName {
		after = ""
	}
	for row, err := range catalog.Tokens.Scan(b, after+"\x00") {
		if err == nil && row.Key != access.FirstName {
			err = send(row.Value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s tokens) Whoami(ctx context.Context, _ *api.WhoamiRequest) (*api.Token, error) {
	if token := access.From(ctx).Describe(ctx); token != nil {
		return token, nil
	}
	return nil, errNoKeys
}
