package api

import "time"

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
