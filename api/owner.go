package api

// An entry's owner and group are these attributes, in decimal.
const (
	UIDAttr = "posix.uid"
	GIDAttr = "posix.gid"
)
