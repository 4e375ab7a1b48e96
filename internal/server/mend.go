package server

import (
	"cmp"
	"context"

	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/maintenance/gc"
	"github.com/coppicefs/coppice/internal/maintenance/mend"
)

func (s *Server) newMender(t *core) *mend.Mender {
	return mend.New(mend.Config{
		Log: t.log, Latest: t.replica.Latest, OnDuty: s.collects, Logger: s.cfg.Logger,
		Rate:     cmp.Or(s.cfg.Collect.Rate, gc.DefaultRate),
		MayWrite: func() bool { return s.mayWrite() && !s.full.Load() },
		Set: func(ctx context.Context, row catalog.Change) error {
			_, err := t.commit(ctx, "(repair)", &commit.Amendment{Change: commit.RowsOf(row)})
			return err
		},
	})
}
