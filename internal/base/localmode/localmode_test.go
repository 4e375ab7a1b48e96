package localmode

import (
	"encoding/binary"
	"testing"
)

// acl encodes pairs of a tag and rights.
func acl(pairs ...uint16) []byte {
	encoded := binary.LittleEndian.AppendUint32(nil, aclVersion)
	for ; len(pairs) > 0; pairs = pairs[2:] {
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(pairs[0])|uint64(pairs[1])<<16)
	}
	return encoded
}

func TestWithoutACL(t *testing.T) {
	for name, c := range map[string]struct {
		mode uint32
		acl  []byte
		want uint32
	}{
		"none":                  {0o2775, nil, 0o2775},
		"one colleague reads":   {0o640, acl(namedUser, 4, owningGroup, 0), 0o600},
		"another group writes":  {0o2775, acl(owningGroup, 5, namedGroup, 7), 0o2755},
		"one user is shut out":  {0o644, acl(namedUser, 0, owningGroup, 4), 0o600},
		"one group is shut out": {0o644, acl(owningGroup, 4, namedGroup, 0), 0o640},
		"the mask binds":        {0o646, acl(namedUser, 6, owningGroup, 6), 0o644},
		"cut short":             {0o644, acl(owningGroup, 4)[:9], 0o600},
	} {
		if got := WithoutACL(c.mode, c.acl); got != c.want {
			t.Errorf("%s: %o has become %o, want %o", name, c.mode, got, c.want)
		}
	}
}

func TestInOtherGroup(t *testing.T) {
	for mode, want := range map[uint32]uint32{0o640: 0o600, 0o664: 0o644, 0o604: 0o600, 0o1777: 0o1777} {
		if got := InOtherGroup(mode); got != want {
			t.Errorf("%o has become %o, want %o", mode, got, want)
		}
	}
}
