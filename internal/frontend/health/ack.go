package health

import "github.com/coppicefs/coppice/api"

// Ack returns the tree's rule for when a write is answered, and the version up to which the bucket has every commit.
func (c Cluster) Ack() (rule api.Ack, stored uint64) {
	for _, s := range c.Servers {
		if s.Status.GetStored() > stored || s.Status.GetCommitting() {
			rule, stored = api.AckOf(s.Status.GetReplicated()), max(stored, s.Status.GetStored())
		}
	}
	return rule, stored
}

// lags reports whether a server is more than a few seconds of commits behind.
func (s Server) lags() bool {
	const faster = 10 // So many more commits are made under the rule "replicated".
	if s.Status.GetReplicated() {
		return s.Lag > faster*maxLag
	}
	return s.Lag > maxLag
}
