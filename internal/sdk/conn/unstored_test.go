package conn

import (
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/byteset"
)

func TestARecoveryAmongForgottenWritesCountsAgainstThem(t *testing.T) {
	const first, step = 10, 2 * api.LeastGap
	var u unstored
	for i := range uint64(maxUnstored + 1) {
		u.add([]*api.Op{{Op: &api.Op_Put{Put: new(api.Put)}}}, &api.Outcome{Version: first + i*step, Unstored: 1})
	}
	for _, test := range []struct {
		since  int
		undone uint64
		want   api.Code
	}{{0, first, api.Code_EXPIRED}, {0, first - 1, api.Code_OK}, {1, first, api.Code_OK}} {
		err := u.check(u.versions[test.since:], byteset.Between(test.undone, test.undone+1))
		if api.CodeOf(err) != test.want {
			t.Errorf("%+v: %v", test, err)
		}
	}
}
