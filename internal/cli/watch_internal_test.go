package cli

import (
	"errors"
	"io"
	"iter"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
)

// The SDK ends a feed once no server has answered for its timeout.
func TestAWatchOutlastsAnOutageOnceItHasBegun(t *testing.T) {
	type feed struct {
		page *api.Events
		end  api.Code
	}
	watch := func(feeds ...feed) (asked []uint64, printed string, err error) {
		var out strings.Builder
		cmd := new(cobra.Command)
		cmd.SetOut(&out)
		cmd.SetErr(io.Discard)
		in := &invocation{printer: newPrinter(cmd), cmd: cmd, ctx: t.Context()}
		err = in.watch(0, func(after uint64) iter.Seq2[*api.Events, error] {
			f := feeds[len(asked)]
			asked = append(asked, after)
			return func(yield func(*api.Events, error) bool) {
				if f.page == nil || yield(f.page, nil) {
					yield(nil, api.Errorf(f.end, "", ""))
				}
			}
		})
		return asked, out.String(), err
	}

	asked, printed, err := watch(
		feed{&api.Events{Through: 5}, api.Code_UNAVAILABLE},
		feed{nil, api.Code_UNAVAILABLE},
		feed{&api.Events{Through: 6, Events: []*api.Event{{Version: 6, Path: "/later"}}}, api.Code_DENIED},
	)
	if !slices.Equal(asked, []uint64{0, 5, 5}) || strings.Count(printed, "/later") != 1 || !errors.Is(err, api.Code_DENIED) {
		t.Errorf("it asked for what follows %v, printed %q, and ended with %v", asked, printed, err)
	}
	if _, _, err := watch(feed{nil, api.Code_UNAVAILABLE}); !errors.Is(err, api.Code_UNAVAILABLE) {
		t.Errorf("one that never began ended with %v", err)
	}
}
