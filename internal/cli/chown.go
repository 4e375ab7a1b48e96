package cli

import (
	"os/user"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// chownBatch is how many entries one transaction of chown changes.
const chownBatch = 1000

func chownCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "chown [-R] [OWNER][:GROUP] PATH...",
		Short: "Change the owner or the group of entries",
		Long: `Change the owner or the group of entries. Each is a number, or a name that this machine knows.
It takes only the right to write. If something is moved or removed meanwhile, -R stops: run it again.`,
		Example: "  coppice chown -R 24001:24100 /projects/liver",
		Args:    cobra.MinimumNArgs(2),
	}
	recursive := cmd.Flags().BoolP("recursive", "R", false, "change all that is beneath too")
	return clientCommand(cmd, func(in *invocation) error {
		change, err := parseOwnership(in.args[0])
		if err != nil {
			return err
		}
		return each(in.args[1:], func(path string) error {
			version, err := in.client.Update(in.ctx, path, change)
			if err == nil && *recursive {
				version, err = in.updateBeneath(path, version, change)
			}
			return in.wrote(object{"path": path}, version, err)
		})
	}, otherWord, treePath)
}

func parseOwnership(text string) (client.Metadata, error) {
	owner, group, _ := strings.Cut(text, ":")
	if u, err := user.Lookup(owner); err == nil {
		owner = u.Uid
	}
	if g, err := user.LookupGroup(group); err == nil {
		group = g.Gid
	}
	m := client.Metadata{Attrs: map[string][]byte{}}
	for attr, id := range map[string]string{api.UIDAttr: owner, api.GIDAttr: group} {
		if number, err := strconv.ParseUint(id, 10, 32); err == nil {
			m.Attrs[attr] = strconv.AppendUint(nil, number, 10)
		} else if id != "" || owner == group {
			return m, usagef("%q is neither a number nor a name that this machine knows; write OWNER:GROUP", id)
		}
	}
	return m, nil
}

// updateBeneath changes all that one version has beneath a path, unless the path comes to lead elsewhere.
func (in *invocation) updateBeneath(top string, seen uint64, change client.Metadata) (version uint64, err error) {
	defer in.showProgress("")
	tx, count, failure := in.client.Begin(), 0, midway
	pathBytes := 0
	for info, err := range in.client.At(seen).Find(in.ctx, top, client.FindOptions{}) {
		if err != nil {
			return 0, failure(err)
		}
		if tx.Len() == 2*chownBatch || pathBytes > api.MaxWrite/2 {
			if _, err := tx.Commit(in.ctx); err != nil {
				return 0, failure(err)
			}
			failure = afterWrites
			tx = in.client.Begin()
			pathBytes = 0
			in.showProgress("%d entries", count)
		}
		tx.IfSame(info.Name, seen).Update(info.Name, change)
		pathBytes += 2 * len(info.Name)
		count++
	}
	version, err = tx.Commit(in.ctx)
	return version, failure(err)
}
