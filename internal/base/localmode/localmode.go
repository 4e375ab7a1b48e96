// Package localmode has the rule that the committer and every front end share: where something that kept people out of
// an entry cannot be carried over, its mode is narrowed, so that nobody gains a right. That may be its ACL (WithoutACL),
// its group (InGroup), or the directories above it (Shield).
//
// The tree stores no ACLs. The group's bits of a local file that has one are the ACL's mask, which is the most that
// any named user or group may do. Stored as they are, they would give all of that to the file's group.
package localmode

import "encoding/binary"

// ACLXattr is the extended attribute in which Linux shows a file's ACL.
const ACLXattr = "system.posix_acl_access"

// DefaultACLXattr has the ACL that a directory passes on to new entries.
const DefaultACLXattr = "system.posix_acl_default"

// The value of ACLXattr is a version and then the entries, as in Linux's include/uapi/linux/posix_acl_xattr.h.
const (
	aclVersion = 2
	headerSize = 4
	entrySize  = 8

	namedUser   = 0x02
	owningGroup = 0x04
	namedGroup  = 0x08
)

// WithoutACL returns a mode that by itself allows nobody more than a file's mode and its ACLXattr do together.
// An empty ACL changes nothing. One that is not understood leaves only the owner's rights.
func WithoutACL(mode uint32, acl []byte) uint32 {
	if len(acl) == 0 {
		return mode
	}
	if len(acl)%entrySize != headerSize || binary.LittleEndian.Uint32(acl) != aclVersion {
		return mode &^ 0o077
	}
	mask := mode >> 3 & 7
	group, others := mask, mode&7
	for entry := acl[headerSize:]; len(entry) > 0; entry = entry[entrySize:] {
		rights := uint32(binary.LittleEndian.Uint16(entry[2:])) & mask
		switch binary.LittleEndian.Uint16(entry) {
		case owningGroup:
			group &= rights
		case namedGroup: // Its members will count as others, unless they have the owning group's rights anyway.
			others &= rights
		case namedUser: // Nothing says whether the user is in the owning group.
			group &= rights
			others &= rights
		}
	}
	return mode&^0o077 | group<<3 | others
}

// InOtherGroup returns the mode for a file that cannot keep its group. Members of the new group were others,
// and members of the old one become others, so both get only the rights that both had.
func InOtherGroup(mode uint32) uint32 {
	both := mode >> 3 & mode & 7
	return mode&^0o077 | both<<3 | both
}

// InGroup returns what a mode that was set for one group may be in another. A group's bits travel only with that group.
func InGroup(mode, from, to uint32) uint32 {
	if from == to {
		return mode
	}
	return InOtherGroup(mode)
}

// GroupMatters reports whether a mode treats the group and others differently.
func GroupMatters(mode uint32) bool { return mode != InOtherGroup(mode) }

// Restricts reports whether a mode makes the group decide who may read or enter. This is the rule for every route: the copy
// of such an entry keeps its group, even in a setgid directory, or else gets the mode of InOtherGroup.
func Restricts(mode uint32) bool { return (mode>>3^mode)&0o5 != 0 }
