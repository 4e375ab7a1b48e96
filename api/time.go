package api

import (
	"strings"
	"time"
)

// Nanoseconds returns a time as an entry stores it. One before 1677 or after 2262 becomes the nearest that fits.
func Nanoseconds(t time.Time) int64 {
	const lastSecond = (1<<63 - 1) / int64(time.Second)
	switch {
	case t.Unix() >= lastSecond:
		return lastSecond * int64(time.Second)
	case t.Unix() < -lastSecond:
		return -lastSecond * int64(time.Second)
	}
	return t.UnixNano()
}

// ParseTime reads a date, with or without a time of day, in the forms that Coppice prints and that of RFC 3339.
// If the text gives no zone, it is in the local one. A date alone is the start of that day.
func ParseTime(text string, local *time.Location) (time.Time, error) {
	tidy := strings.ToUpper(strings.Join(strings.Fields(text), " "))
	tidy = strings.Replace(tidy, " UTC", "Z", 1)
	for _, clock := range []string{"T15:04:05", " 15:04:05", "T15:04", " 15:04", ""} {
		for _, zone := range []string{"Z07:00", "", " Z07:00", "Z0700", " Z0700"} {
			if t, err := time.ParseInLocation("2006-1-2"+clock+zone, tidy, local); err == nil {
				return t, nil
			}
		}
	}
	return time.Time{}, Errorf(Code_INVALID, "", "%.64q is not a time: %s", text, TimeForms)
}

// TimeForms tells a person what ParseTime takes.
const TimeForms = "write the year first, as in 2027-01-04, '2027-01-04 09:00' or 2027-01-04T09:00:00Z"
