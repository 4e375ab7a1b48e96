package access

import (
	"slices"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/plan"
)

// Sent is what Pass.Outcome needs to know of a write.
type Sent struct {
	spared []string // See Pass.Write.
	named  []string // These are its paths as the sender knows them. It is nil if the outcome needs no screening.
}

// changesUnread reports whether the token may change some place that it may not read.
func (r rights) changesUnread() bool {
	return slices.ContainsFunc(r.token.GetGrants(), func(g *api.Grant) bool {
		return rightsOf(g)&read == 0 && !r.has(read, g.GetPath())
	})
}

// describesGuard reports whether the last path of a write is a guard's, for which the right to pass is enough.
func describesGuard(steps []plan.Step) bool {
	for i := len(steps) - 1; i >= 0; i-- {
		if s := &steps[i]; s.At.Path != "" || s.To.Path != "" {
			return s.Op.GetGuard() != nil
		}
	}
	return false
}

func pathsNamed(steps []plan.Step) []string {
	paths := []string{"/"}
	for i := range steps {
		for place := range steps[i].Places() {
			if place.Base != nil {
				paths = append(paths, api.Beneath(place.Base.GetPath(), place.Path))
			} else {
				paths = append(paths, place.Path)
			}
		}
	}
	return paths
}

// Outcome returns the outcome of a write, as its sender may see it.
func (p *Pass) Outcome(sent Sent, outcome *api.Outcome) *api.Outcome {
	if refusal := outcome.GetError(); refusal.GetCode() == api.Code_EXISTS {
		outcome = &api.Outcome{
			Version: outcome.GetVersion(), Unstored: outcome.GetUnstored(), Error: Explain(p.Name(), sent.spared, refusal),
			Returned: outcome.GetReturned(),
		}
	}
	if sent.named == nil {
		return outcome
	}
	// A Ref leads to an entry wherever that has been moved. Its name there is for those who may read it.
	isNews := func(path string) bool {
		leadsToNamed := slices.ContainsFunc(sent.named, func(named string) bool { return api.Within(named, path) })
		return strings.HasPrefix(path, "/") && !leadsToNamed && !p.has(read, path)
	}
	outcome = outcome.Unpacked()
	if outcome.GetEntry() != nil && !p.has(read, outcome.GetPath()) {
		outcome.Entry = screened(outcome.GetEntry())
		if isNews(outcome.GetPath()) {
			outcome.Entry.Name = ""
		}
	}
	if isNews(outcome.GetPath()) {
		outcome.Path = ""
	}
	if refusal := outcome.GetError(); namesOpenFiles(refusal) && !p.has(read, refusal.GetPath()) {
		refusal.Detail = "a file there is being written"
	}
	if isNews(outcome.GetError().GetPath()) {
		outcome.Error.Path = ""
	}
	return outcome
}

// namesOpenFiles reports whether a refusal is that of claims.CheckNotOpen, whose detail lists paths.
func namesOpenFiles(refusal *api.Error) bool {
	return refusal.GetCode() == api.Code_BUSY && strings.HasPrefix(refusal.GetDetail(), "/")
}
