package access

import (
	"cmp"
	"context"
	"crypto/subtle"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/plan"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// Pass is a caller whose token has been verified. All who present that token
// share it. A nil Pass, which is what a server without keys has, may do anything.
type Pass struct {
	rights
	gate    *Gate    // nil for the holder of the servers' key, who cannot be revoked
	account *account // nil if gate is
	mask    [api.ClientSize]byte
	checked atomic.Uint64             // a version that had not revoked it
	renewed atomic.Pointer[api.Token] // If it is set, it is the token with a later end.
}

type passKey struct{}

// From returns the Pass of a call that has come through a Gate.
func From(ctx context.Context) *Pass {
	p, _ := ctx.Value(passKey{}).(*Pass)
	return p
}

// Token returns the caller's token, which must not be changed.
func (p *Pass) Token() *api.Token {
	if p == nil {
		return nil
	}
	return p.token
}

// Name is what the caller's changes are recorded under.
func (p *Pass) Name() string { return p.Token().GetName() }

// Founder returns the first token of the line that the caller's descends from, or "" if it descends from none.
func (p *Pass) Founder() string {
	if ancestors := p.Token().GetAncestors(); len(ancestors) > 0 {
		return ancestors[0]
	}
	return ""
}

// live returns nil unless the token has expired, or is revoked or suspended in the newest
// version here. It reads the catalog once for each version, not for each request.
func (p *Pass) live(ctx context.Context) *api.Error {
	if p.gate == nil {
		return nil
	}
	if err := p.checkExpiry(ctx); err != nil {
		return err
	}
	state := p.gate.tree.Current()
	if state.Number == p.checked.Load() {
		return nil
	}
	if err := checkLineage(p.gate.tree.Catalog(ctx, state), p.token); err != nil {
		return unreadable(err)
	}
	if err := p.checkSuspended(ctx, state); err != nil {
		return unreadable(err)
	}
	p.checked.Store(state.Number)
	return nil
}

// Describe is Token, with the end that any renewal has given it.
func (p *Pass) Describe(ctx context.Context) *api.Token {
	if p == nil || p.gate == nil || p.findRenewal(ctx) != nil {
		return p.Token()
	}
	return p.newest()
}

func (p *Pass) newest() *api.Token { return cmp.Or(p.renewed.Load(), p.token) }

func (p *Pass) findRenewal(ctx context.Context) error {
	tree := p.gate.tree
	token, err := p.gate.keys.Find(tree.Catalog(ctx, tree.Current()), p.Name())
	if token != nil {
		p.renewed.Store(token)
	}
	return err
}

// checkSuspended asks a quorum before it refuses, since another server may just have confirmed the token.
func (p *Pass) checkSuspended(ctx context.Context, state *commitlog.State) error {
	tree := p.gate.tree
	if checkSuspended(tree.Catalog(ctx, state), p.Name()) == nil {
		return nil
	}
	state, err := tree.Latest(ctx)
	if err != nil {
		return err
	}
	return checkSuspended(tree.Catalog(ctx, state), p.Name())
}

// MayRead reports whether the token may read at and beneath a path.
func (p *Pass) MayRead(path string) bool { return p == nil || p.has(read, path) }

// Request says whether one request of a session may begin. A write must then pass Write too.
func (p *Pass) Request(ctx context.Context, req *api.Request) *api.Error {
	if p == nil {
		return nil
	}
	if err := p.live(ctx); err != nil {
		return err
	}
	if cmp.Or(req.GetStat().GetBase(), req.GetRead().GetBase(), req.GetTestLock().GetBase()) != nil {
		return nil // See NeedWhereFound.
	}
	switch r := req.GetRequest().(type) {
	case *api.Request_Write:
		return nil
	case *api.Request_Read:
		return p.need(read, r.Read.GetPath())
	case *api.Request_Poll:
		return nil // The server takes out the places that the token may not look up.
	case *api.Request_AwaitLock:
		return nil // The lease must be the token's own.
	case *api.Request_TestLock:
		return p.need(read, r.TestLock.GetLock().GetPath())
	case *api.Request_Stat:
		for _, path := range r.Stat.GetPaths() {
			if !p.has(read, path) && !p.leadsTo(path) {
				return p.need(read, path)
			}
		}
		return nil
	}
	return p.need(admin, "/")
}

// NeedWhereFound is for a read that has a base. It asks for any of some rights at the path that the server has found.
func (p *Pass) NeedWhereFound(want plan.Rights, path string) *api.Error {
	if p == nil {
		return nil
	}
	return whereFound(p.need(want, path))
}

// Screen reduces what a Stat found on the way to the token's paths to what
// is needed to walk through: not the totals, times or other attributes of others' data.
func (p *Pass) Screen(paths []string, stats *api.Stats) {
	for i, found := range stats.GetFound() {
		if e := found.GetEntry(); p != nil && e != nil && !p.has(read, paths[i]) {
			found.Entry = screened(e)
			found.Body = nil
		}
	}
	for _, found := range stats.GetDirectories() {
		if p != nil && !p.has(read, found.GetPath()) {
			found.Entry = screened(found.GetEntry())
		}
	}
}

// screened keeps the owner and group, since the mode means nothing without them.
func screened(e *api.Entry) *api.Entry {
	owners := maps.Clone(e.GetAttrs())
	maps.DeleteFunc(owners, func(name string, _ []byte) bool { return name != api.UIDAttr && name != api.GIDAttr })
	return &api.Entry{
		Name: e.GetName(), Kind: e.GetKind(), Mode: e.GetMode(), Attached: e.GetAttached(), Changed: e.GetAttached(),
		Id: e.GetId(), Born: e.GetBorn(), Attrs: owners,
	}
}

// Allowance returns the token's rights to change path.
func (p *Pass) Allowance(path string) *api.Allowance {
	return &api.Allowance{Write: p == nil || p.has(write, path), Delete: p == nil || p.has(remove, path)}
}

// Write authorizes a write that has passed commit.Check, and makes it the token's own.
//
// Its client id is masked with a secret of the token, so that no other token
// can name that client: to read its outcomes, or to use up its sequences.
//
// S3 and the mount ask to replace with every file that they write. So without
// the right to delete, that is not refused here but turned into "only if
// absent". The paths of such operations are noted, for Explain.
//
// Only the committer knows the paths of an operation that has a base, so it calls Authorize.
func (p *Pass) Write(w *api.Write, steps []plan.Step) (sent Sent, denial *api.Error) {
	if p == nil {
		return sent, nil
	}
	if p.changesUnread() || (w.GetDescribe() && describesGuard(steps)) {
		sent.named = pathsNamed(steps)
	}
	for i := range steps {
		if s := &steps[i]; s.Traits.Has(plan.Based) {
			denial = p.content(s.Op)
		} else {
			denial = p.authorize(s, &sent.spared)
		}
		if denial != nil {
			return sent, denial
		}
		giveOwner(steps[i].Op, p.token.GetOwner())
	}
	p.Mask(w.Client)
	return sent, nil
}

// giveOwner makes a token's owner, if it has one, the default owner of whatever an operation makes.
func giveOwner(op *api.Op, owner *api.TokenOwner) {
	if owner == nil {
		return
	}
	owned := func(m *api.Metadata) *api.Metadata {
		if m.GetDefaults().GetOfSource() {
			return m
		}
		m = cmp.Or(m, new(api.Metadata))
		m.Defaults = cmp.Or(m.Defaults, new(api.Defaults))
		m.Defaults.Uid = cmp.Or(m.Defaults.Uid, new(owner.GetUid()))
		m.Defaults.Gid = cmp.Or(m.Defaults.Gid, new(owner.GetGid()))
		return m
	}
	switch o := op.GetOp().(type) {
	case *api.Op_Put:
		o.Put.Metadata = owned(o.Put.GetMetadata())
	case *api.Op_Mkdir:
		o.Mkdir.Metadata = owned(o.Mkdir.GetMetadata())
	case *api.Op_Copy:
		if defaults := o.Copy.GetAsPut(); defaults != nil {
			owned(&api.Metadata{Defaults: defaults})
		}
	case *api.Op_Patch:
		if o.Patch.GetCreate() {
			o.Patch.Metadata = owned(o.Patch.GetMetadata())
		}
	}
}

// Mask changes a client id of this token's into the one that the log has.
func (p *Pass) Mask(client []byte) {
	if p != nil {
		subtle.XORBytes(client, client, p.mask[:])
	}
}

// Entry returns as much of the entry at a path as a writer there may see.
func (p *Pass) Entry(path string, e *api.Entry) *api.Entry {
	if p.MayRead(path) {
		return e
	}
	return screened(e)
}

// Explain gives the true reason for the refusal of a token's write that spared these paths.
func Explain(who string, spared []string, e *api.Error) *api.Error {
	if e.GetCode() != api.Code_EXISTS || !slices.Contains(spared, e.GetPath()) {
		return e
	}
	denial := api.Errorf(api.Code_DENIED, e.GetPath(), "it exists, and token %s has no right to delete it", who)
	denial.Op = e.GetOp()
	return denial
}

// ForCommitter returns the token if the committer will need it, and otherwise nil.
func (p *Pass) ForCommitter(w *plan.Plan) *api.Token {
	namesChunks := func(s plan.Step) bool { return s.Op.GetPatch().NamesChunks() }
	if w.Traits.Has(plan.LateRights) || (slices.ContainsFunc(w.Steps, namesChunks) && MayUseAnyLease(p.Token())) {
		return p.Token()
	}
	return nil
}

// MayUseAnyLease reports whether a token's patches may name chunks that another token has uploaded.
// That is how an admin finishes the save of a token that has expired.
func MayUseAnyLease(token *api.Token) bool { return rights{token}.has(admin, "/") }
