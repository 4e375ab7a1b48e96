package cli

import (
	"reflect"
	"testing"
)

func TestAnFstabEntryBecomesFlags(t *testing.T) {
	const source = "a:7300,[::1]:7300:/projects/liver/"
	options := "ro,_netdev,x-systemd.automount,allow_other,disk_cache=1GiB,token_file=/etc/t,ca=/etc/ca.pem"
	got, err := parseFstabEntry([]string{source, "/mnt/liver", "-n", "-o", options})
	want := fstabEntry{
		dir: "/mnt/liver", servers: "a:7300,[::1]:7300", ca: "/etc/ca.pem", tokenFile: "/etc/t", log: "/var/log/coppice/mnt-liver.log",
		flags: []string{"--source=" + source, "--root=/projects/liver", "--spool=/var/spool/coppice", "--read-only", "--allow-other", "--disk-cache=1GiB"},
	}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v and %v, want %+v", got, err, want)
	}
	if err := mountCommand().ParseFlags(got.flags); err != nil {
		t.Error(err)
	}
	for _, option := range []string{"noexec", "remount", "token=secret", "spool=relative"} {
		if _, err := parseFstabEntry([]string{source, "/mnt", "-o", option}); err == nil {
			t.Errorf("the option %s was accepted", option)
		}
	}
}

func TestSELinuxLabelsArePassedOnWithTheirCommas(t *testing.T) {
	const options = `,fscontext=system_u:object_r:fusefs_t:s0,context="system_u:object_r:container_file_t:s0:c1,c2",,ro`
	entry, err := parseFstabEntry([]string{"a:7300", "/mnt", "-o", options})
	if err != nil {
		t.Fatal(err)
	}
	cmd := mountCommand()
	if err := cmd.ParseFlags(entry.flags); err != nil {
		t.Fatal(err)
	}
	const want = "context=system_u:object_r:container_file_t:s0:c1,c2 fscontext=system_u:object_r:fusefs_t:s0"
	if cmd.Flag("selinux").Value.String() != want || !cmd.Flag("read-only").Changed {
		t.Errorf("the flags are %q", entry.flags)
	}
	for _, bad := range []string{"context", "context=", "suid=1", `context=a",suid,context="b`} {
		if err := mountCommand().ParseFlags([]string{"--selinux", bad}); err == nil {
			t.Errorf("--selinux %s was accepted", bad)
		}
	}
}
