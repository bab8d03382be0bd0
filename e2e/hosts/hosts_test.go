// Package hosts tests the Debian package on separate hosts, as root.
//
// A host is a set of namespaces with a network, processes and a writable copy
// of the system directories of its own, so installing on one changes nothing
// outside it. The tests skip without root, except in CI.
package hosts

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"meshlock/e2e/short"
	"meshlock/e2e/turn"
	"meshlock/internal/sim/simtest"
)

// patience only bounds a test that has already failed.
const patience = 2 * time.Minute

var scratch string

func TestMain(m *testing.M) {
	if job := os.Getenv(namesVariable); job != "" {
		playForNames(job)
		return
	}
	if os.Getenv(serverVariable) != "" {
		serve()
	}
	short.None(m)
	var err error
	if scratch, err = os.MkdirTemp("", "meshlock-hosts-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(scratch)
	turn.Take()
	m.Run()
}

// need skips the test if this machine cannot run it, but never in CI.
func need(t testing.TB, programs ...string) {
	t.Helper()
	stop := t.Skipf
	if os.Getenv("CI") == "true" {
		stop = t.Fatalf
	}
	for _, program := range append(programs, "dpkg", "ip", "nsenter", "perl", "setpriv", "systemd-sysusers", "systemd-tmpfiles") {
		if _, err := exec.LookPath(program); err != nil {
			stop("needs %s", program)
		}
	}
	if out, err := exec.Command("unshare", "--net", "--mount", "true").CombinedOutput(); err != nil {
		stop("needs root and namespaces: %v: %s", err, out)
	}
}

const version = "9.8.7~test"

var buildPackage = sync.OnceValues(func() (string, error) {
	build := exec.Command("../../packaging/build", scratch, runtime.GOARCH)
	build.Env = append(os.Environ(), "VERSION="+version)
	if out, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w\n%s", err, out)
	}
	return filepath.Join(scratch, "meshlock_"+version+"_"+runtime.GOARCH+".deb"), nil
})

// A site is hosts on one switch, in 10.0.0.0/24, with no way out.
type site struct {
	t     testing.TB
	dir   string // holds each host's working directory
	hub   *host
	hosts map[string]*host
}

type host struct {
	t       testing.TB
	name    string
	address string
	dir     string
	pid     string
}

func newSite(t testing.TB) *site {
	simtest.Parallel(t) // a site has namespaces of its own
	s := &site{t: t, dir: t.TempDir(), hosts: map[string]*host{}}
	s.hub = s.boot("switch")
	s.hub.run("ip link add lan type bridge; ip link set lan up")
	return s
}

// bootScript is process 1 of a host. When its input closes, all others end.
// The directories after its name stay shared with the test, even if they lie in a copied one.
const bootScript = `
mount --make-rprivate /
mount -t proc proc /proc
declare -A shared
for dir in "${@:2}"; do
	exec {fd}<"$dir"
	shared[$dir]=$fd
done
mount -t tmpfs run /run
for dir in etc usr var lib; do
	[ -L /$dir ] && continue
	mkdir -p /run/copy/$dir /run/work/$dir
	mount -t overlay overlay -o lowerdir=/$dir,upperdir=/run/copy/$dir,workdir=/run/work/$dir /$dir
done
mkdir -p /var/lib/meshlock
mount -t tmpfs -o mode=755 state /var/lib/meshlock
for dir in "${!shared[@]}"; do
	mkdir -p "$dir"
	mount --no-canonicalize --bind "/proc/self/fd/${shared[$dir]}" "$dir"
done
rm -f /etc/dpkg/dpkg.cfg.d/* # images of containers leave out manuals
rm -f /usr/sbin/policy-rc.d # and forbid restarts
hostname "$1"
ip link set lo up
echo booted
cat
exit`

func (s *site) boot(name string) *host {
	h := &host{t: s.t, name: name, dir: filepath.Join(s.dir, name)}
	first := exec.Command("bash", "-ec", bootScript, "boot", name, s.dir, scratch, filepath.Dir(must(os.Executable())))
	first.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS | syscall.CLONE_NEWPID | syscall.CLONE_NEWUTS}
	first.Stderr = os.Stderr
	power, output := must(first.StdinPipe()), must(first.StdoutPipe())
	check(os.Mkdir(h.dir, 0o755))
	check(first.Start())
	s.t.Cleanup(func() {
		if s.t.Failed() {
			logs, _ := h.try("tail -n 25 /run/meshlock-*.log")
			s.t.Logf("logs of %s:\n%s", name, logs)
		}
		power.Close()
		_ = first.Wait()
	})
	if _, err := bufio.NewReader(output).ReadString('\n'); err != nil {
		s.t.Fatalf("%s did not boot", name)
	}
	h.pid = strconv.Itoa(first.Process.Pid)
	return h
}

// add boots a host at 10.0.0.n, with the package in its working directory.
func (s *site) add(name string, n int) *host {
	s.t.Helper()
	deb, err := buildPackage()
	if err != nil {
		s.t.Fatal(err)
	}
	h := s.boot(name)
	h.address = fmt.Sprint("10.0.0.", n)
	s.hosts[name] = h
	check(os.Symlink(deb, filepath.Join(h.dir, filepath.Base(deb))))
	s.plug(h, "eth0", n)
	return h
}

// plug gives a host an interface on the switch, at 10.0.0.n.
func (s *site) plug(h *host, device string, n int) {
	s.t.Helper()
	port := fmt.Sprint("port", n)
	s.hub.cable(port, h, device)
	s.hub.run("ip link set %s master lan up", port)
	h.run("ip address add 10.0.0.%d/24 dev %s; ip link set %[2]s up", n, device)
}

// cable joins a new interface of one host to a new one of another.
func (h *host) cable(device string, other *host, theirs string) {
	h.t.Helper()
	cable := exec.Command("nsenter", "--net", "--target", h.pid, "ip", "link", "add", device, "type", "veth", "peer", "name", theirs, "netns", other.pid)
	if out, err := cable.CombinedOutput(); err != nil {
		h.t.Fatalf("%v: %s", err, out)
	}
}

// try runs a script as root, with the stand-ins of testdata/bin in its path.
func (h *host) try(format string, args ...any) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	shell := exec.CommandContext(ctx, "nsenter", "--net", "--mount", "--pid", "--uts", "--target", h.pid,
		"bash", "-eo", "pipefail", "-c", `cd "$HOME"; `+fmt.Sprintf(format, args...))
	shell.Env = []string{"HOME=" + h.dir, "PATH=" + must(filepath.Abs("testdata/bin")) + ":/usr/sbin:/usr/bin:/sbin:/bin"}
	shell.WaitDelay = time.Second
	out, err := shell.CombinedOutput()
	return strings.TrimSpace(string(out)), err
}

func (h *host) run(format string, args ...any) string {
	h.t.Helper()
	out, err := h.try(format, args...)
	if err != nil {
		h.t.Fatalf("on %s: %s\n%v\n%s", h.name, fmt.Sprintf(format, args...), err, out)
	}
	return out
}

// await repeats a script until it succeeds.
func (h *host) await(format string, args ...any) string {
	h.t.Helper()
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if out, err := h.try(format, args...); err == nil {
			return out
		}
	}
	return h.run(format, args...)
}

// refuse runs a script that must fail.
func (h *host) refuse(format string, args ...any) string {
	h.t.Helper()
	out, err := h.try(format, args...)
	if err == nil {
		h.t.Fatalf("on %s this worked: %s\n%s", h.name, fmt.Sprintf(format, args...), out)
	}
	return out
}

func contains(t testing.TB, text string, wanted ...string) {
	t.Helper()
	for _, want := range wanted {
		if !strings.Contains(text, want) {
			t.Errorf("%q is missing from:\n%s", want, text)
		}
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
