package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

func TestModesArePrintedWithTheirSpecialBits(t *testing.T) {
	for want, entry := range map[string]*client.Entry{
		"drwxrws---": {Kind: api.Kind_DIRECTORY, Mode: 0o2770},
		"drwxrwxrwt": {Kind: api.Kind_DIRECTORY, Mode: 0o1777},
		"-rwsr-S--T": {Kind: api.Kind_FILE, Mode: 0o7740},
		"-rw-r--r--": {Kind: api.Kind_FILE, Mode: 0o644},
		"Lrwxrwxrwx": {Kind: api.Kind_SYMLINK, Mode: 0o777},
	} {
		var out strings.Builder
		cmd := new(cobra.Command)
		cmd.SetOut(&out)
		p := newPrinter(cmd)
		p.printRow("/a", client.Info{Entry: entry}, true)
		p.printDetails("/a", client.Info{Entry: entry})
		if err := p.flush(); err != nil || strings.Count(out.String(), want) != 2 {
			t.Errorf("mode %o, want %s twice: %v\n%s", entry.Mode, want, err, &out)
		}
	}
}
