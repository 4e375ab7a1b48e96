package cli_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestChownPassesMoreLongPathsThanOneWriteHolds(t *testing.T) {
	t.Parallel()
	run := runner(t, servertest.Start(t, 1).Addresses[0])
	deep := "/deep" + strings.Repeat("/"+strings.Repeat("x", 250), 240)
	mkdir := []string{"mkdir", "-p", deep}
	for i := range 50 {
		mkdir = append(mkdir, fmt.Sprint("/many/", i))
	}
	run(0, "", mkdir...)
	run(0, "", "mv", "/many", deep+"/many")
	run(0, "", "chown", "-R", "4242", "/deep")
	run(0, "4242", "stat", deep+"/many/9")
}
