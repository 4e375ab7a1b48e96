package console

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// A plot is drawn in a square of this side, which the browser stretches.
const plotSide = 1000

type plot struct {
	Title, Top string
	Span       time.Duration
	Lines      []line
}

type line struct {
	Name, Now string
	Path      string // SVG
}

// series is what one line shows of a beat.
type series struct {
	name  string
	value func(beat) float64
}

func rate(name, counter string) series {
	return series{name, func(b beat) float64 { return b.rates[counter] }}
}

func plots(beats []beat) []plot {
	perSecond := func(v float64) string { return count(uint64(math.Round(v))) + "/s" }
	milliseconds := func(v float64) string { return humanize.FtoaWithDigits(v, 1) + " ms" }
	bytes := func(v float64) string { return humanize.Bytes(uint64(v)) + "/s" }
	return []plot{
		draw("Throughput", beats, perSecond, rate("writes", "writes"), rate("reads", "reads"), rate("commits", "commits")),
		draw("Latency", beats, milliseconds,
			series{"write p99", func(b beat) float64 { return b.write.quantile(0.99) }},
			series{"read p99", func(b beat) float64 { return b.read.quantile(0.99) }},
			series{"write p50", func(b beat) float64 { return b.write.quantile(0.5) }}),
		draw("Collection", beats, bytes, rate("freed", "gc_deleted_bytes"), rate("traced", "gc_traced_bytes"), rate("copied", "gc_copied_bytes")),
	}
}

func draw(title string, beats []beat, format func(float64) string, all ...series) plot {
	highest := 1.0
	for _, b := range beats {
		for _, s := range all {
			if value := s.value(b); value > highest {
				highest = value
			}
		}
	}
	top := roundUp(highest)
	p := plot{Title: title, Top: format(top), Span: maxBeat}
	if len(beats) > 0 {
		p.Span = max(p.Span, beats[len(beats)-1].at.Sub(beats[0].at)).Round(time.Second)
	}
	for _, s := range all {
		l := line{Name: s.name, Now: "–", Path: trace(beats, s, p.Span, top)}
		if n := len(beats); n > 0 && !math.IsNaN(s.value(beats[n-1])) {
			l.Now = format(s.value(beats[n-1]))
		}
		p.Lines = append(p.Lines, l)
	}
	return p
}

// trace lifts the pen where there is no value.
func trace(beats []beat, s series, span time.Duration, top float64) string {
	var path strings.Builder
	pen := "M"
	for _, b := range beats {
		value, age := s.value(b), beats[len(beats)-1].at.Sub(b.at)
		if math.IsNaN(value) {
			pen = "M"
			continue
		}
		fmt.Fprintf(&path, "%s%.0f %.0fh0", pen, plotSide*(1-age.Seconds()/span.Seconds()), plotSide*(1-value/top))
		pen = "L"
	}
	return path.String()
}

// roundUp returns the next number of one digit and zeros that leaves a little room.
func roundUp(v float64) float64 {
	unit := math.Pow(10, math.Floor(math.Log10(v*1.1)))
	return math.Ceil(v*1.1/unit) * unit
}
