package e2e

import (
	"context"
	"crypto/rand"
	"errors"
	"net/netip"
	"strings"
	"testing"

	"meshlock/e2e/harness"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/edge/host"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
	"meshlock/internal/protocol/client"
)

// The attacker has the replica's key, disk, control socket and address.
func TestC5EveryCoordinatorSecretGainsNothing(t *testing.T) {
	t.Parallel()
	ctx, n := harness.Context(t), harness.Network(t, 1, 2)
	replica := n.Replicas[0]
	token := harness.Must(n.Token(ctx))(t)
	member := harness.Must(harness.Join(ctx, n, n.Signers[0], "member", "leeds"))(t)
	key, genesis := harness.Must(replica.Dir.ReplicaKey())(t), harness.Must(replica.Dir.Genesis())(t)
	state := harness.Must(trust.Begin(genesis.Header.Hash(), genesis, nil))(t)

	for name, forged := range forgeries(state, key) {
		if err := submit(ctx, state, key, &forged); !errors.Is(err, trust.ErrBadSignature) {
			t.Errorf("%s: got %v, want a bad signature", name, err)
		}
	}
	for _, guess := range []trust.Secret{key.Seed(), trust.Secret(state.Authority().Disablements[0])} {
		if _, err := control.DisableRoute.Call(ctx, replica.Client(), guess); !control.Is(err, control.Refused) {
			t.Errorf("switching the lock off: %v", err)
		}
	}

	replica.Kill()
	rogue := foundRival(t, ctx, n, key)
	intruder := harness.Must(harness.Join(ctx, n, rogue, "intruder", "leeds"))(t)
	harness.Must(intruder.Run(ctx, "", "rotate"))(t) // the rival log is now the longer one
	if _, err := member.Run(ctx, "", "ping", "intruder", "--timeout", "2s"); err == nil {
		t.Error("a member reached a machine of the rival network")
	}

	newcomer := n.NewNode(home.Agent, "newcomer")
	if err := errors.Join(newcomer.Start(), newcomer.AwaitUp(ctx)); err != nil {
		t.Fatal(err)
	}
	if _, err := newcomer.Run(ctx, token, "join", "--name", "newcomer", "--timeout", "2s"); err == nil || !strings.Contains(err.Error(), "not joined") {
		t.Errorf("joining through the rival: %v", err)
	}
	if status := harness.Must(newcomer.Client().Status(ctx))(t); status.Network != state.Network || status.Authority != nil {
		t.Errorf("the newcomer took another genesis: %+v", status)
	}
	if status := harness.Must(member.Client().Status(ctx))(t); status.Network != state.Network || status.Height != 3 || status.LockOff || !status.Ready {
		t.Errorf("the member was moved: %+v", status)
	}

	n.Find("rival").Kill()
	if err := errors.Join(replica.Start(), newcomer.AwaitReady(ctx)); err != nil {
		t.Fatalf("with the true replica back: %v", err)
	}
	harness.Must(newcomer.Run(ctx, "", "ping", "member"))(t)
}

// forgeries are well-formed updates that bear the coordinator's signature in place of signers'.
func forgeries(state *trust.State, key trust.PrivateKey) map[string]trust.Update {
	application := trust.NewApplication(state.Network, key, "intruder", "leeds", trust.NodeKey{9}, netip.MustParseAddrPort("127.0.0.1:9"))
	admit := trust.Update{Kind: trust.KindAdmit, Admissions: []trust.Admission{{Application: application, Vouch: key.Sign(application.VouchStatement(state.Network))}}}
	admit.Sign(state.Network, 1, trust.Position{}, key)

	change := &trust.Change{Authority: state.Authority().Next()}
	change.Authority.Signers = append(change.Authority.Signers, trust.Signer{Name: "mallory", Votes: 100, SigningKey: key.Public(), SealingKey: trust.PublicKey{1}})
	signature := key.Sign(change.Statement(state.Network))
	approvals := []trust.Vote{{Signer: 0, Signature: signature}, {Signer: 1, Signature: signature}}
	return map[string]trust.Update{"admitting": admit, "changing signers": {Kind: trust.KindChange, Change: change, Approvals: approvals}}
}

func submit(ctx context.Context, state *trust.State, key trust.PrivateKey, update *trust.Update) error {
	h, err := host.New(host.Config{Key: key})
	if err != nil {
		return err
	}
	defer h.Stop()
	outcome := make(chan error, 1)
	h.Post(func() {
		config := client.Config{Coordinators: state.Authority().Coordinators, State: func() *trust.State { return state }, Verifier: new(trust.Verifier)}
		client.New(h, config).Submit(update, func(_ client.Receipt, err error) { outcome <- err })
	})
	select {
	case err := <-outcome:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// foundRival runs another network on the replica's key and address, and returns its one signer.
func foundRival(t *testing.T, ctx context.Context, n *localnet.Network, key trust.PrivateKey) *localnet.Node {
	rival, rogue, address := n.NewNode(home.Replica, "rival"), n.NewNode(home.Signer, "rogue"), n.Replicas[0].Listen()
	keys := home.SignerKeys{Signing: trust.GenerateKey(rand.Reader), Sealing: trust.GenerateKey(rand.Reader)}
	genesis := harness.Must(trust.NewGenesis(trust.Authority{
		Signers: []trust.Signer{{Name: "signer1", Votes: 1, SigningKey: keys.Signing.Public(), SealingKey: keys.Sealing.Public()}},
		Policy:  trust.DefaultPolicy(), Disablements: []trust.Hash{{1}}, Coordinators: []trust.Coordinator{{Address: address, Key: key.Public()}},
	}, 0))(t)
	err := errors.Join(
		home.CreateReplica(string(rival.Dir), key, genesis, home.Config{Listen: address}), home.CreateSigner(string(rogue.Dir), "signer1", keys, genesis),
		rival.Start(), rogue.Start(), rogue.AwaitReady(ctx))
	if err != nil {
		t.Fatal(err)
	}
	return rogue
}
