package brake

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"meshlock/e2e/turn"
)

const fileVariable = "BRAKE_TEST_FILE"

// TestMain is also the child, which makes the sync named on each line of its input and prints the outcome.
func TestMain(m *testing.M) {
	path := os.Getenv(fileVariable)
	if path == "" {
		turn.Take()
		os.Exit(m.Run())
	}
	file, err := os.Create(path)
	for lines := bufio.NewScanner(os.Stdin); err == nil && lines.Scan(); {
		call := map[string]func(int) error{"fsync": syscall.Fsync, "fdatasync": syscall.Fdatasync}[lines.Text()]
		fmt.Println(call(int(file.Fd())))
	}
}

type child struct {
	*exec.Cmd
	input    io.Writer
	outcomes chan string
}

func startChild(t *testing.T, b *Brake) *child {
	c := &child{Cmd: exec.CommandContext(t.Context(), os.Args[0]), outcomes: make(chan string, 1)}
	c.Env = append(os.Environ(), fileVariable+"="+filepath.Join(t.TempDir(), "file"))
	c.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	c.input, _ = c.StdinPipe()
	output, _ := c.StdoutPipe()
	if err := b.Start(c.Cmd); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Wait() })
	go func() {
		defer close(c.outcomes)
		for lines := bufio.NewScanner(output); lines.Scan(); {
			c.outcomes <- lines.Text()
		}
	}()
	return c
}

func (c *child) sync(call string) <-chan string {
	fmt.Fprintln(c.input, call)
	return c.outcomes
}

func TestAChildsSyncsAreSlowedAndFailed(t *testing.T) {
	var b Brake
	c := startChild(t, &b)
	for _, call := range []string{"fsync", "fdatasync"} {
		const delay = 50 * time.Millisecond
		release, began := b.Slow(delay), time.Now()
		if got := <-c.sync(call); got != "<nil>" || time.Since(began) < delay {
			t.Errorf("a slow %s gave %q after %v", call, got, time.Since(began))
		}
		release()
		release = b.Fail(syscall.EIO)
		if got := <-c.sync(call); got != syscall.EIO.Error() {
			t.Errorf("a failing %s gave %q", call, got)
		}
		release()
		if got := <-c.sync(call); got != "<nil>" {
			t.Errorf("a released %s gave %q", call, got)
		}
	}
}

func TestAHungSyncEndsWithTheLastFaultOrTheChild(t *testing.T) {
	var b Brake
	c, killed := startChild(t, &b), startChild(t, &b)
	first, second := b.Hang(), b.Hang()
	c.sync("fsync")
	killed.sync("fsync")
	first()
	select {
	case got := <-c.outcomes:
		t.Fatalf("a hung sync gave %q", got)
	case <-time.After(100 * time.Millisecond):
	}
	_ = killed.Process.Kill()
	if got, open := <-killed.outcomes; open {
		t.Errorf("a killed child said %q", got)
	}
	second()
	if got := <-c.outcomes; got != "<nil>" {
		t.Errorf("a released sync gave %q", got)
	}
}

func TestTheParentsOwnSyncsPass(t *testing.T) {
	var b Brake
	startChild(t, &b)
	defer b.Fail(syscall.EIO)()
	dir, err := os.Open(t.TempDir())
	if err == nil {
		err = errors.Join(dir.Sync(), dir.Close())
	}
	if err != nil {
		t.Error(err)
	}
}

func TestAMissingProgramIsNamed(t *testing.T) {
	missing := filepath.Join(t.TempDir(), "missing")
	if err := new(Brake).Start(exec.Command(missing)); err == nil || !strings.Contains(err.Error(), missing) {
		t.Errorf("got %v", err)
	}
}
