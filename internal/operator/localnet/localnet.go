// Package localnet brings up a whole network on this host, as separate
// processes of the meshlock binary, by the same commands that an operator would
// type. The demo and the end-to-end tests use it.
//
// Each node gets a loopback address of its own, from a range that the network
// reserves, so nodes use their usual ports and several networks can run side by side.
package localnet

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
)

// Config describes a network.
type Config struct {
	// Binary is the meshlock program, and Dir an empty directory for the nodes.
	// Both paths are absolute.
	Binary, Dir       string
	Replicas, Signers int
	// SignerNames are more signers, with names of the caller's choice.
	SignerNames []string
	// Init holds more arguments for `meshlock init`.
	Init []string
	// Detach lets the nodes outlive this process.
	Detach bool
	// Launch, if set, starts a node's process in place of cmd.Start.
	Launch func(node *Node, cmd *exec.Cmd) error
}

// Network is a running network.
type Network struct {
	Config
	Replicas, Signers []*Node

	mu      sync.Mutex
	nodes   []*Node
	address netip.Addr
	// reservation keeps other networks out of the range until this one is collected.
	reservation net.Listener
}

// New returns a network that has no nodes yet.
func New(config Config) *Network {
	for {
		address := netip.AddrFrom4([4]byte{127, byte(200 + rand.N(50)), byte(rand.N(256)), 0})
		// An abstract socket's name is unique wherever loopback is shared, and goes with its process.
		reservation, err := net.Listen("unix", "@meshlock-localnet-"+address.String())
		if !errors.Is(err, syscall.EADDRINUSE) {
			return &Network{Config: config, address: address, reservation: reservation}
		}
	}
}

// Start founds a network and waits until it can seal. After an error nothing is left running.
func Start(ctx context.Context, config Config) (*Network, error) {
	n := New(config)
	for i := range config.Replicas {
		n.Replicas = append(n.Replicas, n.NewNode(home.Replica, fmt.Sprint("replica", i+1)))
	}
	for i := range config.Signers {
		n.Signers = append(n.Signers, n.NewNode(home.Signer, fmt.Sprint("signer", i+1)))
	}
	for _, name := range config.SignerNames {
		n.Signers = append(n.Signers, n.NewNode(home.Signer, name))
	}
	err := n.found(ctx)
	if err == nil {
		err = Each(n.nodes, func(node *Node) error { return node.Start("--genesis", n.Genesis()) })
	}
	if err == nil {
		err = Each(n.nodes, func(node *Node) error { return node.AwaitReady(ctx) })
	}
	if err != nil {
		n.Stop()
		return nil, err
	}
	return n, nil
}

func (n *Network) found(ctx context.Context) error {
	if err := Each(n.nodes, func(node *Node) error { return node.Keygen(ctx) }); err != nil {
		return err
	}
	args := append([]string{"init", "--yes", "--genesis", n.Genesis(), "--secrets-dir", n.Secrets()}, n.Init...)
	for _, node := range n.nodes {
		args = append(args, node.Dir.CardPath())
	}
	_, err := n.Run(ctx, "", args...)
	return err
}

// Genesis is the path of the genesis file.
func (n *Network) Genesis() string { return filepath.Join(n.Dir, "genesis") }

// Secrets is the directory that holds the disablement secrets.
func (n *Network) Secrets() string { return filepath.Join(n.Dir, "secrets") }

// SpareAddress returns a loopback address that no node gets.
func (n *Network) SpareAddress() netip.Addr {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.address = n.address.Next()
	return n.address
}

// NewNode gives a node its directory and address. It does not start it.
func (n *Network) NewNode(role home.Role, name string) *Node {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.address = n.address.Next()
	node := &Node{Role: role, Name: name, Dir: home.Dir(filepath.Join(n.Dir, name)), IP: n.address, network: n}
	n.nodes = append(n.nodes, node)
	return node
}

// Nodes lists every node, running or not.
func (n *Network) Nodes() []*Node {
	n.mu.Lock()
	defer n.mu.Unlock()
	return append([]*Node(nil), n.nodes...)
}

// Find returns the node with a name, or nil.
func (n *Network) Find(name string) *Node {
	for _, node := range n.Nodes() {
		if node.Name == name {
			return node
		}
	}
	return nil
}

// Stop kills every node that was started here.
func (n *Network) Stop() {
	for _, node := range n.Nodes() {
		node.Kill()
	}
}

// Token issues a join token on the first signer.
func (n *Network) Token(ctx context.Context, flags ...string) (string, error) {
	token, err := Ask[control.Token](ctx, n.Signers[0], append([]string{"token", "create"}, flags...)...)
	return token.Secret, err
}

// Run runs a command in the network's directory, and returns what it printed. If it fails, the error is a *Failure.
func (n *Network) Run(ctx context.Context, input string, args ...string) ([]byte, error) {
	cmd := exec.CommandContext(ctx, n.Binary, args...)
	var diagnostics bytes.Buffer
	cmd.Dir, cmd.Stdin, cmd.Stderr = n.Dir, strings.NewReader(input), &diagnostics
	out, err := cmd.Output()
	if exit, exited := errors.AsType[*exec.ExitError](err); exited {
		return out, &Failure{args, exit.ExitCode(), strings.TrimSpace(diagnostics.String())}
	}
	return out, err
}

// Failure is a command that ended with an exit code other than 0.
type Failure struct {
	Args   []string
	Code   int
	Stderr string
}

func (f *Failure) Error() string {
	return fmt.Sprintf("`meshlock %s` exited with %d: %s", strings.Join(f.Args, " "), f.Code, f.Stderr)
}

// Ask runs a command on a node and decodes its result, which some commands have even when they fail.
func Ask[R any](ctx context.Context, node *Node, args ...string) (R, error) {
	return decode[R](node.Run(ctx, "", append(args[:len(args):len(args)], "--json")...))
}

func decode[R any](out []byte, err error) (R, error) {
	var envelope struct{ Result R }
	if decodeErr := json.Unmarshal(out, &envelope); err == nil {
		err = decodeErr
	}
	return envelope.Result, err
}

// Each does something to every node at once.
func Each(nodes []*Node, do func(*Node) error) error {
	errs := make([]error, len(nodes))
	var group sync.WaitGroup
	for i, node := range nodes {
		group.Go(func() { errs[i] = do(node) })
	}
	group.Wait()
	for _, err := range errs {
		if err != nil {
			return err
		}
	}
	return nil
}

// Dirs lists the nodes' directories in a network's directory.
func Dirs(dir string) (dirs []home.Dir, err error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		node := home.Dir(filepath.Join(dir, entry.Name()))
		if _, err := node.Config(); err == nil {
			dirs = append(dirs, node)
		}
	}
	return dirs, err
}
