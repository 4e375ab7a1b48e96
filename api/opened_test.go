package api

import "testing"

// The opener is neither the owner nor known to be in the group, so only the mode tells which class let it in.
func TestAnOpenerFollowsIfEveryClassThatCouldLetItInStillDoes(t *testing.T) {
	for _, c := range []struct {
		before, after uint32
		follows       bool
	}{{0o664, 0o660, true}, {0o664, 0o644, false}, {0o666, 0o664, false}, {0o646, 0o664, false}, {0o644, 0o640, false}} {
		owner := &Opened_User{Uid: 1, Gid: 1}
		opener := &Opened_Opener{User: &Opened_User{Uid: 2, Gid: 2}, Needs: NeedRead | NeedWrite}
		o := &Opened{Born: 1, Mode: c.before, Owner: owner, Mounter: owner, Openers: []*Opened_Opener{opener}}
		if o.Follows(&Entry{Born: 2, Mode: c.after}) != c.follows {
			t.Errorf("from %o to %o, it should follow: %v", c.before, c.after, c.follows)
		}
	}
}
