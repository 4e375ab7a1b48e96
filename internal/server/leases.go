package server

import (
	"context"
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/claims"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/commit"
)

const (
	// These bound one commit's work. Ending a claim lease also removes some of its claims.
	leasesPerDrop, claimLeasesPerDrop = 4096, 64
	// pathsPerLease is how many of a claim lease's files a listing names.
	pathsPerLease = 16
)

// leaseService implements api.LeasesServer. The gate has checked the caller's rights.
type leaseService struct {
	api.UnimplementedLeasesServer
	server *Server
}

func matches(f *api.LeaseFilter, id, who string) bool {
	return (f.GetId() == "" || f.GetId() == id) && (f.GetToken() == "" || f.GetToken() == who)
}

func (s leaseService) ListLeases(f *api.LeaseFilter, stream api.Leases_ListLeasesServer) error {
	b, err := s.server.latestCatalog(stream.Context())
	if err != nil {
		return err
	}
	downtime, err := b.Downtime()
	if err != nil {
		return err
	}
	for row, err := range catalog.Leases.Scan(b, "") {
		if err != nil {
			return err
		}
		if !matches(f, row.Key, row.Value.GetWho()) {
			continue
		}
		lease := &api.HeldLease{
			Id: row.Key, Kind: api.HeldLease_UPLOAD, Token: row.Value.GetWho(),
			ExpiresMs: downtime.EndMs(row.Value), Pinned: row.Value.GetPinned(),
		}
		if lease.GetPinned() != 0 {
			lease.Kind = api.HeldLease_PIN
		}
		if err := stream.Send(lease); err != nil {
			return err
		}
	}
	for row, err := range catalog.ClaimLeases.Scan(b, "") {
		if err != nil {
			return err
		}
		if row.Value.GetEnded() || !matches(f, row.Key, row.Value.GetWho()) {
			continue
		}
		paths, err := claims.Paths(b, row.Key, pathsPerLease)
		if err != nil {
			return err
		}
		err = stream.Send(&api.HeldLease{
			Id: row.Key, Kind: api.HeldLease_LOCKS, Token: row.Value.GetWho(), Machine: row.Value.GetMachine(), Claims: row.Value.GetClaims(), Paths: paths,
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s leaseService) DropLeases(ctx context.Context, f *api.LeaseFilter) (*api.DroppedLeases, error) {
	if f.GetId() == "" && f.GetToken() == "" {
		return nil, api.Errorf(api.Code_INVALID, "", "say which lease to drop, or whose")
	}
	t, err := s.server.ready()
	if err != nil {
		return nil, err
	}
	version, err := t.versionOfCall(ctx)
	if err != nil {
		return nil, err
	}
	count, err := s.server.dropLeases(ctx, doomed{f, version})
	if err != nil {
		return nil, afterCommit(err)
	}
	return &api.DroppedLeases{Count: count}, nil
}

// doomed selects the leases that match a filter, and had been taken by a version.
type doomed struct {
	*api.LeaseFilter
	takenBy uint64
}

func (d doomed) has(id, who string) bool {
	lease, _ := block.ParseWriteLease(id)
	return lease.Number <= d.takenBy && matches(d.LeaseFilter, id, who)
}

// dropLeases ends the leases that match, as if they had expired. Their holders learn of it when they next use them.
func (s *Server) dropLeases(ctx context.Context, f doomed) (uint64, error) {
	b, err := s.latestCatalog(ctx)
	if err != nil {
		return 0, err
	}
	t := s.tree.Load()
	held, err := t.dropWriteLeases(ctx, b, f)
	if err != nil {
		return 0, err
	}
	claimed, err := t.dropClaimLeases(ctx, b, f)
	if err != nil {
		return 0, err
	}
	count := held + claimed
	if count > 0 {
		s.cfg.Logger.Info("dropped leases", "count", count, "token", f.GetToken(), "id", f.GetId(), "by", access.From(ctx).Name())
	}
	return count, nil
}

// dropWriteLeases drops pins too. It needs no condition, because the key of a lease is never used again.
func (t *core) dropWriteLeases(ctx context.Context, b catalog.Catalog, f doomed) (count uint64, err error) {
	var changes []catalog.Change
	flush := func() error {
		if len(changes) == 0 {
			return nil
		}
		_, err := t.commit(ctx, "", &commit.Amendment{Change: commit.RowsOf(changes...)})
		changes = nil
		return err
	}
	for row, err := range catalog.Leases.Scan(b, "") {
		if err != nil {
			return 0, err
		}
		if !f.has(row.Key, row.Value.GetWho()) {
			continue
		}
		changes = append(changes, catalog.EndLease(row)...)
		count++
		if count%leasesPerDrop != 0 {
			continue
		}
		if err := flush(); err != nil {
			return 0, err
		}
	}
	return count, flush()
}

// dropClaimLeases fences the holders, and removes their claims. It returns how many had not ended already.
// One end of a lease removes only some claims, so it goes on until the leases' rows are gone.
func (t *core) dropClaimLeases(ctx context.Context, b catalog.Catalog, f doomed) (count uint64, err error) {
	var keys []string
	for row, err := range catalog.ClaimLeases.Scan(b, "") {
		if err != nil {
			return 0, err
		}
		if !f.has(row.Key, row.Value.GetWho()) {
			continue
		}
		keys = append(keys, row.Key)
		if !row.Value.GetEnded() {
			count++
		}
	}
	for len(keys) > 0 {
		keys, err = t.endClaimLeases(ctx, keys)
		if err != nil {
			return 0, err
		}
	}
	return count, nil
}

// endClaimLeases ends each lease once, and returns those that still have claims.
func (t *core) endClaimLeases(ctx context.Context, keys []string) (left []string, err error) {
	var version uint64
	for batch := range slices.Chunk(keys, claimLeasesPerDrop) {
		var ops []*api.Op
		for _, key := range batch {
			id, _ := block.ParseWriteLease(key)
			end := &api.EndClaimLease{Lease: &api.Lease{Version: id.Number, Nonce: id.Nonce}}
			ops = append(ops, &api.Op{Op: &api.Op_EndClaimLease{EndClaimLease: end}})
		}
		version, err = t.commit(ctx, "", nil, ops...)
		if err != nil {
			return nil, err
		}
	}
	state, err := t.replica.AtLeast(ctx, version)
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		row, err := catalog.ClaimLeases.Get(t.log.Catalog(ctx, state), key)
		if err != nil {
			return nil, err
		}
		if row.Value != nil {
			left = append(left, key)
		}
	}
	return left, nil
}
