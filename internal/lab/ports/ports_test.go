package ports_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/coppicefs/coppice/internal/lab/ports"
)

// Nothing listens on them, as when their servers are down. Left to chance, some twenty of these would be the same.
func TestTwoClustersNeverChooseTheSamePort(t *testing.T) {
	taken := map[string]bool{}
	for range 30 {
		var s ports.Set
		defer s.Release()
		for range 30 {
			address, err := s.Any()
			if err != nil || taken[address] {
				t.Fatalf("%s was chosen twice, or %v", address, err)
			}
			taken[address] = true
		}
	}
}

func TestAPortWithAListenerIsNotReserved(t *testing.T) {
	var s ports.Set
	address, err := s.Any()
	if err != nil {
		t.Fatal(err)
	}
	l, err := ports.Listen(address)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	s.Release()
	if err := s.Reserve(address); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("got %v", err)
	}
}
