package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/pflag"

	"github.com/coppicefs/coppice/client"
)

const (
	helperUsage  = "usage: mount -t coppice HOST:PORT[,HOST:PORT...][:/PATH] DIR [-o OPTIONS]"
	helperSpool  = "/var/spool/coppice"
	helperLogDir = "/var/log/coppice"
)

// Options of fstab, by what becomes of them.
var (
	// These become flags of `coppice mount`, with a hyphen for the underscore.
	valueOptions = []string{"at", "cache", "timeout", "disk_cache", "metrics"}
	pathOptions  = []string{"spool", "cache_dir"}
	// These are for mount(8) and systemd, or say what holds anyway.
	ignoredOptions = []string{
		"defaults", "auto", "noauto", "nofail", "_netdev", "comment",
		"nosuid", "nodev", "exec", "async", "atime", "noatime", "nodiratime", "relatime",
	}
)

// optionPattern matches one option of a list. A comma between quotes, as in an SELinux label, does not end it.
var optionPattern = regexp.MustCompile(`("[^"]*"|[^,])+`)

// fstabEntry is what mount(8) asks for, in the terms of `coppice mount`.
type fstabEntry struct {
	dir       string
	flags     []string
	servers   string
	ca        string
	tokenFile string
	log       string
	fake      bool // Check the entry, and mount nothing.
}

// mountHelper is the program when mount(8) runs it as mount.coppice. It returns once the mount can be used.
func mountHelper(args []string) error {
	entry, err := parseFstabEntry(args)
	if err != nil || entry.fake {
		return err
	}
	return entry.start()
}

func parseFstabEntry(args []string) (fstabEntry, error) {
	flags := pflag.NewFlagSet(mountHelperName, pflag.ContinueOnError)
	flags.SetOutput(io.Discard)
	options := flags.StringArrayP("options", "o", nil, "")
	sloppy := flags.BoolP("sloppy", "s", false, "")
	fake := flags.BoolP("fake", "f", false, "")
	flags.BoolP("no-mtab", "n", false, "")
	flags.BoolP("verbose", "v", false, "")
	if err := flags.Parse(args); err != nil || flags.NArg() != 2 {
		return fstabEntry{}, errors.New(helperUsage)
	}
	source := flags.Arg(0)
	servers, root, _ := strings.Cut(source, ":/")
	dir, err := filepath.Abs(flags.Arg(1))
	if err != nil {
		return fstabEntry{}, err
	}
	e := fstabEntry{
		dir: dir, servers: servers, fake: *fake,
		// The source is shown as given, since that is how `mount -a` knows what is mounted already.
		flags: []string{"--source=" + source, "--root=" + filepath.Join("/", root), "--spool=" + helperSpool},
		log:   filepath.Join(helperLogDir, strings.ReplaceAll(dir[1:], "/", "-")+".log"),
	}
	for _, option := range optionPattern.FindAllString(strings.Join(*options, ","), -1) {
		if err := e.addOption(option, *sloppy); err != nil {
			return fstabEntry{}, err
		}
	}
	return e, nil
}

func (e *fstabEntry) addOption(option string, sloppy bool) error {
	name, value, _ := strings.Cut(option, "=")
	paths := map[string]*string{"ca": &e.ca, "token_file": &e.tokenFile, "log": &e.log}
	if (paths[name] != nil || slices.Contains(pathOptions, name)) && !filepath.IsAbs(value) {
		return fmt.Errorf("the option %s takes an absolute path", name)
	}
	switch {
	case paths[name] != nil:
		*paths[name] = value
	case slices.Contains(valueOptions, name), slices.Contains(pathOptions, name):
		e.flags = append(e.flags, "--"+strings.ReplaceAll(name, "_", "-")+"="+value)
	case slices.Contains(selinuxOptions, name):
		e.flags = append(e.flags, "--selinux="+option)
	case option == "ro":
		e.flags = append(e.flags, "--read-only")
	case option == "rw": // Of the two, the last counts.
		e.flags = slices.DeleteFunc(e.flags, func(flag string) bool { return flag == "--read-only" })
	case option == "allow_other", option == "no_leases", option == "kernel_names":
		e.flags = append(e.flags, "--"+strings.ReplaceAll(option, "_", "-"))
	case name == "remount":
		return errors.New("options cannot be changed: unmount, and mount again")
	case slices.Contains(ignoredOptions, name), strings.HasPrefix(strings.ToLower(name), "x-"), sloppy:
	default:
		return fmt.Errorf("unknown option %q", name)
	}
	return nil
}

// start runs `coppice mount` in a session of its own, and waits for the line that it prints when it has mounted.
func (e fstabEntry) start() error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(e.log), 0o755); err != nil {
		return err
	}
	log, err := os.OpenFile(e.log, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	logged, _ := log.Seek(0, io.SeekEnd) // The log may be a device, which cannot be read back.

	cmd := exec.Command(self)
	cmd.Args = slices.Concat([]string{"coppice", "mount"}, e.flags, []string{e.dir})
	cmd.Env = append(os.Environ(), client.EnvServer+"="+e.servers, client.EnvCA+"="+e.ca,
		client.EnvToken+"=", client.EnvTokenFile+"="+e.tokenFile)
	cmd.Dir = "/"
	cmd.Stderr = log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	output, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	if _, err := bufio.NewReader(output).ReadString('\n'); err == nil {
		return nil
	}
	exit := cmd.Wait()
	reason, _ := io.ReadAll(io.NewSectionReader(log, logged, 4096))
	return errors.Join(exit, fmt.Errorf("%s says: %s", e.log, strings.TrimSpace(string(reason))))
}
