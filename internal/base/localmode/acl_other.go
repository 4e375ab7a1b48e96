//go:build !linux

package localmode

// ReadACL returns nil, since only the ACLs of Linux are understood.
func ReadACL(string) ([]byte, error) { return nil, nil }

// HasACL reports false, for the same reason.
func HasACL(string) bool { return false }
