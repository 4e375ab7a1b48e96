package cli

import (
	"bytes"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// newest is the word for the newest version. No guard takes it, since it would hold whatever had changed.
const newest = "@now"

// parseView is Client.ParseView with the word for the newest version. A version that an earlier release gave that name comes first.
func (in *invocation) parseView(text string) (client.View, error) {
	view := in.client.ParseView(text)
	if text != newest {
		return view, nil
	}
	_, err := view.Shallow().Version(in.ctx)
	if errors.Is(err, client.ErrNotFound) {
		return in.client.View, nil
	}
	return view, err
}

// numberOrNewest is number with the word for the newest version, for a flag that is no guard.
func (in *invocation) numberOrNewest(version string) (uint64, error) {
	if version != newest {
		return in.number(version)
	}
	view, err := in.parseView(version)
	if err != nil {
		return 0, err
	}
	return view.Version(in.ctx)
}

// namesAmong returns those of some versions that are names which the token may see.
// It serves to make sense of a refusal, which stands as it is if the names cannot be had.
func (in *invocation) namesAmong(versions []string) (names []*client.NamedVersion) {
	for name, err := range in.client.ReadableVersions(in.ctx) {
		if err == nil && slices.Contains(versions, name.Name) {
			names = append(names, name)
		}
	}
	return names
}

// warnOfNoTotals explains the zeros that a name for a directory shows on the way there.
func (in *invocation) warnOfNoTotals(dir string, info client.Info) {
	if in.at() == "" || !info.IsDir() || info.Files+info.Directories > 0 {
		return
	}
	if _, err := in.view.Usage(in.ctx, dir); errors.Is(err, client.ErrExpired) {
		in.warn("%s has no totals in that version, which keeps only a directory beneath it: 'coppice version list' says which", dir)
	}
}

// explainScope adds advice to the refusal of a path outside the directory that a name keeps. The servers call that
// expired, and do not say which directory it is.
func (in *invocation) explainScope(refusal error, kinds []argument) error {
	if !errors.Is(refusal, client.ErrExpired) {
		return refusal
	}
	from, _ := in.cmd.Flags().GetString("from")
	versions := []string{in.at(), from}
	for i, arg := range in.args {
		if kindOf(kinds, i, arg) == versionName {
			versions = append(versions, arg)
		}
	}
	refused := api.AsError(refusal).GetPath()
	if api.CheckPath(refused) != nil {
		return refusal
	}
	for _, name := range in.namesAmong(versions) {
		if api.Within(refused, name.Path) {
			continue
		}
		advice := fmt.Sprintf("%s has not expired, but keeps only %s", name.Name, name.Path)
		former, restores := in.formerPath(name, refused), in.cmd.Flags().Lookup("was") != nil
		switch {
		case former != "" && restores:
			advice += ", which has been moved since; to restore it in its new place, add --was " + former
		case former != "":
			advice += ", which has been moved since; in that version, give the path " + former
		case restores: // A restore has given it another id, or it is another directory.
			advice += "; if PATH has been moved since, --was gives its former path"
		}
		return hintedError{refusal, printable(advice)}
	}
	return refusal
}

// formerPath returns what a path was called in a named version, if the name's directory is now at or above it, or else "".
func (in *invocation) formerPath(name *client.NamedVersion, now string) string {
	kept, _ := in.client.At(name.Version).Shallow().Stat(in.ctx, name.Path)
	var dirs []string
	for dir := now; dir != "/"; dir = path.Dir(dir) {
		dirs = append(dirs, dir)
	}
	infos, _ := in.client.Shallow().StatAll(in.ctx, dirs)
	for i, info := range infos {
		if len(info.GetId()) > 0 && bytes.Equal(info.GetId(), kept.GetId()) {
			return name.Path + now[len(dirs[i]):]
		}
	}
	return ""
}
