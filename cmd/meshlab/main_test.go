package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"meshlock/e2e/short"
	"meshlock/e2e/turn"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/report"
)

var scenarios = flag.String("scenarios", "", "also run these scenarios of ../../scenarios, separated by commas")

// bin holds the two programs, side by side as they are shipped.
var bin string

func TestMain(m *testing.M) {
	flag.Parse()
	short.None(m)
	code, err := withPrograms(m.Run)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		code = 1
	}
	os.Exit(code)
}

func withPrograms(run func() int) (code int, err error) {
	if bin, err = os.MkdirTemp("", "meshlab-test"); err != nil {
		return 0, err
	}
	defer os.RemoveAll(bin)
	if output, err := exec.Command("go", "build", "-o", bin, "meshlock/cmd/meshlab", "meshlock/cmd/meshlock").CombinedOutput(); err != nil {
		return 0, fmt.Errorf("%w\n%s", err, output)
	}
	turn.Take()
	return run(), nil
}

func meshlab(t *testing.T, args ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), filepath.Join(bin, "meshlab"), args...)
	command.Env = append(os.Environ(), "XDG_CACHE_HOME="+filepath.Join(bin, "cache"))
	return command
}

func expectExit(t *testing.T, want int, args ...string) string {
	t.Helper()
	command := meshlab(t, args...)
	output, _ := command.CombinedOutput()
	if got := command.ProcessState.ExitCode(); got != want {
		t.Fatalf("meshlab %s exited with %d, want %d:\n%s", strings.Join(args, " "), got, want, output)
	}
	return string(output)
}

func readReport(t *testing.T, dir string) (r report.Report, raw []byte) {
	t.Helper()
	raw, err := os.ReadFile(filepath.Join(dir, "report.json"))
	if err = errors.Join(err, json.Unmarshal(raw, &r)); err != nil {
		t.Fatal(err)
	}
	return r, raw
}

func TestARunPassesAndItsRecordAloneGivesTheSameReport(t *testing.T) {
	out := t.TempDir()
	expectExit(t, 0, "run", "testdata/small.json", "--out", out)
	r, first := readReport(t, out)
	if r.Intruders.Tried != 6 || r.Revocation.Count == 0 || r.Recovery.Count == 0 || r.MachinesAtHead != r.Machines {
		t.Errorf("the report lacks what the scenario calls for:\n%s", first)
	}
	if left := processesOf(out); len(left) > 0 {
		t.Errorf("processes were left: %q", left)
	}

	copied := t.TempDir()
	if err := os.CopyFS(filepath.Join(copied, record.Dir), os.DirFS(filepath.Join(out, record.Dir))); err != nil {
		t.Fatal(err)
	}
	expectExit(t, 0, "check", copied)
	if _, second := readReport(t, copied); !bytes.Equal(first, second) {
		t.Errorf("checking again gave another report:\n%s\n%s", first, second)
	}

	// Half of a worker's record cannot be read, and without all of it samples are missing.
	for i, want := range []int{exitError, exitBroken} {
		if err := os.Remove(filepath.Join(copied, record.Dir, []string{"worker-0.steps", "worker-0.jsonl"}[i])); err != nil {
			t.Fatal(err)
		}
		expectExit(t, want, "check", copied)
	}

	if output := expectExit(t, exitError, "run", "testdata/small.json", "--out", out); !strings.Contains(output, "already holds a run") {
		t.Errorf("a second run into one directory said %q", output)
	}
}

func TestAReplicaCanBeRolledBackToAWipedDisk(t *testing.T) {
	expectExit(t, 0, "run", "testdata/wiped-rollback.json", "--out", t.TempDir())
}

// One event fits a signer's tickets, and the other takes approvals.
func TestSuspendedMachinesAreShutOutAndComeBack(t *testing.T) {
	out := t.TempDir()
	expectExit(t, 0, "run", "testdata/suspensions.json", "--out", out)
	if r, raw := readReport(t, out); r.Resume.Count != 3+17 || r.Enforced.Count == 0 {
		t.Errorf("the report does not show what the scenario asks for:\n%s", raw)
	}
}

// The server has enough callers to offer them its next key, and the checker holds each payload to P1.
func TestCallersGoOnThroughAServersRotation(t *testing.T) {
	out := t.TempDir()
	expectExit(t, 0, "run", "testdata/disturbed.json", "--out", out)
	if r, raw := readReport(t, out); r.Gap.Count != 30 {
		t.Errorf("the report does not show what the scenario asks for:\n%s", raw)
	}
}

func TestARunWithBadDisksFreezesAndDistantServers(t *testing.T) {
	out := t.TempDir()
	expectExit(t, 0, "run", "testdata/ailing.json", "--out", out)
	// No seal is made in less than the round trip between two servers.
	const running, joins, leastRoundTrip = 48, 3, 40
	if r, raw := readReport(t, out); r.Setup.Disk != "memory" || r.Machines > running+joins || r.Revocation.P50 < leastRoundTrip {
		t.Errorf("the report does not show what the scenario asks for:\n%s", raw)
	}
}

func TestARunAcrossHosts(t *testing.T) {
	// Addresses of this process's own keep it clear of other runs on the host.
	subnet := fmt.Sprintf("127.%d.%d.", 1+os.Getpid()/256%63, os.Getpid()%256)
	conductor, dir := net.JoinHostPort(subnet+"100", "1900"), t.TempDir()
	roles := []string{"replica", "replica", "replica", "signers", "machines", "machines", "machines"}
	failures := make(chan error, len(roles))
	startHost := func(i int) {
		host := meshlab(t, "host", "--conductor", conductor, "--address", fmt.Sprint(subnet, i+1), "--role", roles[i], "--dir", filepath.Join(dir, fmt.Sprint(i)))
		go func() {
			output, err := host.CombinedOutput()
			if err != nil {
				err = fmt.Errorf("host %d: %w: %s", i, err, output)
			}
			failures <- err
		}()
	}
	// The last two are listed as late. One of them comes early all the same.
	last, out, late := len(roles)-1, filepath.Join(dir, "out"), filepath.Join(dir, "late")
	for i := range last {
		startHost(i)
	}
	run := meshlab(t, "run", "testdata/small.json", "--out", out, "--hosts", fmt.Sprint(len(roles)-2), "--late-hosts", late, "--listen", conductor, "--disk", "memory")
	progress, err := run.StderrPipe()
	summary := new(bytes.Buffer)
	run.Stdout = summary
	if err = errors.Join(err, os.WriteFile(late, fmt.Appendf(nil, "%s6 %d\n%[1]s7 %[2]d\n", subnet, runtime.NumCPU()), 0o600), run.Start()); err != nil {
		t.Fatal(err)
	}
	for lines := bufio.NewScanner(progress); lines.Scan(); t.Log(lines.Text()) {
		if strings.HasSuffix(lines.Text(), "waiting for the 2 late hosts") {
			startHost(last)
		}
	}
	if err := run.Wait(); err != nil {
		t.Fatalf("%v\n%s", err, summary)
	}
	for range roles {
		if err := <-failures; err != nil {
			t.Error(err)
		}
	}
	if r, raw := readReport(t, out); r.Setup.Hosts != len(roles) || r.Setup.Disk != "memory" {
		t.Errorf("the report does not describe the set-up:\n%s", raw)
	}
}

func TestNoChildOutlivesAKilledConductor(t *testing.T) {
	out := t.TempDir()
	command := meshlab(t, "run", "testdata/small.json", "--out", out)
	startUntilReady(t, command)
	const conductorServersAndWorker = 1 + 3 + 4 + 1
	if running := processesOf(out); len(running) != conductorServersAndWorker {
		t.Errorf("want %d processes, got %q", conductorServersAndWorker, running)
	}
	_ = command.Process.Kill()
	_ = command.Wait()
	for deadline := time.Now().Add(time.Minute); len(processesOf(out)) > 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("processes were left: %q", processesOf(out))
		}
	}
}

// startUntilReady starts a run, and returns the rest of its progress once the fleet is set up.
func startUntilReady(t *testing.T, run *exec.Cmd) *bufio.Scanner {
	progress, err := run.StderrPipe()
	if err = errors.Join(err, run.Start()); err != nil {
		t.Fatal(err)
	}
	lines := bufio.NewScanner(progress)
	for lines.Scan() && !strings.HasSuffix(lines.Text(), "  ready") {
		t.Log(lines.Text())
	}
	return lines
}

// processesOf returns the command lines that name a run's directory, by their process IDs.
func processesOf(dir string) map[string]string {
	found := map[string]string{}
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		if line, _ := os.ReadFile(path); bytes.Contains(line, []byte(dir)) {
			found[filepath.Base(filepath.Dir(path))] = strings.ReplaceAll(string(line), "\x00", " ")
		}
	}
	return found
}

func TestBadArgumentsAreNamed(t *testing.T) {
	out := filepath.Join(t.TempDir(), "out")
	for want, args := range map[string][]string{
		`"out" not set`:   {"run", "testdata/small.json"},
		"no such file":    {"run", "testdata/missing.json", "--out", out},
		`--disk is "ssd"`: {"run", "testdata/small.json", "--out", out, "--disk", "ssd"},
		`"--memory" flag`: {"run", "testdata/small.json", "--out", out, "--memory", "-1"},
		"at least 15s":    {"run", "testdata/small.json", "--out", out, "--patience", "1s"},
		"[listen]":        {"run", "testdata/small.json", "--out", out, "--hosts", "3"},
		"line 1 of":       {"run", "testdata/small.json", "--out", out, "--hosts", "3", "--listen", "127.0.0.1:0", "--late-hosts", "testdata/small.json"},
		`--role is "cat"`: {"host", "--conductor", "127.0.0.1:1", "--address", "127.0.0.1", "--role", "cat", "--dir", out},
		record.Dir:        {"check", out},
	} {
		if output := expectExit(t, exitError, args...); !strings.Contains(output, want) {
			t.Errorf("meshlab %s said %q, want %q", strings.Join(args, " "), output, want)
		}
	}
	if _, err := os.Stat(out); err == nil {
		t.Error("a refused command made its directory")
	}
}

func TestScenarios(t *testing.T) {
	if *scenarios == "" {
		t.Skip("name scenarios with -scenarios smoke,everything")
	}
	for name := range strings.SplitSeq(*scenarios, ",") {
		t.Run(name, func(t *testing.T) {
			t.Log(expectExit(t, 0, "run", filepath.Join("..", "..", "scenarios", name+".json"), "--out", t.TempDir()))
		})
	}
}
