package peer

import (
	"fmt"
	"time"
)

const (
	// The share of time that the host keeps is averaged over so many seconds.
	theftSeconds = 5
	// A server is starved if that share is at least starvedShare, and two witnesses' are lower by starvedMargin.
	// One second moves the average by less than the margin, so servers on one machine never accuse themselves.
	starvedShare, starvedMargin = 0.5, 0.25
)

// theft follows how much of the processor time that a virtual machine wants is kept from it by its host.
type theft struct {
	read        time.Time     // This is when the counters were last read.
	ran, stolen time.Duration // These were their values.
	shares      [theftSeconds]float64
	seconds     int // So many shares have been noted.
}

// note reads the counters, at most once a second.
func (t *theft) note(times func() (ran, stolen time.Duration)) {
	elapsed := time.Since(t.read)
	if times == nil || elapsed < time.Second {
		return
	}
	ran, stolen := times()
	if !t.read.IsZero() {
		// A machine that wants less than one processor is judged as if it wanted one.
		wanted := max(ran-t.ran+stolen-t.stolen, elapsed)
		t.shares[t.seconds%theftSeconds] = min(max(float64(stolen-t.stolen)/float64(wanted), 0), 1)
		t.seconds++
	}
	t.read, t.ran, t.stolen = time.Now(), ran, stolen
}

func (t *theft) share() (mean float64) {
	for _, share := range t.shares {
		mean += share / theftSeconds
	}
	return mean
}

// judgeTheft finds this server unsteady if its host starves it, and two steady witnesses fare much better.
func (s *Steadiness) judgeTheft(times func() (ran, stolen time.Duration)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.theft.note(times)
	share, better := s.theft.share(), 0
	for _, l := range s.links {
		if time.Since(l.heard) < time.Second && l.steady && l.stolen <= share-starvedMargin {
			better++
		}
	}
	if share >= starvedShare && better >= 2 {
		s.verdict = fmt.Sprintf("its host kept %.0f%% of the processor time that it wanted, and other servers' hosts far less", 100*share)
		s.until = time.Now().Add(unsteadyFor)
	}
}
