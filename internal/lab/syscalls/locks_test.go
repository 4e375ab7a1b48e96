package syscalls

import "testing"

func TestTheCheckOfTurnsUnderALock(t *testing.T) {
	for _, c := range []struct {
		what         string
		reported     []int
		counter, log string
		sound        bool
	}{
		{"all succeed", []int{2, 1, 3}, "3\n", "1\n2\n3\n", true},
		{"one fails between its two writes", []int{1, 3}, "3\n", "1\n3\n", true},
		{"two hold the lock at once", []int{1, 1, 2}, "2\n", "1\n1\n2\n", false},
		{"they do, and one append is lost", []int{1, 1, 2}, "2\n", "1\n2\n", false},
		{"a failed turn's append lands late", []int{2, 3}, "3\n", "2\n1\n3\n", false},
		{"a failed turn's counter lands late", []int{1, 2}, "1\n", "1\n2\n", false},
	} {
		if err := checkTurns(3, c.reported, c.counter, c.log); (err == nil) != c.sound {
			t.Errorf("%s: %v", c.what, err)
		}
	}
}
