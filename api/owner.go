package api

// An entry's owner and group are these attributes, in decimal.
const (
	UIDAttr = "posix.uid"
	GIDAttr = "posix.gid"
)

// A FIFO, socket or device is an empty file with these attributes, in decimal.
const (
	TypeAttr = "posix.type"
	RdevAttr = "posix.rdev"
)

// An extended attribute is the entry's attribute of the same name after XattrPrefix. Its value
// follows XattrLead, because an entry's attribute cannot be empty and an extended one can.
const (
	XattrPrefix = "posix.xattr."
	XattrLead   = "="
)

// UnfinishedXattr is an extended attribute that a mount gives an unfinished file, and never lists.
const UnfinishedXattr = "system.coppice.unfinished"
