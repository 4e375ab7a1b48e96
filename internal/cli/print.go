package cli

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"os/user"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/term"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// printer writes a command's results, as text or as JSON. Its first error is kept for flush.
type printer struct {
	out      *bufio.Writer
	json     *json.Encoder // nil for text
	terminal bool
	human    bool              // -h was given.
	owners   map[string]string // This has the names that have been looked up, by "UID:GID".
}

// withHuman gives a command the -h of ls(1) and du(1). Cobra takes that letter for the help only if it makes that flag.
func withHuman(cmd *cobra.Command, usage string) *cobra.Command {
	cmd.Flags().Bool("help", false, "help for "+cmd.Name())
	cmd.Flags().BoolP("human-readable", "h", false, usage)
	return cmd
}

func newPrinter(cmd *cobra.Command) *printer {
	p := &printer{out: bufio.NewWriter(cmd.OutOrStdout()), terminal: isTerminal(cmd.OutOrStdout()), owners: map[string]string{}}
	p.human, _ = cmd.Flags().GetBool("human-readable")
	if wantsJSON(cmd) {
		p.json = json.NewEncoder(p.out)
		p.json.SetEscapeHTML(false)
	}
	return p
}

func wantsJSON(cmd *cobra.Command) bool {
	asJSON, _ := cmd.Flags().GetBool("json")
	return asJSON
}

func isTerminal(w io.Writer) bool {
	f, ok := w.(*os.File)
	return ok && term.IsTerminal(int(f.Fd()))
}

// object is a JSON object that is too small to deserve a type.
type object map[string]any

// withRaw returns the object with a field NAME_base64 beside each string, or list of them, that JSON would mangle.
func (o object) withRaw() object {
	out := maps.Clone(o)
	for name, value := range o {
		if text, ok := value.(string); ok && !utf8.ValidString(text) {
			out[name+"_base64"] = []byte(text)
		}
		if texts, ok := value.([]string); ok && !utf8.ValidString(strings.Join(texts, " ")) {
			raw := make([][]byte, len(texts))
			for i, text := range texts {
				raw[i] = []byte(text)
			}
			out[name+"_base64"] = raw
		}
	}
	return out
}

// print writes one result: the value with --json, or else the line of text, if there is one.
func (p *printer) print(value any, format string, args ...any) {
	if p.json != nil {
		if o, ok := value.(object); ok {
			value = o.withRaw()
		}
		_ = p.json.Encode(value)
	} else if format != "" {
		fmt.Fprintf(p.out, format+"\n", args...)
	}
}

// wrote reports a write: silently, unless JSON is asked for.
func (p *printer) wrote(result object, version uint64, err error) error {
	if err == nil {
		result["version"] = version
		p.print(result, "")
	}
	return err
}

func (p *printer) flush() error { return p.out.Flush() }

// table aligns the tab-separated text that is printed until end is called. Only a terminal gets the heading.
func (p *printer) table(heading string) (end func()) {
	if p.json != nil || !p.terminal {
		return func() {}
	}
	out, columns := p.out, tabwriter.NewWriter(p.out, 0, 0, 2, ' ', 0)
	p.out = bufio.NewWriter(columns)
	p.print(nil, "%s", heading)
	return func() {
		_, _ = p.out.Flush(), columns.Flush()
		p.out = out
	}
}

// name quotes, for a terminal, a name that holds bytes which would be acted on and not shown.
func (p *printer) name(name string) string {
	if p.terminal {
		return printable(name)
	}
	return name
}

func printable(text string) string {
	if !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl) {
		return strconv.Quote(text)
	}
	return text
}

// size fills a column: exactly for programs, and rounded for people. Sentences use humanize.IBytes.
func (p *printer) size(bytes uint64) string {
	switch {
	case p.terminal:
		return humanize.IBytes(bytes)
	case p.human: // It stays one field, which 'sort -h' can read.
		return strings.ReplaceAll(humanize.IBytes(bytes), " ", "")
	}
	return strconv.FormatUint(bytes, 10)
}

// owner returns UID:GID, or with -h the names that this machine has for those.
func (p *printer) owner(uid, gid string) string {
	ids := uid + ":" + gid
	if !p.human {
		return ids
	}
	if names, ok := p.owners[ids]; ok {
		return names
	}
	if u, err := user.LookupId(uid); err == nil {
		uid = u.Username
	}
	if g, err := user.LookupGroupId(gid); err == nil {
		gid = g.Name
	}
	p.owners[ids] = uid + ":" + gid
	return p.owners[ids]
}

func clock(t time.Time) string { return t.Format(time.DateTime) }

// rawIfInvalid returns the bytes of a name that a JSON string would mangle.
func rawIfInvalid(name string) []byte {
	if utf8.ValidString(name) {
		return nil
	}
	return []byte(name)
}

// fieldsOf returns a flat message as a JSON object, with the zeros that its own tags would leave out.
func fieldsOf(m protoreflect.Message) object {
	out, fields := object{}, m.Descriptor().Fields()
	for i := range fields.Len() {
		out[string(fields.Get(i).Name())] = m.Get(fields.Get(i)).Interface()
	}
	return out
}
