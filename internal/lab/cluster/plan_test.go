package cluster

import "testing"

// Nothing listens on them, as when their servers are down. Left to chance, some twenty of these would be the same.
func TestTwoClustersNeverChooseTheSamePort(t *testing.T) {
	taken := map[string]bool{}
	for range 30 {
		var p ports
		defer p.release()
		for range 30 {
			address, err := p.take()
			if err != nil || taken[address] {
				t.Fatalf("%s was chosen twice, or %v", address, err)
			}
			taken[address] = true
		}
	}
}
