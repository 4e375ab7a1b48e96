package api

// IDSize is the number of bytes in an entry's id.
const IDSize = 16

// RootRef returns the Ref of "/", whose id is the same in every version of every tree.
func RootRef() *Ref {
	id := make([]byte, IDSize)
	id[0] = 1
	return &Ref{Id: id, Path: "/", Version: 1}
}

// Check refuses a Ref that no answer could have given. It accepts nil, which stands for the root.
func (r *Ref) Check() error {
	if r == nil {
		return nil
	}
	if err := CheckPath(r.GetPath()); err != nil {
		return err
	}
	if len(r.GetId()) != IDSize || r.GetVersion() == 0 {
		return Errorf(Code_INVALID, r.GetPath(), "a ref needs an id of %d bytes, and a version", IDSize)
	}
	return nil
}

// Beneath returns the full form of a path that starts from the entry at base. Both must be valid.
func Beneath(base, path string) string {
	if path == "/" {
		return base
	}
	return Join(base, path[1:])
}

// NewOrigin returns nil if it is told nothing.
func NewOrigin(user, machine string) *Origin {
	if user == "" && machine == "" {
		return nil
	}
	return &Origin{User: user, Machine: machine}
}
