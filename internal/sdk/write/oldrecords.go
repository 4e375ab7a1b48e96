package write

// This file converts the records and the notes of earlier formats, so that the rest of the package knows only one.
//
//	earliest  Clients of trees of format 3 kept these. They name a file only by its path.
//	0         They have no writer, number or id.
//	1         They do not say whether the writer had emptied its file, or was saving to another.
//	2         Writers who had each emptied a file could go on sharing it, under one birth.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
)

// oldTerms is what only a converted record can say.
type oldTerms struct {
	// ByName says that the changes are appends to whatever file is at the record's path.
	ByName bool `json:"by_name,omitempty"`
	// OwnOutput says that the writer had made or emptied its file. Another may have emptied that since, and left its birth.
	OwnOutput bool `json:"own_output,omitempty"`
	// Mixed says that the bytes which the changes lie over may be partly those of such another.
	Mixed bool `json:"mixed,omitempty"`
}

// readOldRecord converts the record in a local file.
func readOldRecord(name string, encoded []byte) (record, error) {
	var old struct {
		record
		Cut     json.Number       `json:"cut"`    // This takes a string or a number.
		Doubts  []json.RawMessage `json:"doubts"` // In format 0, these are the saves with appends that were in doubt.
		InPlace bool              `json:"in_place"`
		Output  *struct {
			Joined bool `json:"joined"`
		} `json:"output"`
	}
	err := json.NewDecoder(bytes.NewReader(encoded)).Decode(&old)
	r := old.record
	r.Cut, r.Unsure = old.Cut, r.Unsure || len(old.Doubts) > 0
	if earliest, is := readEarliest(encoded); is {
		r, err = earliest, nil
	}
	if r.Format == 0 {
		r.Writer = xxhash.Sum64(append(encoded, filepath.Base(name)...)) | 1 // So each try has the same name.
		r.Size = api.MaxFile
		r.Manual = true
	}
	untracked := old.Output == nil && !old.InPlace
	if untracked && r.Edited > 0 && r.Over != nil {
		r.EditedIn = r.Over.Version
	}
	r.Old.OwnOutput = r.ID != nil && (old.Output != nil || (untracked && r.Over == nil))
	r.Old.Mixed = old.Output != nil && old.Output.Joined && r.Over != nil
	// A Writer's record is Manual, like some of a mount's, and does not say whether it had made its file.
	appends := slices.ContainsFunc(r.Spans, func(s keptSpan) bool { return s.Append })
	r.OwnAppends = r.Manual && r.ID != nil && appends && r.Cut != "0"
	r.Format = recordFormat
	return r, err
}

// sendOldOutput is sendAgain for a record with OwnOutput. If others have changed the file, the output goes to the trash.
func (h *Handle) sendOldOutput(ctx context.Context, r request) (Saved, error) {
	r.careful = !h.OnlyAppended() && h.cut != 0
	saved, err := h.sendAgain(ctx, r)
	if !r.careful || !errors.Is(err, api.Code_CONFLICT) {
		return saved, err
	}
	if err := h.writeHeld(ctx); err != nil {
		return Saved{}, err
	}
	edits, err := h.edits(ctx)
	if err != nil {
		return Saved{}, err
	}
	save := &api.Save{Stage: r.Stage, Partial: h.kept.record.Old.Mixed}
	item, err := h.buildItem(ctx, &api.Patch{Metadata: r.Metadata, Save: save}, edits.edits)
	if err != nil {
		return Saved{}, err
	}
	h.dropKept()
	at := Target{Path: h.ref().Path, Version: item.GetVersion()}
	return Saved{Target: at, Size: h.Size(), Displaced: true, TrashID: item.GetPatched().GetTrashId()}, nil
}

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
		Unsure: old.Doubt != nil, Old: oldTerms{ByName: old.Cut == uncut && old.Least == 0},
	}
	if *old.Partial {
		r.Seen, r.Over = old.Base, &place{r.Path, old.Base}
	}
	var err error
	r.Metadata, err = proto.Marshal(metadata)
	return r, err == nil
}

// upgradeFinish converts the finish in an old note. The oldest do not say when their writer's last edits were saved.
// They get the latest version that this can have been,
// so that a recovery which may have undone those edits is noticed.
func upgradeFinish(finish *api.Op) {
	save := finish.GetPatch().GetSave()
	if save == nil {
		return
	}
	if !save.IsOfFormat7() {
		save.EditedIn = cmp.Or(save.EditedIn, save.Start.GetVersion(), finish.Base.GetVersion())
	}
	if save.Settle && save.Sent == nil {
		save.Sent, save.BaseSize = new(api.Sent), api.MaxFile
	}
	save.OldOutput, save.OldInPlace = nil, false
}
