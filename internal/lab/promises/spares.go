//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coppicefs/coppice/client/admin"
)

func (s *store) remove(key string) {
	must(newS3(s.listen, "key:secret").DeleteObject(s.owner.ctx, &s3.DeleteObjectInput{Bucket: aws.String("coppice"), Key: &key}))
}

// twins returns the first key of each object beneath a prefix of which both copies are there.
func (s *store) twins(prefix string) []string {
	keys := s.keys(prefix)
	return slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !slices.Contains(keys, key+"-spare") })
}

// putEveryCopy replaces an object, and its other copy if it has one.
func (s *store) putEveryCopy(key string, data []byte) {
	for _, key := range s.keys(strings.TrimSuffix(key, "-spare")) {
		s.put(key, data)
	}
}

// spares harms one copy of every commit and of every pack but those of bodies,
// and kills all servers while writes go on.
// They must start with nothing lost, and fsck must find the damage and mend it from the other copies.
func spares(r *run) {
	r.found()
	l := &ledger{run: r, c: r.dial(), files: map[string]string{}}
	defer l.c.Close()
	l.fill("/files", 1500)
	var tokens []string
	fsck := []string{"fsck", "--data", "--visibility-timeout", "1s"}
	for _, how := range []string{"deleted", "spoiled", "cut short"} {
		for _, suffixes := range [][]string{{""}, {"-spare"}, {"", "-spare"}} {
			what := fmt.Sprintf("one copy of each, with a suffix from %q, is %s", suffixes, how)
			harmed := map[string]bool{}
			harmAll := func() {
				for _, key := range slices.Concat(r.store.twins("tree/log/"), r.store.twins("tree/packs/")) {
					if !harmed[key] {
						harmed[key] = true
						r.harmObject(key+oneOf(r.rng, suffixes...), how)
					}
				}
			}
			stop := l.trickle(0.3, func(rng *rand.Rand) string { return fmt.Sprintf("/files/%05d-%x", rng.IntN(1500), rng.Uint32()) })
			tokens = append(tokens, must(admin.Of(l.c).CreateToken(r.ctx, fmt.Sprint("reader", len(tokens)), admin.TokenOptions{Grants: []*admin.Grant{{Path: "/files", Read: true}}})).Bearer())
			sleep(2 + 3*r.rng.Float64())
			harmAll()
			each(r.peers, (*server).chill)
			harmAll() // those that have been stored since
			each(r.peers, (*server).start)
			r.count("faults")
			if !r.serves(time.Minute) {
				panic(what + ", and no server starts: " + r.advice())
			}
			stop()
			l.expectAll(what, tokens)
			out, code := r.cli(fsck...)
			if r.say("%s: %d objects, and fsck exits %d", what, len(harmed), code); code != 10 {
				r.violation("P69 fsck does not find damage", "%s: exit %d: %s", what, code, brief(out))
			}
			// The place is empty. Every copy is mended, so that the next round may choose the other.
			out, code = r.cli(slices.Concat(fsck, []string{"--repair-from", "s3://coppice/empty", "--backup-endpoint", "http://" + r.store.listen}, r.peers[0].storeFlags())...)
			if _, after := r.cli(fsck...); code != 0 || after != 0 {
				r.violation("P68 a repair leaves damage that a spare could mend", "%s: exit %d, and then fsck exits %d: %s", what, code, after, brief(out))
				return
			}
		}
	}
	for _, prefix := range []string{"tree/log/", "tree/packs/"} {
		l.withoutBothCopies(prefix)
		l.expectAll("both copies are back in "+prefix, tokens)
	}
}

func (r *run) harmObject(key, how string) {
	data := must(r.store.get(key))
	at := r.rng.IntN(len(data))
	switch r.note("%s is %s, at %d of %d", key, how, at, len(data)); how {
	case "spoiled":
		data[at] ^= 1 << r.rng.IntN(8)
		r.store.put(key, data)
	case "cut short":
		r.store.put(key, data[:at])
	default:
		r.store.remove(key)
	}
}

// withoutBothCopies shows that a start needs the objects beneath a prefix, and that the spare alone is enough for one that waits.
func (l *ledger) withoutBothCopies(prefix string) {
	l.serves(time.Minute) // so that there is a tail
	each(l.peers, (*server).chill)
	taken := map[string][]byte{}
	for _, key := range l.store.twins(prefix) {
		taken[key] = must(l.store.get(key))
		l.store.remove(key)
		l.store.remove(key + "-spare")
	}
	each(l.peers, (*server).start)
	l.count("faults")
	l.say("without both copies of %d objects in %s, writes go on: %v", len(taken), strings.TrimPrefix(prefix, "tree/"), l.serves(5*time.Second))
	for key, data := range taken {
		l.store.put(key+"-spare", data)
	}
	if !l.serves(2 * time.Minute) {
		panic("the spares are back in " + prefix + ", and no server starts: " + l.advice())
	}
	for key, data := range taken {
		l.store.put(key, data)
	}
}

// expectAll reads every file, and uses every token, since those are rows of the catalog.
func (l *ledger) expectAll(what string, tokens []string) {
	for path, err := range l.unreadable() {
		l.violation("P1 a saved file does not read back", "%s: %s: %v", what, path, err)
	}
	for _, token := range tokens {
		if _, complaints, code := l.execute(append(l.env(), "COPPICE_TOKEN="+token), nil, binary, "stat", "/files"); code != 0 {
			l.violation("P1 a token is lost", "%s: exit %d: %s", what, code, brief(complaints))
		}
	}
}
