package console

import "math"

type box struct{ X, Y, W, H float64 }

// Roomy reports whether a label fits.
func (b box) Roomy() bool { return b.W > 56 && b.H > 24 }

func (b box) rounded() box {
	x, y := math.Round(b.X), math.Round(b.Y)
	return box{x, y, math.Round(b.X+b.W) - x, math.Round(b.Y+b.H) - y}
}

func (b box) transposed() box { return box{b.Y, b.X, b.H, b.W} }

// squarify cuts a box into one piece for each positive weight, in proportion, by the
// method of Bruls, Huizing and van Wijk: a strip along the shorter side takes
// pieces for as long as that makes its worst one more like a square.
func squarify(weights []float64, free box) (pieces []box) {
	for len(weights) > 0 {
		turn := func(b box) box { return b }
		if free.H > free.W {
			turn = box.transposed
		}
		wide, total, n := turn(free), sum(weights), 1
		for n < len(weights) && worst(weights[:n+1], total, wide) <= worst(weights[:n], total, wide) {
			n++
		}
		strip := sum(weights[:n])
		width, y := wide.W*strip/total, wide.Y
		for _, weight := range weights[:n] {
			height := wide.H * weight / strip
			pieces, y = append(pieces, turn(box{wide.X, y, width, height})), y+height
		}
		free, weights = turn(box{wide.X + width, wide.Y, max(wide.W-width, 0), wide.H}), weights[n:]
	}
	return pieces
}

// worst returns the largest ratio of sides in a strip at the left of a box.
func worst(weights []float64, total float64, wide box) (ratio float64) {
	strip := sum(weights)
	width := wide.W * strip / total
	for _, weight := range weights {
		height := wide.H * weight / strip
		ratio = max(ratio, width/height, height/width)
	}
	return ratio
}

func sum(values []float64) (total float64) {
	for _, v := range values {
		total += v
	}
	return total
}
