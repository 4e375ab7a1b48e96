package cli_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/coppicefs/coppice/client"
)

// The shell of somebody who has followed the README's tour is pointed at a cluster of their own.
func TestTheTestsTakeNoSettingsFromTheShell(t *testing.T) {
	const inner = "IN_A_SHELL_WITH_SETTINGS"
	if os.Getenv(inner) != "" {
		if ca := os.Getenv(client.EnvCA); ca != "" {
			t.Errorf("the commands of the tests would trust %s", ca)
		}
		return
	}
	program, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	cmd := exec.CommandContext(t.Context(), program, "-test.run=^"+t.Name()+"$")
	cmd.Env = append(cmd.Environ(), inner+"=1", client.EnvCA+"=/another/ca.pem")
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}
