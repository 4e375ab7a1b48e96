package server

import (
	"context"
	"errors"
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

// add commits changes unless the first one's row exists. Its callers look again, and so learn who won.
func (s tokens) add(ctx context.Context, changes ...catalog.Change) error {
	amendment := &commit.Amendment{Expect: []*commit.Row{{Key: []byte(changes[0].Key), Absent: true}}, Change: commit.RowsOf(changes...)}
	_, err := s.server.tree.Load().commit(ctx, access.From(ctx).Name(), amendment)
	if errors.Is(err, api.Code_CONFLICT) {
		return nil
	}
	return err
}

func (s tokens) CreateToken(ctx context.Context, req *api.CreateTokenRequest) (*api.Credential, error) {
	wanted, err := access.NewToken(req, access.From(ctx).Name(), s.server.clock.forTokens())
	if err != nil {
		return nil, err
	}
	wanted.KeyGeneration = s.server.cfg.Keys.Generation()
	name := wanted.GetName()
	token, err := s.find(ctx, name)
	if token == nil && err == nil {
		if err = s.create(ctx, wanted); err == nil {
			s.server.cfg.Logger.Info("created a token", "name", name, "by", wanted.GetCreator())
			token, err = s.find(ctx, name)
			err = afterCommit(err)
		}
	}
	switch {
	case err != nil:
		return nil, err
	case token.GetId() != wanted.GetId():
		return nil, api.Errorf(api.Code_EXISTS, name, "a token has had this name, and names are not used twice")
	}
	return s.server.cfg.Keys.Credential(token), nil
}

// create commits a new token, which no earlier restore suspends.
func (s tokens) create(ctx context.Context, token *api.Token) error {
	confirmation, err := access.Confirmation(s.Catalog(ctx, s.Current()), token.GetName())
	if err != nil {
		return err
	}
	return s.add(ctx, append([]catalog.Change{catalog.Tokens.Set(token.GetName(), token)}, confirmation...)...)
}

// existing is find for a token that must be there.
func (s tokens) existing(ctx context.Context, name string) (*api.Token, error) {
	token, err := s.find(ctx, name)
	if err == nil && token == nil {
		return nil, api.Errorf(api.Code_NOT_FOUND, "", "no token is named %.64q", name)
	}
	return token, err
}

func (s tokens) RenewToken(ctx context.Context, req *api.RenewTokenRequest) (*api.Token, error) {
	name, by := req.GetName(), access.From(ctx).Name()
	old, err := s.existing(ctx, name)
	if err != nil {
		return nil, err
	}
	token, err := access.Renewed(old, req.GetLifetimeMs(), s.server.clock.forTokens())
	if err != nil || token.GetExpiresMs() == old.GetExpiresMs() {
		return token, err
	}
	amendment := &commit.Amendment{
		Expect: commit.RowsOf(catalog.Tokens.Set(name, old)), Change: commit.RowsOf(catalog.Tokens.Set(name, token)),
	}
	if _, err := s.server.tree.Load().commit(ctx, by, amendment); err != nil {
		return nil, err
	}
	s.server.cfg.Logger.Info("renewed a token", "name", name, "by", by)
	return token, nil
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
	confirmation, err := access.Confirmation(s.Catalog(ctx, s.Current()), name)
	if err != nil || len(confirmation) == 0 {
		return token, err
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
	name, by := req.GetName(), access.From(ctx).Name()
	token, err := s.existing(ctx, name)
	if err != nil {
		return nil, err
	}
	if token.GetRevokedMs() == 0 {
		token.RevokedMs = s.server.clock.forTokens().UnixMilli()
		if err := s.add(ctx, catalog.Revoked.Set(name, &catalog.Hold{}), catalog.Tokens.Set(name, token)); err != nil {
			return nil, err
		}
		s.server.cfg.Logger.Info("revoked a token", "name", name, "by", by)
	}
	// An earlier call may have revoked it, and still be waiting for the bucket.
	if err := s.server.awaitAllStored(ctx, s.server.tree.Load()); err != nil {
		return nil, afterCommit(err)
	}
	// It can take no more leases now. If this is cut short, revoking it again drops the rest.
	if _, err := s.server.dropLeases(ctx, &api.LeaseFilter{Token: name}); err != nil {
		return nil, afterCommit(err)
	}
	return token, nil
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
