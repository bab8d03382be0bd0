package e2e

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"meshlock/e2e/harness"
	"meshlock/internal/operator/localnet"
)

const nobody = 65534

func asNobody() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
}

// sharedDir returns a directory that every user can write to.
func sharedDir(t *testing.T) string {
	dir := t.TempDir()
	if err := errors.Join(os.Chmod(filepath.Dir(dir), 0o755), os.Chmod(dir, 0o777)); err != nil {
		t.Fatal(err)
	}
	return dir
}

// routePaths reads every route from the source, so that a new one is covered too.
func routePaths(t *testing.T) (paths []string) {
	for _, file := range harness.Must(filepath.Glob("../internal/operator/control/*.go"))(t) {
		for _, match := range regexp.MustCompile(`Path: "(/v1/[^"]+)"`).FindAllSubmatch(harness.Must(os.ReadFile(file))(t), -1) {
			paths = append(paths, string(match[1]))
		}
	}
	return paths
}

// postAsNobody connects while this one thread is another user.
func postAsNobody(t *testing.T, node *localnet.Node, path string) string {
	const unchanged = ^uintptr(0)
	runtime.LockOSThread()
	_, _, dropped := syscall.RawSyscall(syscall.SYS_SETRESUID, unchanged, nobody, unchanged)
	conn, err := net.Dial("unix", node.Dir.Path("control.sock"))
	_, _, regained := syscall.RawSyscall(syscall.SYS_SETRESUID, unchanged, 0, unchanged)
	runtime.UnlockOSThread()
	if dropped != 0 || regained != 0 || err != nil {
		t.Fatal(dropped, regained, err)
	}
	defer conn.Close()
	fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: meshlock\r\nContent-Length: 4\r\n\r\nnull", path)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	return string(harness.Must(io.ReadAll(response.Body))(t))
}

// logs reports whether a text comes to stand in a node's log, which is written beside its work.
func logs(t *testing.T, node *localnet.Node, text string) bool {
	for deadline := time.Now().Add(5 * time.Second); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		if strings.Contains(string(harness.Must(os.ReadFile(node.LogPath()))(t)), text) {
			return true
		}
	}
	return false
}

func TestC6OtherUser(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("acting as another user needs root")
	}
	t.Parallel()
	ctx, n := harness.Context(t), harness.Network(t, 1, 1)
	signer := n.Signers[0]
	machine := harness.Must(harness.Join(ctx, n, signer, "till", "leeds"))(t)
	if err := errors.Join(os.Chmod(filepath.Dir(n.Dir), 0o755), os.Chmod(n.Dir, 0o755)); err != nil {
		t.Fatal(err)
	}

	for _, node := range []*localnet.Node{signer, machine, n.Replicas[0]} {
		refused := 0
		for _, path := range routePaths(t) {
			reply := postAsNobody(t, node, path)
			if path == "/v1/status" || strings.Contains(reply, "has no such command") {
				continue
			}
			logged := fmt.Sprintf(`"command":%q,"uid":%d`, path, nobody)
			if refused++; !strings.Contains(reply, `"forbidden"`) || !logs(t, node, logged) {
				t.Errorf("%s on %s was not refused and logged: %s", path, node.Name, reply)
			}
		}
		if refused < 5 {
			t.Errorf("%s was tried with only %d routes", node.Name, refused)
		}
	}

	for _, try := range []struct {
		node *localnet.Node
		args string
		code int
	}{
		{signer, "token create", 6}, {signer, "revoke till", 6}, {signer, "signer passphrase", 6},
		{machine, "leave", 6}, {machine, "rotate", 6}, {machine, "stop", 6}, {machine, "status", 0},
	} {
		cmd := exec.CommandContext(ctx, harness.Binary, append(strings.Fields(try.args), "--yes", "--dir", string(try.node.Dir))...)
		cmd.SysProcAttr, cmd.Dir = asNobody(), "/"
		if out, err := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != try.code {
			t.Errorf("%s: %v, want exit code %d\n%s", try.args, err, try.code, out)
		}
	}
	if status := harness.Must(machine.Client().Status(ctx))(t); !status.Ready || status.Height != 2 {
		t.Errorf("something changed: %+v", status)
	}
}
