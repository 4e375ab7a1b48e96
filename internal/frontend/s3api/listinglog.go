package s3api

// S3's clients repeat a request until the endpoint is back, so a delete outlasts a restart, and its guard must too.
// Each change of a listing or a refusal is appended to a local file before the request is answered, and the next
// endpoint at that address reads the file. Nothing is synced, so it outlasts a kill but need not outlast a power cut.

import (
	"bufio"
	"cmp"
	"encoding/json"
	"log/slog"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/coppicefs/coppice/internal/frontend/sweep"
)

const (
	// A log is written anew once so much has been appended to it.
	maxLogGrowth = maxListingBytes
	// It also is at this age, which is before another endpoint may take it for abandoned.
	maxLogAge = listingLife / 6
)

// listingLog is the file of an endpoint's listings. Its zero value records nothing.
type listingLog struct {
	path     string
	file     *os.File // It is nil after a failure, until the log is written anew.
	begun    time.Time
	appended int
}

// logLine has a survey, something that one knows, or a refusal. It takes the place of any earlier line for the same one.
type logLine struct {
	Time    time.Time     // It was last used then.
	Clock   time.Duration // The line was written then, by the clock of the listings.
	Token   string
	Program string
	Prefix  string
	Survey  *loggedSurvey  `json:",omitempty"`
	Known   *loggedKnown   `json:",omitempty"`
	Refusal *loggedRefusal `json:",omitempty"`
}

type loggedSurvey struct {
	ID, Above   uint64
	Listing     sweep.Listing
	Delimiter   string
	After, Last []byte // A key that is listed need not be UTF-8.
	WalkSince   uint64
	Gone        []uint32
}

type loggedKnown struct {
	Survey  uint64
	Key     string
	Version uint64
}

type loggedRefusal struct {
	Since       uint64
	Begun, Last time.Duration
}

func (l *survey) line(now time.Duration) logLine {
	logged := &loggedSurvey{
		ID: l.id, Listing: l.Listing, Delimiter: l.delimiter, After: []byte(l.after), Last: []byte(l.last), WalkSince: l.walkSince, Gone: l.gone,
	}
	if l.above != nil {
		logged.Above = l.above.id
	}
	return logLine{Time: l.used, Clock: now, Token: l.token, Program: l.program, Prefix: l.prefix, Survey: logged}
}

func (l *survey) knownLine(key string, now time.Duration) logLine {
	return logLine{Time: l.used, Clock: now, Known: &loggedKnown{Survey: l.id, Key: key, Version: l.known[key]}}
}

func (r *standingRefusal) line(now time.Duration) logLine {
	logged := &loggedRefusal{Since: r.since, Begun: r.begun, Last: r.last}
	return logLine{Time: time.Now(), Clock: now, Token: r.who.token, Program: r.who.program, Prefix: r.prefix, Refusal: logged}
}

// resume goes on from the log that a tree's last endpoint at an address has left in a directory. It comes before any request.
func (all *listings) resume(dir, tree, address string) {
	removeLapsedLogs(dir)
	host, _ := os.Hostname() // It only keeps apart the machines that share a home.
	path := filepath.Join(dir, url.QueryEscape(tree+" "+host+" "+address))
	if file, err := os.Open(path); err == nil {
		all.load(json.NewDecoder(file))
		_ = file.Close() // It was only read.
	}
	all.log.path = path
}

func removeLapsedLogs(dir string) {
	logs, _ := os.ReadDir(dir) // The first endpoint finds no directory.
	for _, log := range logs {
		if info, err := log.Info(); err == nil && time.Since(info.ModTime()) > listingLife {
			_ = os.Remove(filepath.Join(dir, log.Name())) // Another endpoint may have been quicker.
		}
	}
}

// load reads lines up to the first that is cut short. The clock goes on from the last, since the time without
// an endpoint is no program's pause.
func (all *listings) load(lines *json.Decoder) {
	surveys := map[uint64]*survey{}
	for {
		var line logLine
		if err := lines.Decode(&line); err != nil {
			return
		}
		all.started = time.Now().Add(-line.Clock)
		switch {
		case line.Survey != nil:
			all.loadSurvey(line, surveys)
		case line.Known != nil && surveys[line.Known.Survey] != nil:
			all.setKnown(surveys[line.Known.Survey], line.Known.Key, line.Known.Version)
		case line.Refusal != nil && time.Since(line.Time) <= listingLife:
			all.loadRefusal(line)
		}
	}
}

func (all *listings) loadSurvey(line logLine, surveys map[uint64]*survey) {
	logged := line.Survey
	l := surveys[logged.ID]
	if l == nil {
		l = &survey{
			id: logged.ID, lister: lister{line.Token, line.Program}, above: surveys[logged.Above], used: line.Time,
			query:     query{prefix: line.Prefix, delimiter: logged.Delimiter, after: string(logged.After)},
			walkSince: logged.WalkSince, last: string(logged.Last),
		}
		surveys[l.id] = l
		all.shelve(l)
	}
	all.lastID = max(all.lastID, l.id)
	l.Listing, l.gone, l.used = logged.Listing, logged.Gone, line.Time
	all.extend(l, string(logged.Last))
}

// loadRefusal has a refusal stand for any connection, since those of the process that got it are new too.
func (all *listings) loadRefusal(line logLine) {
	r := &standingRefusal{
		who: lister{line.Token, line.Program}, prefix: line.Prefix, at: time.Now().Add(listingLife),
		since: line.Refusal.Since, begun: line.Refusal.Begun, last: line.Refusal.Last,
	}
	all.refusals = slices.DeleteFunc(all.refusals, func(earlier *standingRefusal) bool { return earlier.begun == r.begun })
	all.addRefusal(r)
}

// record appends a line. It runs under the mutex, once the change has been made.
func (all *listings) record(line logLine) {
	var err error
	switch log := &all.log; {
	case log.path == "":
	case log.appended > maxLogGrowth || time.Since(log.begun) > maxLogAge:
		err = log.rewrite(all.lines())
	case log.file != nil:
		err = log.append(line)
	}
	if err != nil {
		all.log.close()
		slog.Warn("listings cannot be recorded, so a delete that outlasts this process will not be guarded", "error", err)
	}
}

// lines returns all that is remembered, the oldest survey first.
func (all *listings) lines() (lines []logLine) {
	surveys := map[*survey]bool{}
	for _, l := range slices.Concat(slices.Collect(maps.Values(all.shelves))...) {
		for ; l != nil && !surveys[l]; l = l.above {
			surveys[l] = true
		}
	}
	now := all.now()
	for _, l := range slices.SortedFunc(maps.Keys(surveys), func(a, b *survey) int { return cmp.Compare(a.id, b.id) }) {
		lines = append(lines, l.line(now))
		for key := range l.known {
			lines = append(lines, l.knownLine(key, now))
		}
	}
	for _, r := range all.refusals {
		lines = append(lines, r.line(now))
	}
	return lines
}

// close leaves the log to the next endpoint.
func (all *listings) close() {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.log.close()
	all.log.path = ""
}

func (log *listingLog) append(line logLine) error {
	text, err := json.Marshal(line)
	if err != nil {
		return err
	}
	n, err := log.file.Write(append(text, '\n'))
	log.appended += n
	return err
}

func (log *listingLog) rewrite(lines []logLine) (err error) {
	log.close()
	log.begun, log.appended = time.Now(), 0
	if err := os.MkdirAll(filepath.Dir(log.path), 0o700); err != nil {
		return err
	}
	log.file, err = os.OpenFile(log.path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	out := bufio.NewWriter(log.file)
	for _, line := range lines {
		if err := json.NewEncoder(out).Encode(line); err != nil {
			return err
		}
	}
	if err := out.Flush(); err != nil {
		return err
	}
	return os.Rename(log.file.Name(), log.path)
}

func (log *listingLog) close() {
	if log.file != nil {
		_ = log.file.Close() // Each write has been checked.
		log.file = nil
	}
}
