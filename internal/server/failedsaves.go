package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/access"
)

const (
	// These two keep a status within the size of a gRPC message.
	maxReports     = 512
	maxReportBytes = 6 << 10
	// reportLifetime is how long a report outlasts a machine that has gone silent.
	reportLifetime = 7 * 24 * time.Hour
)

// failedSaves has the latest report from each directory of each machine. The machines hold the truth, and repeat it,
// so nothing is committed: a save may have failed for the very reason that nothing can be.
type failedSaves struct {
	mu      sync.Mutex
	reports []heardReport // The one that was heard last comes last.
}

type heardReport struct {
	*api.FailedSaves
	at time.Time
}

// ReportFailedSaves implements api.AdminServer.
func (s *Server) ReportFailedSaves(ctx context.Context, report *api.FailedSaves) (*api.ReportFailedSavesResponse, error) {
	report.Who = access.From(ctx).Name()
	if proto.Size(report) > maxReportBytes || len(report.GetExamples()) > api.MaxFailedSaveExamples {
		return nil, api.Errorf(api.Code_INVALID, "", "a report has at most %d bytes and %d examples", maxReportBytes, api.MaxFailedSaveExamples)
	}
	s.failedSaves.add(report, time.Now())
	return new(api.ReportFailedSavesResponse), nil
}

// add keeps an empty report too, since it overrules an older one that another server has.
func (f *failedSaves) add(report *api.FailedSaves, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.reports = slices.DeleteFunc(f.reports, func(old heardReport) bool { return old.Source() == report.Source() })
	f.reports = append(f.reports, heardReport{report, now})
	if len(f.reports) <= maxReports {
		return
	}
	// The token with the most reports loses its oldest, so that it cannot push out those of others.
	counts := map[string]int{}
	most := report.GetWho()
	for _, r := range f.reports {
		counts[r.GetWho()]++
		if counts[r.GetWho()] > counts[most] {
			most = r.GetWho()
		}
	}
	oldest := slices.IndexFunc(f.reports, func(r heardReport) bool { return r.GetWho() == most })
	f.reports = slices.Delete(f.reports, oldest, oldest+1)
}

func (f *failedSaves) list(now time.Time) (reports []*api.FailedSaves) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, r := range f.reports {
		if now.Sub(r.at) < reportLifetime {
			reports = append(reports, r.FailedSaves)
		}
	}
	return reports
}
