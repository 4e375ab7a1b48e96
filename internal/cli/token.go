package cli

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client/admin"
)

const defaultLifetime = 90 * 24 * time.Hour

func tokenCommand() *cobra.Command {
	return group(&cobra.Command{
		Use:     "token",
		Short:   "Say who may read, write and delete where",
		Example: "  coppice token create liver --allow read,write:/projects/liver\n  coppice token revoke liver",
	}, tokenCreateCommand(), tokenListCommand(), tokenRenewCommand(), tokenRevokeCommand(), tokenConfirmCommand(),
		tokenShowCommand(), tokenUsageCommand())
}

// tokenAdminCommand is a clientCommand that takes the servers' keys in place
// of a token: the way back in when every admin token is lost, expired or revoked.
func tokenAdminCommand(cmd *cobra.Command, run func(*invocation) error) *cobra.Command {
	var flags keyFlags
	flags.add(cmd.Flags())
	cmd.Flag("keys").Usage = "act with the servers' keys in this `DIR`, and not with COPPICE_TOKEN"
	return timedCommand(cmd, func(in *invocation) error {
		keys, err := flags.load()
		if err != nil {
			return err
		}
		if keys != nil {
			in.config.Token, in.config.TokenFile = "", ""
			in.config.CA, in.config.DialOptions = "", keys.DialOptions()
		}
		return in.connected(run)
	})
}

func tokenCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create --allow RIGHTS:PATH... NAME",
		Short: "Make a token, and print it",
		Long: `Make a token, and print it as ID:SECRET. The whole is a COPPICE_TOKEN, and its
two parts are an AWS_ACCESS_KEY_ID and an AWS_SECRET_ACCESS_KEY for coppice-s3.

Rights hold on a path and on all that is beneath it:

  read    stat, list, read, diff, watch and copy from, at any version, also from before the token
  write   create, overwrite, append to and truncate files, and change modes and attributes;
          without delete, a file that so loses bytes goes to the trash
  delete  remove, replace, and with read, move away
  admin   all those, quotas and emptying the trash; on /, tokens and the cluster

Any token can make one with some of its own rights, to share a directory. Unless an admin of /
made it, the new token ends with its maker at the latest, who can also revoke it.`,
		Example: "  coppice token create liver --allow read:/reference --allow read,write,delete:/projects/liver --expires 30d",
		Args:    cobra.ExactArgs(1),
	}
	var o admin.TokenOptions
	cmd.Flags().Var((*grantsValue)(&o.Grants), "allow", "rights on a path, such as read,write:/projects/liver; repeat it for more paths")
	cmd.Flags().StringArrayVar(&o.References, "reference", nil, "let its files refer to the objects under `s3://BUCKET/PREFIX`; s3:// for any")
	cmd.Flags().DurationVar(&o.Lifetime, "expires", defaultLifetime, "how long it lasts; 0 for ever")
	owner := cmd.Flags().String("owner", "", "the numeric `UID:GID` of what it makes without naming an owner, as through S3")
	checkFlags(cmd, func(*pflag.FlagSet) (err error) {
		if *owner != "" {
			o.Owner, err = parseOwner(*owner)
		}
		return err
	})
	needFlag(cmd, "it says what the token may do, as in --allow read,write:/projects/liver", "allow")
	return tokenAdminCommand(cmd, func(in *invocation) error {
		credential, err := admin.Of(in.client).CreateToken(in.ctx, in.args[0], o)
		if err != nil {
			return err
		}
		result := describeToken(credential.GetToken())
		result["secret"], result["token"] = credential.GetSecret(), credential.Bearer()
		in.print(result, "%s", credential.Bearer())
		if in.json == nil {
			in.warn("%s", explainToken(credential.GetToken()))
		}
		return nil
	})
}

// explainToken says what a new token allows, since its text does not.
func explainToken(t *api.Token) string {
	text := fmt.Sprintf("token %s allows %s, and %s", t.GetName(), strings.Join(formatGrants(t.GetGrants()), " "), tokenEnd(t))
	if slices.ContainsFunc(t.GetGrants(), func(g *api.Grant) bool { return g.GetRead() || g.GetAdmin() }) {
		text += "; it also reads what old versions and the trash keep of those paths"
	}
	return text
}

func parseOwner(text string) (*api.TokenOwner, error) {
	user, group, _ := strings.Cut(text, ":")
	uid, badUser := strconv.ParseUint(user, 10, 32)
	gid, badGroup := strconv.ParseUint(group, 10, 32)
	if badUser != nil || badGroup != nil || max(uid, gid) == math.MaxUint32 {
		return nil, errors.New("--owner takes the numbers of a user and a group, as in 1234:100")
	}
	return &api.TokenOwner{Uid: uint32(uid), Gid: uint32(gid)}, nil
}

func tokenRenewCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "renew NAME",
		Short: "Let a token last longer",
		Long: `Let a token last longer, even if it has expired. Its secret stays the same, so its
clients notice nothing. To change the secret, make a new token, and revoke this one.`,
		Example: "  coppice token renew nodes --expires 90d",
		Args:    cobra.ExactArgs(1),
	}
	lifetime := cmd.Flags().Duration("expires", defaultLifetime, "how long it lasts from now, at least; 0 for ever")
	return tokenAdminCommand(cmd, func(in *invocation) error {
		token, err := admin.Of(in.client).RenewToken(in.ctx, in.args[0], *lifetime)
		if err == nil {
			in.print(describeToken(token), "token %s %s", token.GetName(), tokenEnd(token))
		}
		return err
	})
}

func tokenConfirmCommand() *cobra.Command {
	return tokenAdminCommand(&cobra.Command{
		Use:   "confirm NAME...",
		Short: "Let tokens that came back with a backup be used again",
		Long: `A backup cannot know which tokens were revoked after it was taken. So a restore
suspends them all, the admin's too, and so does a recovery that loses writes.
Confirm those that you know to be good, and revoke the rest.
Until an admin's is confirmed, this takes the servers' --keys.`,
		Example: "  coppice token confirm --keys keys admin\n  coppice token confirm liver kidney",
		Args:    cobra.MinimumNArgs(1),
	}, func(in *invocation) error {
		for i, name := range in.args {
			token, err := admin.Of(in.client).ConfirmToken(in.ctx, name)
			if err != nil && i > 0 {
				return api.Errorf(api.Code_UNKNOWN, "", "only the tokens before %s are sure to be confirmed: %v", name, err)
			}
			if err != nil {
				return err
			}
			in.print(describeToken(token), "token %s is confirmed", name)
		}
		return nil
	})
}

// printSuspension follows a command that has taken the tree back to an earlier state.
func (p *printer) printSuspension() {
	p.print(object{"tokens_suspended": true}, "every token is suspended, since any may have been revoked after that "+
		"version: see 'coppice token list --keys DIR', and name the good ones to 'coppice token confirm --keys DIR'")
}

func tokenListCommand() *cobra.Command {
	return tokenAdminCommand(&cobra.Command{
		Use:     "list",
		Short:   "List every token that there has been, without its secret",
		Example: "  coppice token list",
		Args:    cobra.NoArgs,
	}, func(in *invocation) error {
		tokens, err := admin.Of(in.client).Tokens(in.ctx)
		if err == nil {
			in.printTokens(tokens...)
		}
		return err
	})
}

func tokenShowCommand() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:     "show",
		Short:   "Show what your own token allows",
		Example: "  coppice token show",
		Args:    cobra.NoArgs,
	}, func(in *invocation) error {
		token, err := in.client.Whoami(in.ctx)
		if err == nil {
			in.printTokens(token)
		}
		return err
	})
}

func tokenUsageCommand() *cobra.Command {
	return timedCommand(&cobra.Command{
		Use:   "usage",
		Short: "Show what each token holds on each server, and how often it was refused",
		Long: `Show what each token holds on each server, and what it has done since that
server started. Only the admin of / sees other tokens than its own.`,
		Example: "  coppice token usage",
		Args:    cobra.NoArgs,
	}, func(in *invocation) error {
		in.config.Timeout = statusWait
		defer in.table("TOKEN\tSERVER\tREQUESTS\tDENIED\tLIMITED\tCONNECTIONS\tWATCHERS\tCALLS\tBYTES HELD")()
		var failure error
		for _, report := range admin.Servers(in.config).Survey(in.ctx) {
			failure = cmp.Or(failure, report.Err)
			for _, u := range report.Status.GetTokens() {
				in.print(object{
					"token": u.GetName(), "server": report.Address, "requests": u.GetRequests(), "denied": u.GetDenied(), "limited": u.GetLimited(),
					"connections": u.GetConnections(), "watchers": u.GetWatchers(), "calls": u.GetCalls(), "memory_bytes": u.GetMemoryBytes(),
				}, "%s\t%s\t%d\t%d\t%d\t%d\t%d\t%d\t%d", u.GetName(), report.Address, u.GetRequests(), u.GetDenied(), u.GetLimited(),
					u.GetConnections(), u.GetWatchers(), u.GetCalls(), u.GetMemoryBytes())
			}
		}
		return failure
	})
}

func tokenRevokeCommand() *cobra.Command {
	return tokenAdminCommand(&cobra.Command{
		Use:     "revoke NAME",
		Short:   "End a token for good, and free its connections, leases and locks",
		Example: "  coppice token revoke liver",
		Args:    cobra.ExactArgs(1),
	}, func(in *invocation) error {
		token, err := admin.Of(in.client).RevokeToken(in.ctx, in.args[0])
		if err == nil {
			in.print(describeToken(token), "")
		}
		return err
	})
}

func (p *printer) printTokens(tokens ...*api.Token) {
	defer p.table("NAME\tID\tEND\tALLOWS")()
	for _, t := range tokens {
		allows := strings.Join(append(formatGrants(t.GetGrants()), t.GetReferences()...), " ")
		if owner := t.GetOwner(); owner != nil {
			allows += fmt.Sprintf(" as %d:%d", owner.GetUid(), owner.GetGid())
		}
		if len(t.GetAncestors()) > 0 {
			allows += " made by " + t.GetCreator()
		}
		p.print(describeToken(t), "%s\t%s\t%s\t%s", t.GetName(), t.GetId(), tokenEnd(t), p.name(allows))
	}
}

func tokenEnd(t *api.Token) string {
	switch expires := time.UnixMilli(t.GetExpiresMs()); {
	case t.GetRevokedMs() != 0:
		return "revoked " + clock(time.UnixMilli(t.GetRevokedMs()))
	case t.GetSuspended():
		return "suspended"
	case t.GetExpiresMs() == 0:
		return "never expires"
	case expires.After(time.Now()):
		return "expires " + clock(expires)
	default:
		return "expired " + clock(expires)
	}
}

func describeToken(t *api.Token) object {
	o := object{
		"name": t.GetName(), "id": t.GetId(), "creator": t.GetCreator(), "suspended": t.GetSuspended(),
		"allow": formatGrants(t.GetGrants()), "references": append([]string{}, t.GetReferences()...),
		"ancestors": append([]string{}, t.GetAncestors()...),
	}
	if owner := t.GetOwner(); owner != nil {
		o["uid"], o["gid"] = owner.GetUid(), owner.GetGid()
	}
	for name, ms := range map[string]int64{"created": t.GetCreatedMs(), "expires": t.GetExpiresMs(), "revoked": t.GetRevokedMs()} {
		if ms != 0 {
			o[name] = time.UnixMilli(ms).UTC()
		}
	}
	return o
}

var rightNames = []string{"read", "write", "delete", "admin"}

func rightsIn(g *api.Grant) map[string]*bool {
	return map[string]*bool{"read": &g.Read, "write": &g.Write, "delete": &g.Delete, "admin": &g.Admin}
}

func formatGrants(grants []*api.Grant) (words []string) {
	for _, g := range grants {
		var names []string
		for _, name := range rightNames {
			if *rightsIn(g)[name] {
				names = append(names, name)
			}
		}
		words = append(words, strings.Join(names, ",")+":"+g.GetPath())
	}
	return words
}

// grantsValue is a flag that adds a grant each time that it is given.
type grantsValue []*api.Grant

func (v *grantsValue) String() string { return strings.Join(formatGrants(*v), " ") }
func (v *grantsValue) Type() string   { return "RIGHTS:PATH" }

func (v *grantsValue) Set(text string) error {
	names, path, ok := strings.Cut(text, ":")
	if !ok {
		return errors.New("it needs a path, as in read,write:/projects/liver")
	}
	if err := refuseOpenEnd(path); err != nil {
		return err
	}
	g := &api.Grant{Path: path}
	for name := range strings.SplitSeq(names, ",") {
		right := rightsIn(g)[name]
		if right == nil {
			return fmt.Errorf("%q is not one of %s", name, strings.Join(rightNames, ", "))
		}
		*right = true
	}
	*v = append(*v, g)
	return api.CheckPath(path)
}
