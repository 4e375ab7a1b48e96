package localmode

// A Shield says who can reach an entry besides the owner: anybody, which is the zero value, one group, or nobody.
// The bits of a mode cannot say that, since a directory's group may be others to its files.
type Shield struct {
	Shuts uint32 // An entry of the group must lack these rights.
	GID   uint32
}

// OwnerOnly lets nobody past.
var OwnerOnly = Shield{Shuts: 0o077}

// ShieldOf returns who can enter a directory. To keep out only a group counts as to keep out all.
func ShieldOf(mode, gid uint32) Shield {
	switch mode & 0o011 {
	case 0o011:
		return Shield{}
	case 0o010:
		return Shield{Shuts: 0o007, GID: gid}
	}
	return OwnerOnly
}

// And returns who gets past both shields.
func (s Shield) And(other Shield) Shield {
	switch {
	case s.Shuts == 0:
		return other
	case other.Shuts == 0, other == s:
		return s
	}
	return OwnerOnly
}

// ShutIn returns the rights that an entry of a group must lack, once it is no longer behind the shield.
func (s Shield) ShutIn(gid uint32) uint32 {
	if s.Shuts != 0 && gid != s.GID {
		return OwnerOnly.Shuts
	}
	return s.Shuts
}
