package register

import (
	"strconv"
	"testing"

	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

func TestWhichAnswersCoverTheMembers(t *testing.T) {
	// A letter for each member: trusted, restarted, empty, or absent.
	kinds := map[rune]*pb.Report{'t': {Trusted: true}, 'r': {Record: &pb.Record{Tip: &pb.Tip{}}}, 'e': {}}
	for letters, want := range map[string]bool{
		"r": true, "e": false,
		"rr": true, "re": true, "t-": false,
		"tt-": true, "tr-": false, "rr-": false, "te-": false, "rrr": true, "rre": true, "tee": false,
		"ttt--": true, "ttr--": false, "rrrr-": true, "rrre-": true, "rrree": true, "ttee-": false,
	} {
		r, members := make(roll), []string(nil)
		for i, letter := range letters {
			members = append(members, strconv.Itoa(i))
			r[members[i]] = kinds[letter]
		}
		if got := r.covers(members); got != want {
			t.Errorf("%s: %v, want %v", letters, got, want)
		}
	}
}
