package api

import (
	"os"
	"strings"
	"time"
)

// LocalZone is time.Local, but also obeys a TZ of the POSIX form, such as JST-9, which Go takes for UTC.
func LocalZone() *time.Location {
	rule := strings.TrimPrefix(os.Getenv("TZ"), ":")
	if _, err := time.LoadLocation(rule); err == nil || strings.HasPrefix(rule, "/") {
		return time.Local
	}
	// Go does read such a rule at the end of a zone's file (RFC 8536). This one has one type of time, UTC, and no transitions.
	counts := strings.Repeat("\x00", 4*4) + "\x00\x00\x00\x01" + "\x00\x00\x00\x04"
	block := "TZif2" + strings.Repeat("\x00", 15) + counts + strings.Repeat("\x00", 6) + "UTC\x00"
	zone, err := time.LoadLocationFromTZData("Local", []byte(block+block+"\n"+rule+"\n"))
	if err != nil {
		return time.Local
	}
	return zone
}
