package localnet

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"syscall"
	"time"

	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
)

const (
	replicaPort = 7410
	agentPort   = 7411
	pollEvery   = 20 * time.Millisecond
)

// Node is one replica, signer or machine.
type Node struct {
	Role home.Role
	Name string
	Dir  home.Dir
	// IP is its loopback address. Its other ports are free for the caller.
	IP netip.Addr

	network *Network
	process *os.Process
	exited  chan struct{}
}

// At returns a host:port on the node's address.
func (node *Node) At(port uint16) string { return netip.AddrPortFrom(node.IP, port).String() }

// Listen returns where a replica or machine takes links.
func (node *Node) Listen() string {
	if node.Role == home.Replica {
		return node.At(replicaPort)
	}
	return node.At(agentPort)
}

// LogPath is the file that the node logs to.
func (node *Node) LogPath() string { return string(node.Dir) + ".log" }

// Client returns a client of the node's control socket.
func (node *Node) Client() *control.Client { return control.Dial(string(node.Dir)) }

// Run runs a command with the node's directory.
func (node *Node) Run(ctx context.Context, input string, args ...string) ([]byte, error) {
	return node.network.Run(ctx, input, append(args[:len(args):len(args)], "--dir", string(node.Dir))...)
}

// Keygen makes the keys of a replica, or the unencrypted ones of a signer.
func (node *Node) Keygen(ctx context.Context) error {
	args := []string{"signer", "keygen", "--unencrypted", "--name", node.Name}
	if node.Role == home.Replica {
		args = []string{"replica", "keygen", "--address", node.Listen()}
	}
	_, err := node.Run(ctx, "", args...)
	return err
}

// Start runs the node's role with some more flags. An agent always stays in userspace.
func (node *Node) Start(flags ...string) error {
	args := []string{string(node.Role), "run", "--dir", string(node.Dir)}
	if node.Role == home.Agent {
		args = append(args, "--userspace")
		if !slices.Contains(flags, "--listen") {
			args = append(args, "--listen", node.Listen())
		}
	}
	log, err := os.OpenFile(node.LogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(node.network.Binary, append(args, flags...)...)
	cmd.Dir = node.network.Dir
	cmd.Stderr, cmd.SysProcAttr = log, &syscall.SysProcAttr{Setsid: true}
	if !node.network.Detach {
		cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
	}
	start := cmd.Start
	if launch := node.network.Launch; launch != nil {
		start = func() error { return launch(node, cmd) }
	}
	started, exited := make(chan error), make(chan struct{})
	go func() {
		// Pdeathsig is sent when the thread that forked ends, so no other goroutine may have that thread.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := start()
		if started <- err; err == nil {
			_ = cmd.Wait() // its log says why
			close(exited)
		}
	}()
	if err := <-started; err != nil {
		return err
	}
	node.process, node.exited = cmd.Process, exited
	return nil
}

// Kill ends the node as a crash would, if it is running.
func (node *Node) Kill() {
	if node.process != nil {
		_ = node.process.Kill() // it may have ended already
		<-node.exited
		node.process = nil
	}
}

// Freeze stops the node with its sockets open.
func (node *Node) Freeze() error { return node.Signal(syscall.SIGSTOP) }

// Signal sends a signal to the running node.
func (node *Node) Signal(signal os.Signal) error { return node.process.Signal(signal) }

// Await waits until the node's status meets a condition.
func (node *Node) Await(ctx context.Context, what string, met func(control.Status) bool) error {
	var last string
	for {
		status, err := node.Client().Status(ctx)
		if err == nil && met(status) {
			return nil
		} else if err == nil {
			last = fmt.Sprintf("at height %d: %s", status.Height, status.Problem)
		} else if ctx.Err() == nil {
			last = err.Error()
		}
		select {
		case <-time.After(pollEvery):
		case <-node.exited:
			log, _ := os.ReadFile(node.LogPath()) // it only adds to the error
			return fmt.Errorf("%s ended before it was %s: %s", node.Name, what, log[max(0, len(log)-2000):])
		case <-ctx.Done():
			return fmt.Errorf("%s was never %s (%s): %w", node.Name, what, last, ctx.Err())
		}
	}
}

// AwaitUp waits until the node answers.
func (node *Node) AwaitUp(ctx context.Context) error {
	return node.Await(ctx, "up", func(control.Status) bool { return true })
}

// AwaitReady waits until the node can do its job.
func (node *Node) AwaitReady(ctx context.Context) error {
	return node.Await(ctx, "ready", func(s control.Status) bool { return s.Ready })
}

// AwaitHeight waits until the node's head is at least that high.
func (node *Node) AwaitHeight(ctx context.Context, height uint64) error {
	return node.Await(ctx, fmt.Sprint("at height ", height), func(s control.Status) bool { return s.Height >= height })
}

// Join starts a machine's agent with some flags, and joins it under its name.
func (node *Node) Join(ctx context.Context, token string, agentFlags ...string) (control.Machine, error) {
	if err := node.Start(agentFlags...); err != nil {
		return control.Machine{}, err
	}
	if err := node.AwaitUp(ctx); err != nil {
		return control.Machine{}, err
	}
	return decode[control.Machine](node.Run(ctx, token, "join", "--name", node.Name, "--json"))
}
