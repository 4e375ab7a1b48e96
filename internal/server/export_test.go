package server

import "testing"

// SearchOnly shrinks the searches for homes, for a test that runs by itself.
func SearchOnly(t *testing.T, items int) {
	usual := maxItemsSearched
	maxItemsSearched = items
	t.Cleanup(func() { maxItemsSearched = usual })
}
