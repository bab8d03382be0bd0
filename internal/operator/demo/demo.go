// Package demo shows the main job on one host: 3 replicas, 12 signers and a few
// machines, each a process of its own, with real sockets, disks and WireGuard.
// Every step checks its own outcome, so the demo is also a test of an install.
package demo

import (
	"context"
	"errors"
	"fmt"
	"time"

	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

const (
	replicas = 3
	signers  = 12

	socksPort = 1080
	// streamPort is the mesh port on which the server offers an endless download.
	streamPort = 9000
)

// Config describes a run.
type Config struct {
	// Binary is the meshlock program, and Dir an empty directory.
	Binary, Dir string
	// Keep leaves the network running after a success.
	Keep bool
	// Say is told of each step once it has worked.
	Say func(format string, args ...any)
}

// Result is what the demo measured.
type Result struct {
	// Dashboard is the address of a kept network's dashboard.
	Dashboard string `json:"dashboard,omitempty"`
	// EnforcedMS runs from the start of the revoke command until the last machine held the revocation.
	EnforcedMS float64 `json:"enforced_ms"`
	// LastByteMS runs from the same moment until the transfer's last byte arrived.
	LastByteMS  float64 `json:"last_byte_ms"`
	Transferred int64   `json:"transferred_bytes"`
	Seconds     float64 `json:"seconds"`
}

type demo struct {
	Config
	result  Result
	network *localnet.Network
	source  *source

	server, till, laptop *localnet.Node
	machines             map[*localnet.Node]control.Machine
}

// Run runs the demo. Unless it succeeds with Keep, it leaves nothing running.
func Run(ctx context.Context, config Config) (Result, error) {
	began := time.Now()
	d := &demo{Config: config, machines: map[*localnet.Node]control.Machine{}}
	var err error
	d.network, err = localnet.Start(ctx, localnet.Config{Binary: d.Binary, Dir: d.Dir, Replicas: replicas, Signers: signers, Detach: d.Keep})
	if err != nil {
		return d.result, fmt.Errorf("starting the network: %w", err)
	}
	d.Say("Started %d replicas and %d signers, each with keys of its own.", replicas, signers)
	if err = d.steps(ctx); err != nil || !d.Keep {
		d.network.Stop()
	}
	d.result.Seconds = time.Since(began).Seconds()
	return d.result, err
}

func (d *demo) steps(ctx context.Context) (err error) {
	if d.source, err = newSource(); err != nil {
		return err
	}
	defer d.source.close()
	for _, step := range []struct {
		name string
		run  func(context.Context) error
	}{
		{"joining the machines", d.join},
		{"passing traffic", d.passTraffic},
		{"turning an intruder away", d.intrude},
		{"rotating a key", d.rotate},
		{"suspending and resuming a machine", d.suspend},
		{"revoking a machine", d.revoke},
		{"calling through a relay", d.relay},
		{"limiting access", d.restrict},
	} {
		if err := step.run(ctx); err != nil {
			return fmt.Errorf("%s: %w", step.name, err)
		}
	}
	return nil
}

func (d *demo) join(ctx context.Context) error {
	token, err := d.network.Token(ctx, "--uses", "3", "--depot", "leeds")
	if err != nil {
		return err
	}
	d.server, d.till, d.laptop = d.network.NewNode(home.Agent, "server"), d.network.NewNode(home.Agent, "till"), d.network.NewNode(home.Agent, "laptop")
	for _, node := range []*localnet.Node{d.server, d.till, d.laptop} {
		flags := []string{"--socks", node.At(socksPort)}
		if node == d.server {
			flags = []string{"--expose", fmt.Sprintf("%d=%s", streamPort, d.source.address())}
		}
		if d.machines[node], err = node.Join(ctx, token, flags...); err != nil {
			return err
		}
		d.Say("Joined %s as %s, on the word of %s.", node.Name, d.machines[node].MeshIP, d.machines[node].Voucher)
	}
	return nil
}

func (d *demo) passTraffic(ctx context.Context) error {
	if err := d.fetch(ctx, d.till); err != nil {
		return err
	}
	pongs, err := localnet.Ask[[]control.Pong](ctx, d.till, "ping", d.server.Name)
	if err != nil {
		return err
	}
	d.Say("till fetched %d KiB from server over WireGuard, intact. A ping takes %s.", sampleBytes>>10, milliseconds(pongs[0].RoundTrip))
	return nil
}

func (d *demo) rotate(ctx context.Context) error {
	before := d.machines[d.till]
	after, err := localnet.Ask[control.Machine](ctx, d.till, "rotate")
	if err != nil {
		return err
	}
	if after.NodeKey == before.NodeKey {
		return errors.New("the key did not change")
	}
	if err := d.fetch(ctx, d.till); err != nil {
		return err
	}
	d.Say("till rotated its key from %.8s to %.8s, and fetched again.", before.NodeKey, after.NodeKey)
	return nil
}

func milliseconds(d time.Duration) string { return fmt.Sprintf("%.1f ms", d.Seconds()*1000) }
