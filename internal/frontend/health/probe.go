package health

import "fmt"

// Versioned is the finding about a bucket that keeps versions.
var Versioned = Finding{
	Problem: "the bucket keeps versions, so what is collected still takes room",
	Advice:  "Suspend its versioning, and give it a lifecycle rule that expires noncurrent versions and delete markers.",
}

// examineProbes reports what the servers have found by trying each kind of request.
func (c Cluster) examineProbes() []Finding {
	findings := []Finding{c.examineUnsignedHeaders()}
	for _, s := range c.Servers {
		if refuses := s.Status.GetStore().GetRefuses(); refuses != "" && !s.Status.GetStore().GetDenied() {
			findings = append(findings, Finding{
				Grave: true, Problem: fmt.Sprintf("for %s, the store refuses %s", s.Address, refuses),
				Advice: "Check the bucket's policy, and whatever stands before the store. The server tries again each minute.",
			})
			break
		}
	}
	if c.any(func(s Server) bool { return s.Status.GetStore().GetVersioned() }) {
		findings = append(findings, Versioned)
	}
	if c.any(func(s Server) bool { return s.Status.GetStore().GetTakesWrongBodies() }) {
		findings = append(findings, Finding{
			Problem: "the store checks no checksum of an upload, so it would keep a chunk that was damaged on the way",
			Advice:  "Readers would notice, but too late. Reach the store by HTTPS, and run 'coppice fsck --data' often.",
		})
	}
	return findings
}

func (c Cluster) examineUnsignedHeaders() Finding {
	if !c.any(func(s Server) bool { return s.Status.GetStore().GetTakesUnsignedHeaders() }) {
		return fine
	}
	return Finding{
		Problem: "the store accepts headers that an upload's URL did not sign, so a worker can make its own chunks public",
		Advice: "No other data is exposed. Upgrade the store, or forbid public ACLs on the bucket. Unless the servers' logs say " +
			"OverwritesForbidden:true, a worker can also spoil a chunk within an hour of its upload. See docs/operate/access.md.",
	}
}
