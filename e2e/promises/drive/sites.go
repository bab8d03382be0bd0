package drive

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"meshlock/e2e/promises/record"
)

// A namespace is a network namespace that lasts as long as its file is open. The nil namespace is this process's own.
type namespace struct{ file *os.File }

// onOwnThread lets a function change its thread's network namespace, and changes it back.
func onOwnThread(f func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	own, err := os.Open("/proc/thread-self/ns/net")
	if err != nil {
		return err
	}
	defer own.Close()
	if err := unix.Setns(int(own.Fd()), unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("network namespaces need root: %w", err)
	}
	failure := f()
	if err := unix.Setns(int(own.Fd()), unix.CLONE_NEWNET); err != nil {
		panic(err) // it has just worked, and no goroutine may have this thread now
	}
	return failure
}

func newNamespace() (*namespace, error) {
	n := new(namespace)
	return n, onOwnThread(func() (err error) {
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return err
		}
		n.file, err = os.Open("/proc/thread-self/ns/net")
		return err
	})
}

// CanMakeSites says why this host cannot run a Firm, if so.
func CanMakeSites() error {
	n, err := newNamespace()
	if err != nil {
		return err
	}
	defer n.file.Close()
	return n.run("ip link set lo up; nft list ruleset")
}

func (n *namespace) path() string { return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), n.file.Fd()) }

// inside calls a function whose sockets then belong to the namespace.
func (n *namespace) inside(f func() error) error {
	if n == nil {
		return f()
	}
	return onOwnThread(func() error {
		if err := unix.Setns(int(n.file.Fd()), unix.CLONE_NEWNET); err != nil {
			return err
		}
		return f()
	})
}

// DialContext takes only an IP address, since a name would be resolved and dialled on other threads.
func (n *namespace) DialContext(ctx context.Context, network, address string) (conn net.Conn, err error) {
	if _, err := netip.ParseAddrPort(address); err != nil {
		return nil, err
	}
	err = n.inside(func() error {
		conn, err = new(net.Dialer).DialContext(ctx, network, address)
		return err
	})
	return conn, err
}

// Dial implements proxy.Dialer.
func (n *namespace) Dial(network, address string) (net.Conn, error) {
	return n.DialContext(context.Background(), network, address)
}

func (n *namespace) listen(address string) (listener net.Listener, err error) {
	err = n.inside(func() error {
		listener, err = net.Listen("tcp", address)
		return err
	})
	return listener, err
}

// confine makes a command run in the namespace, under the process ID that it starts with.
func (n *namespace) confine(cmd *exec.Cmd) {
	cmd.Args = append([]string{"nsenter", "--net=" + n.path(), cmd.Path}, cmd.Args[1:]...)
	cmd.Path, cmd.Err = exec.LookPath("nsenter")
}

func (n *namespace) run(format string, args ...any) error {
	script := fmt.Sprintf(format, args...)
	cmd := exec.Command("sh", "-ec", script)
	n.confine(cmd)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", script, err, out)
	}
	return nil
}

// An internet is a router between sites, with no way out of its namespaces.
type internet struct {
	*namespace
	mu    sync.Mutex
	sites map[string]*site
	hosts map[string]*host
}

// A site is a router with hosts behind it. The router of site N is at 198.18.N.2.
type site struct {
	*namespace
	name, kind string
	number     int
	// lan is the first three bytes of its hosts' addresses. All sites behind NAT have the same.
	lan   string
	hosts int
}

// A host runs one node at a time.
type host struct {
	*namespace
	site *site
	ip   netip.Addr
}

const forwarding = "ip link set lo up; echo 1 >/proc/sys/net/ipv4/ip_forward\n"

func newInternet() (*internet, error) {
	n, err := newNamespace()
	if err != nil {
		return nil, err
	}
	return &internet{namespace: n, sites: map[string]*site{}, hosts: map[string]*host{}}, n.run(forwarding)
}

func (i *internet) close() {
	i.file.Close()
	for _, s := range i.sites {
		s.file.Close()
	}
	for _, h := range i.hosts {
		h.file.Close()
	}
}

// natRules let nothing in unasked. They take an option of the NAT, and one more rule for what passes through.
const natRules = `nft 'table ip router {
	chain out { type nat hook postrouting priority srcnat; oifname "wan" masquerade %s; }
	chain in { type filter hook input priority filter; iifname "wan" ct state new drop; }
	chain through { type filter hook forward priority filter; iifname "wan" ct state new drop; %s }
}'`

func (i *internet) addSite(name, kind string) error {
	n, err := newNamespace()
	if err != nil {
		return err
	}
	s := &site{namespace: n, name: name, kind: kind, number: len(i.sites) + 1, lan: "192.168.1"}
	if kind == record.Public {
		s.lan = fmt.Sprint("198.19.", s.number)
	}
	i.sites[name] = s
	err = errors.Join(
		i.run("ip link add site%d type veth peer name wan netns %s; ip address add 198.18.%[1]d.1/24 dev site%[1]d; ip link set site%[1]d up", s.number, s.path()),
		s.run(forwarding+`ip address add 198.18.%d.2/24 dev wan; ip link set wan up; ip route add default via 198.18.%[1]d.1
			ip link add lan type bridge; ip address add %s.1/24 dev lan; ip link set lan address 02:00:00:00:00:01 up`, s.number, s.lan))
	switch kind {
	case record.Public:
		return errors.Join(err, i.run("ip route add %s.0/24 via 198.18.%d.2", s.lan, s.number))
	case record.RandomNAT:
		return errors.Join(err, s.run(natRules, "fully-random", ""))
	case record.NoUDP:
		return errors.Join(err, s.run(natRules, "", `oifname "wan" meta l4proto udp drop;`))
	}
	return errors.Join(err, s.run(natRules, "", ""))
}

func (i *internet) addHost(name string, s *site) (*host, error) {
	n, err := newNamespace()
	if err != nil {
		return nil, err
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	s.hosts++
	h := &host{n, s, netip.MustParseAddr(fmt.Sprint(s.lan, ".", s.hosts+1))}
	i.hosts[name] = h
	if s.kind == record.EasyNAT { // Linux alone gives a host another port wherever a neighbour has taken its usual one
		err = s.run(`nft 'insert rule ip router out oifname "wan" ip saddr %s udp sport 7412 masquerade to :%d'`, h.ip, 20000+s.hosts)
	}
	return h, errors.Join(err,
		s.run("ip link add port%d type veth peer name eth0 netns %s; ip link set port%[1]d master lan up", s.hosts, h.path()),
		h.run("ip link set lo up; ip address add %s/24 dev eth0; ip link set eth0 up; ip route add default via %s.1", h.ip, s.lan))
}

// hostOf finds a node's host. The guests that follow each other on one host differ only after a hyphen. Without an internet it has no namespace.
func (i *internet) hostOf(node string) host {
	if i == nil {
		return host{}
	}
	name, _, _ := strings.Cut(node, "-")
	i.mu.Lock()
	defer i.mu.Unlock()
	return *i.hosts[name]
}

// outside is where strangers and the API's callers are.
func (i *internet) outside() *namespace {
	if i == nil {
		return nil
	}
	return i.namespace
}

// cut drops every packet between a site and the others, in silence. The API's callers still reach it.
func (i *internet) cut(s *site) error {
	return i.run(`nft 'table ip cut%d { chain through { type filter hook forward priority filter; iifname "site%[1]d" drop; oifname "site%[1]d" drop; }
		chain out { type filter hook output priority filter; oifname "site%[1]d" meta l4proto udp drop; }; }'`, s.number)
}

func (i *internet) mend(s *site) error { return i.run("nft delete table ip cut%d", s.number) }
