package torture

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
)

// config is what the command was told.
type config struct {
	Seed     uint64
	Duration time.Duration
	Timeout  time.Duration
	Servers  int
	Fanout   int
	History  time.Duration // If it is 0, the seed decides.
	Tracks   int
	Rate     int
	Faults   []string
	Store    string
	Ack      api.Ack
	Mounts   bool
	Dir      string
	Keep     bool

	progress io.Writer
}

const noFaults = "none"

func kindNames() (names []string) {
	for _, k := range kinds {
		names = append(names, k.name)
	}
	return names
}

func (c config) validate() error {
	for _, name := range c.Faults {
		if name != noFaults && !slices.Contains(kindNames(), name) {
			return api.Errorf(api.Code_INVALID, "", "no fault is called %q", name)
		}
	}
	if !slices.Contains([]int{0, 3, 5}, c.Servers) || c.Duration <= 0 || min(c.Tracks, c.Rate) < 0 || c.Tracks+c.Rate == 0 {
		return api.Errorf(api.Code_INVALID, "", "a run needs 3 or 5 servers, some time and some load")
	}
	if c.Fanout < 0 || c.Fanout == 1 {
		return api.Errorf(api.Code_INVALID, "", "a node needs room for 2 entries")
	}
	if _, err := fakestore.Named(c.Store); err != nil {
		return api.Errorf(api.Code_INVALID, "", "%v", err)
	}
	return nil
}

// command returns the command that repeats the run.
func (c config) command() string {
	text := fmt.Sprintf("coppice torture --seed %d --duration %v --servers %d --tracks %d --rate %d", c.Seed, c.Duration, c.setup().Servers, c.Tracks, c.Rate)
	text += fmt.Sprintf(" --store %s --mounts=%v --timeout %v", c.Store, c.Mounts, c.Timeout)
	if c.History > 0 {
		text += fmt.Sprint(" --history ", c.History)
	}
	if c.Ack != "" {
		text += " --ack " + string(c.Ack)
	}
	if c.Fanout > 0 {
		text += fmt.Sprint(" --fanout ", c.Fanout)
	}
	if len(c.Faults) > 0 {
		text += " --faults " + strings.Join(c.Faults, ",")
	}
	return text
}

// setup is what a seed makes of the servers. No answer may depend on it.
type setup struct {
	Servers         int           `json:"servers"`
	History         time.Duration `json:"history_ns"`
	Trash           time.Duration `json:"trash_ns"`
	CheckpointEvery time.Duration `json:"checkpoint_every_ns"`
	CacheMiB        []int         `json:"cache_mib"`
	Rival           bool          `json:"rival"` // the last server commits all along, whoever leads
	// Clocks may jump. If they may not, nothing must expire before its time.
	Clocks bool `json:"clocks"`
}

func (c config) setup() setup {
	dice := rand.New(rand.NewPCG(c.Seed, 0))
	s := setup{
		Servers: cmp.Or(c.Servers, 3+2*int(1-c.Seed%2)), Rival: c.Seed%7 == 0, Clocks: c.Seed%3 != 0,
		History: time.Duration(3+dice.IntN(6)) * time.Second, Trash: time.Duration(2+dice.IntN(6)) * time.Second,
		CheckpointEvery: []time.Duration{300, 600, 1000, 2000, 4000}[dice.IntN(5)] * time.Millisecond,
	}
	if c.History > 0 {
		s.History = c.History
	}
	for range s.Servers {
		// What is tiny depends on the load: about a second of it.
		s.CacheMiB = append(s.CacheMiB, []int{1 + c.Rate/1000, 256, 256}[dice.IntN(3)])
	}
	return s
}

func (s setup) flags(server int) []string {
	flags := []string{"--checkpoint-every", s.CheckpointEvery.String(), "--cache", fmt.Sprint(s.CacheMiB[server])}
	if s.Rival && server == s.Servers-1 {
		flags = append(flags, "--rival")
	}
	return flags
}

func (c config) kinds(s setup) []kind {
	return slices.DeleteFunc(slices.Clone(kinds), func(k kind) bool {
		if len(c.Faults) > 0 {
			return !slices.Contains(c.Faults, k.name)
		}
		return k.name == clockJump && !s.Clocks
	})
}
