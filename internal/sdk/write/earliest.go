package write

import (
	"encoding/json"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
)

// earliestRecord is a record as the clients of trees of format 3 kept it.
type earliestRecord struct {
	Path string `json:"path"`
	// Partial says that the changes need the file that they were made to, which was at Path in the version Base.
	// It is false for appends. No later record has it.
	Partial  *bool      `json:"partial"`
	Base     uint64     `json:"base"`
	Cut      int64      `json:"cut"`
	Least    int64      `json:"least"`
	Spans    []keptSpan `json:"spans"`
	Metadata struct {
		Mode    *uint32
		ModTime time.Time
		Attrs   map[string][]byte
	} `json:"metadata"`
	Doubt *struct{} `json:"doubt"`
}

// readEarliest reports false unless a record is an earliestRecord.
func readEarliest(encoded []byte) (record, bool) {
	var old earliestRecord
	if json.Unmarshal(encoded, &old) != nil || old.Partial == nil {
		return record{}, false
	}
	metadata := &api.Metadata{Mode: old.Metadata.Mode, Attrs: old.Metadata.Attrs}
	if !old.Metadata.ModTime.IsZero() {
		metadata.MtimeNs = new(api.Nanoseconds(old.Metadata.ModTime))
	}
	r := record{
		Path: rawName(old.Path), Cut: json.Number(strconv.FormatInt(old.Cut, 10)), Least: old.Least, Spans: old.Spans,
		Unsure: old.Doubt != nil, byName: old.Cut == uncut && old.Least == 0,
	}
	if *old.Partial {
		r.Seen, r.Over = old.Base, &place{r.Path, old.Base}
	}
	var err error
	r.Metadata, err = proto.Marshal(metadata)
	return r, err == nil
}
