package api_test

import (
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
)

func TestATimeWithoutAZoneObeysAPOSIXRule(t *testing.T) {
	for rule, want := range map[string]string{
		"JST-9": "03:00:00", "<+0530>-5:30": "06:30:00", "CET-1CEST,M3.5.0,M10.5.0/3": "10:00:00", "nonsense": "12:00:00",
	} {
		_ = time.Local.String() // Go reads TZ once, and must not read this one.
		t.Setenv("TZ", rule)
		got, err := api.ParseTime("2027-07-01 12:00", api.LocalZone())
		if err != nil || got.UTC().Format(time.TimeOnly) != want {
			t.Errorf("under %s, noon is %v (%v), want %s", rule, got.UTC(), err, want)
		}
	}
}
