package health

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/coppicefs/coppice/api"
)

// examineFailedSaves has a finding for each directory of each machine that holds any, by its latest report to any server.
func (c Cluster) examineFailedSaves() (findings []Finding) {
	latest := map[string]*api.FailedSaves{}
	for _, s := range c.Servers {
		for _, report := range s.Status.GetFailedSaves() {
			if old := latest[report.Source()]; old == nil || report.GetTimeMs() > old.GetTimeMs() {
				latest[report.Source()] = report
			}
		}
	}
	for _, source := range slices.Sorted(maps.Keys(latest)) {
		if report := latest[source]; report.GetCount() > 0 {
			findings = append(findings, failedSavesFinding(report))
		}
	}
	return findings
}

func failedSavesFinding(report *api.FailedSaves) Finding {
	var named []string
	advice := "On that machine, with the mount's token, run 'coppice resave FILE' within five days, or 'coppice resave --drop FILE'."
	if examples := report.GetExamples(); len(examples) > 0 && examples[0].GetFile() == "" {
		advice = fmt.Sprintf("Do not stop that machine or kill its mount before you have made room in %s. ", report.GetDirectory()) + advice
	}
	for _, save := range report.GetExamples() {
		if save.GetFile() == "" {
			named = append(named, save.GetPath()+" only in a mount's memory")
			continue
		}
		named = append(named, fmt.Sprintf("%s in %s", save.GetPath(), path.Join(report.GetDirectory(), save.GetFile())))
	}
	if more := report.GetCount() - uint64(len(named)); more > 0 {
		named = append(named, fmt.Sprintf("%d more in %s", more, report.GetDirectory()))
	}
	machine := report.GetMachine()
	if report.GetWho() != "" {
		machine += " (token " + report.GetWho() + ")"
	}
	return Finding{
		Problem: fmt.Sprintf("%s holds bytes that could not be saved: %s", machine, strings.Join(named, "; ")),
		Advice:  advice,
	}
}
