package api

import "strconv"

// These are the bits of Opened.Opener.needs. The first two are those of a mode.
const (
	NeedWrite = 2
	NeedRead  = 4
	NeedToOwn = 8
)

// Follows reports whether the openers may go on to e, an entry with the id of their file. With no openers they may.
func (o *Opened) Follows(e *Entry) bool {
	if len(o.GetOpeners()) == 0 || e.GetBorn() == o.GetBorn() {
		return true
	}
	owner := &Opened_User{
		Uid: e.NumberAttr(UIDAttr, o.GetMounter().GetUid()),
		Gid: e.NumberAttr(GIDAttr, o.GetMounter().GetGid()),
	}
	sameOwner := owner.Uid == o.GetOwner().GetUid() && owner.Gid == o.GetOwner().GetGid()
	if sameOwner && o.GetMode()&^e.GetMode()&0o777 == 0 {
		return true
	}
	for _, opener := range o.GetOpeners() {
		stays := sameOwner && opener.staysAdmitted(o.GetMode(), e.GetMode(), owner)
		if !stays && !opener.Admitted(e.GetMode(), owner) {
			return false
		}
	}
	return true
}

// staysAdmitted is for an opener who may or may not be in the group of its file. It reports whether a new mode gives
// what it needs to every class that could have let it in.
func (o *Opened_Opener) staysAdmitted(before, after uint32, owner *Opened_User) bool {
	if o.GetUser().GetUid() == owner.GetUid() || o.GetUser().GetGid() == owner.GetGid() {
		return false
	}
	const group, others = 3, 0
	gives := func(mode uint32, class int) bool { return o.GetNeeds()&^(mode>>class&7) == 0 }
	asMember, asOther := gives(before, group), gives(before, others)
	return (asMember || asOther) && (!asMember || gives(after, group)) && (!asOther || gives(after, others))
}

// Admitted reports whether a file gives o what it needs, whichever other groups its user belongs to.
func (o *Opened_Opener) Admitted(mode uint32, owner *Opened_User) bool {
	granted := mode & (mode >> 3) & 7
	switch user := o.GetUser(); {
	case user.GetUid() == 0 && o.GetNeeds()&NeedToOwn == 0:
		return true
	case user.GetUid() == owner.GetUid():
		granted = mode>>6&7 | NeedToOwn
	case user.GetGid() == owner.GetGid():
		granted = mode >> 3 & 7
	}
	return o.GetNeeds()&^granted == 0
}

// NumberAttr returns a decimal attribute, or otherwise if there is none.
func (e *Entry) NumberAttr(name string, otherwise uint32) uint32 {
	text, ok := e.GetAttrs()[name]
	if !ok {
		return otherwise
	}
	n, err := strconv.ParseUint(string(text), 10, 32)
	if err != nil {
		return otherwise
	}
	return uint32(n)
}
