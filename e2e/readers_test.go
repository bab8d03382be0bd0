package e2e

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"meshlock/e2e/harness"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/host"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
	"meshlock/internal/protocol/access/accesstest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
)

func TestOnlyMembersReadTheLogOfARealNetwork(t *testing.T) {
	t.Parallel()
	ctx, n := harness.Context(t), harness.Network(t, 1, 4)
	join := func(name string) *localnet.Node {
		return harness.Must(harness.Join(ctx, n, n.Signers[0], name, "leeds"))(t)
	}
	till, laptop := join("secret-till"), join("stolen-laptop")
	laptop.Kill()
	stolen := harness.Must(agent.Identity(harness.Must(disk.MakeDir(laptop.Dir.Data()))(t), rand.Reader))(t)
	shown := harness.Must(localnet.Ask[control.Status](ctx, till, "status"))(t).Agent.Machine
	about := &trust.Credential{Subject: trust.Subject{Identity: shown.Identity, Name: shown.Name, Depot: shown.Depot}, Slot: shown.Slot}
	about.NodeKey, about.Address = shown.NodeKey, shown.Address

	snoop := func(key trust.PrivateKey, at *localnet.Node, first wire.Message, questions ...wire.Message) *accesstest.Snoop {
		s, h := new(accesstest.Snoop), harness.Must(host.New(host.Config{Key: key}))(t)
		h.Post(func() { s.Ask(h, at.Listen(), first, append(questions, accesstest.Questions(about, 2)...)) })
		time.Sleep(time.Second)
		h.Stop()
		return s
	}
	var own *trust.Credential
	for own == nil {
		for _, found := range accesstest.Heard[*wire.Found](snoop(stolen, n.Replicas[0], nil, &wire.Lookup{Tag: 9, Name: laptop.Name})) {
			if found.Tag == 9 {
				own = found.Credential
			}
		}
		if ctx.Err() != nil {
			t.Fatal("the replica does not know a member by its key")
		}
	}
	introduction := &wire.Introduce{Credentials: []trust.Credential{*own}}
	for _, at := range []*localnet.Node{n.Replicas[0], till} {
		for len(snoop(stolen, at, introduction).Names(about)) == 0 {
			if ctx.Err() != nil {
				t.Fatalf("%s tells a member nothing", at.Name)
			}
		}
	}

	harness.Must(n.Signers[0].Run(ctx, "", "revoke", "--yes", laptop.Name))(t)
	if err := harness.Settle(ctx, n); err != nil {
		t.Fatal(err)
	}
	for _, at := range []*localnet.Node{n.Replicas[0], till} {
		stranger, former := snoop(trust.GenerateKey(rand.Reader), at, nil), snoop(stolen, at, introduction)
		if leaks := slices.Concat(stranger.Names(about), stranger.Places(about), former.Names(about)); len(leaks) > 0 {
			t.Errorf("%s sends outsiders %v", at.Name, leaks)
		}
	}

	// The machine was off when it was revoked, and learns of that from its proof alone.
	if err := laptop.Start(); err != nil {
		t.Fatal(err)
	}
	if err := laptop.Await(ctx, "departed", func(s control.Status) bool { return s.Agent != nil && s.Agent.Standing == "departed" }); err != nil {
		t.Fatal(err)
	}
}
