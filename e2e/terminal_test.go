package e2e

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/creack/pty"

	"meshlock/e2e/harness"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/localnet"
)

// A person at a terminal, running one command.
type person struct {
	t      *testing.T
	cmd    *exec.Cmd
	tty    *os.File
	unread []byte
}

func sitDown(t *testing.T, dir string, args ...string) *person {
	cmd := exec.CommandContext(harness.Context(t), harness.Binary, args...)
	cmd.Dir = dir
	p := &person{t: t, cmd: cmd, tty: harness.Must(pty.Start(cmd))(t)}
	t.Cleanup(func() { p.tty.Close() })
	return p
}

// answer waits for a prompt, types a line, and returns what came before the prompt.
func (p *person) answer(prompt, line string) string {
	p.t.Helper()
	for !bytes.Contains(p.unread, []byte(prompt)) {
		chunk := make([]byte, 4096)
		n, err := p.tty.Read(chunk)
		if p.unread = append(p.unread, chunk[:n]...); err != nil {
			p.t.Fatalf("no prompt %q in:\n%s", prompt, p.unread)
		}
	}
	before, after, _ := bytes.Cut(p.unread, []byte(prompt))
	p.unread = after
	fmt.Fprintln(p.tty, line)
	return string(before)
}

func (p *person) exitCode() int {
	_ = p.cmd.Wait() // the code is what matters
	return p.cmd.ProcessState.ExitCode()
}

func TestC19InitOnATerminalWaitsForASecretToBeTypedBack(t *testing.T) {
	t.Parallel()
	n := localnet.New(localnet.Config{Binary: harness.Binary, Dir: t.TempDir()})
	args := []string{"init"}
	for _, node := range []*localnet.Node{n.NewNode(home.Replica, "r"), n.NewNode(home.Signer, "s")} {
		if err := node.Keygen(t.Context()); err != nil {
			t.Fatal(err)
		}
		args = append(args, node.Dir.CardPath())
	}
	founded := func() bool {
		_, err := os.Stat(filepath.Join(n.Dir, "genesis"))
		return err == nil
	}

	doubtful := sitDown(t, n.Dir, args...)
	doubtful.answer("[y/N]", "")
	if doubtful.exitCode() != 1 || founded() {
		t.Fatal("init went ahead without a yes")
	}

	careless := sitDown(t, n.Dir, args...)
	careless.answer("[y/N]", "y")
	careless.answer("once they are stored", "")
	for range 3 {
		careless.answer("Disablement secret:", strings.Repeat("0", 64))
	}
	if careless.exitCode() != 3 || founded() {
		t.Fatal("init finished though no secret was read back")
	}

	careful := sitDown(t, n.Dir, args...)
	careful.answer("[y/N]", "y")
	secret := regexp.MustCompile(`meshlock-secret-1-\w+`).FindString(careful.answer("once they are stored", ""))
	careful.answer("Disablement secret:", strings.ToUpper(secret[:40]+" "+secret[40:]))
	if careful.exitCode() != 0 || !founded() {
		t.Fatal("init did not finish")
	}
	harness.Must(n.Run(t.Context(), secret, "disablement", "check", "--genesis", "genesis"))(t)
}

func TestNamesPutNoControlCodesOnATerminal(t *testing.T) {
	t.Parallel()
	ctx, n := harness.Context(t), harness.Network(t, 1, 1)
	const hostile, invisible = "x\x1b]0;owned\a\u009b\r", "till\u200b\u200f"
	harness.Must(harness.Join(ctx, n, n.Signers[0], invisible, invisible))(t)
	for _, args := range [][]string{
		{"list"}, {"list", "--json"}, {"log"}, {"show", invisible}, {"revoke", invisible}, {"why", hostile, invisible}, {"show", hostile, "--json"},
		{hostile}, {"--" + hostile}, {"token", "--depot", hostile}, {"signer", "votes", hostile, "1"}, {"approve", hostile},
	} {
		out, err := n.Signers[0].Run(ctx, "", args...)
		text := string(out)
		if failure, failed := err.(*localnet.Failure); failed { //nolint:errorlint // Run returns it unwrapped
			text += failure.Stderr
		}
		if text == "" || strings.ContainsAny(text, "\x1b\a\u009b\r\u200b\u200f") {
			t.Errorf("%q printed %q", args, text)
		}
	}
}
