package health

import (
	"fmt"
	"time"
)

// upkeepTasks are the collector's routine tasks, in the order in which they are reported.
var upkeepTasks = []struct{ label, words string }{
	{"collection", "collection"},
	{"expiry", "the expiry of the trash"},
	{"names", "the writing out of named versions"},
	{"rules", "the expiry of old files"},
	{"audit", "the audit of the reference counts"},
}

// examineUpkeep returns a finding for each task. Every server knows if one is late, but only the one that tried knows why it failed.
func (c Cluster) examineUpkeep() []Finding {
	var findings []Finding
	for _, task := range upkeepTasks {
		finding, late := fine, time.Duration(0)
		for _, s := range c.Servers {
			for _, u := range s.Status.GetUpkeep() {
				if u.GetTask() != task.label {
					continue
				}
				late = max(late, time.Duration(u.GetLateMs())*time.Millisecond)
				if u.GetFailure() != "" {
					finding = Finding{
						Problem: fmt.Sprintf("%s keeps failing on %s: %s", task.words, s.Address, u.GetFailure()),
						Advice:  "The bucket grows meanwhile. Check the store, and run 'coppice fsck'.",
					}
				}
			}
		}
		if finding == fine && late > 0 {
			finding = Finding{
				Problem: fmt.Sprintf("%s is %v behind", task.words, late.Round(time.Second)),
				Advice:  `It is slow, blocked, or turned off on the server whose turn it is. See "Routine work" in docs/operate/routine.md.`,
			}
		}
		findings = append(findings, finding)
	}
	return findings
}
