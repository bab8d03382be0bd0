package worker

import (
	"context"
	"fmt"
	"strings"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/host"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/lab/layout"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/remote"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
)

const (
	// An intruder waits this long for an answer to its contact, and then as long for one to its payloads.
	intruderPatience = time.Second
)

// Intrude answers the order of that name. An intruder is no agent, since an
// agent stops by itself once it learns that it is out. It shows its credential on a link and
// in datagrams, and whatever the answer is, it then starts WireGuard and sends.
func (w *Worker) Intrude(attempt Intrusion, _ *remote.None) error {
	return w.recorded(func() error {
		var outcome record.Intrusion
		err := w.intrude(attempt, &outcome)
		w.record.Add(outcome)
		return err
	})
}

func (w *Worker) intrude(attempt Intrusion, outcome *record.Intrusion) error {
	identity, key := trust.NewKey(attempt.Identity), agent.PublicNodeKey(attempt.Node)
	if _, known := w.intruders.LoadOrStore(attempt.Place.ID, true); !known {
		w.record.Add(record.Machine{ID: attempt.Place.ID, Role: record.Intruder, Depot: attempt.Depot, Identity: identity.Public()})
	}
	*outcome = record.Intrusion{
		ID: attempt.ID, At: w.clock.Now(), From: attempt.Place.ID, Target: attempt.Target.ID, Kind: attempt.Kind, Key: key, Bare: attempt.Bare,
	}
	config := tunnel.Config{Listen: layout.Second(attempt.Address), Network: w.site.Network(attempt.Depot)}
	t, err := w.newEndpoint(config, func() record.End { return record.End{Machine: attempt.Place.ID, At: w.clock.Now()} })
	if err != nil {
		return err
	}
	defer t.Close()
	if err := t.SetIdentity(attempt.Node, attempt.Credential.MeshAddress()); err != nil {
		return err
	}
	callAgain := func() {}
	if !attempt.Bare {
		call := w.call(t, identity, attempt)
		defer call.report(outcome)
		callAgain = call.repeat
		if err := w.knock(identity, attempt); err != nil {
			return err
		}
	}
	target := trust.HostAddress(attempt.Target.Host)
	if err := t.AddPeer(tunnel.Peer{Key: attempt.Target.Key, Address: target, Endpoint: layout.Second(attempt.Target.Address)}); err != nil {
		return err
	}
	replies, done := w.talks.await(attempt.ID)
	defer done()
	ctx, cancel := context.WithTimeout(w.ctx, intruderPatience)
	defer cancel()
	outcome.Answered = repeatUntil(ctx, replies, resendAfter, func() {
		callAgain()
		t.send(target, attempt.ID, false)
	})
	if outcome.Answered == 0 && shookHands(t.Tunnel) {
		outcome.Answered = w.clock.Now()
	}
	return nil
}

// shookHands reports whether WireGuard has completed a handshake.
func shookHands(t *tunnel.Tunnel) bool {
	status, _ := t.Status()
	const key = "last_handshake_time_sec="
	return strings.Count(status, key) > strings.Count(status, key+"0\n")
}

// knock opens a contact as a member would, and waits for the answer.
func (w *Worker) knock(identity trust.PrivateKey, attempt Intrusion) error {
	h, err := host.New(host.Config{Key: identity, Listen: attempt.Address.String(), Network: w.site.Network(attempt.Depot)})
	if err != nil {
		return err
	}
	defer h.Stop()
	answered := make(knocker, 1)
	h.Post(func() {
		link := h.Dial(attempt.Target.Address.String(), attempt.Target.Identity, answered)
		if attempt.Theft != nil {
			w.press(h, link, attempt.Theft)
		}
		node.Send(link, &wire.Hello{
			Credential: attempt.Credential, Height: attempt.Target.Height,
			TunnelPort: layout.Second(attempt.Address).Port(), Address: attempt.Address,
		})
	})
	select {
	case <-answered:
		if attempt.Theft != nil {
			remote.Sleep(w.ctx, intruderPatience) // for the replicas to answer too
		}
	case <-time.After(intruderPatience):
	}
	return nil
}

// press uses a removed signer's key: it offers a member a hold that revokes
// another, and the replicas that revocation and an admission.
func (w *Worker) press(env node.Env, member node.Link, theft *Theft) {
	key := trust.NewKey(theft.Key)
	state := w.anyState()
	if state == nil {
		return
	}
	hold := &trust.Hold{Signer: theft.Signer, Machine: theft.Revoke.Ref()}
	if unspent := state.Summary.Tickets(theft.Signer).Unspent; len(unspent) > 0 {
		hold.Ticket = unspent[0]
	}
	hold.Signature = key.Sign(hold.Statement(w.network))
	node.Send(member, wire.Deny(hold))
	application := trust.Application{Subject: theft.Admit.Subject, Claim: theft.Admit.Claim}
	replicas := client.New(env, client.Config{
		Coordinators: state.Authority().Coordinators, State: func() *trust.State { return state }, Verifier: new(trust.Verifier),
	})
	admission := trust.Update{Kind: trust.KindAdmit, Hashed: true, Admissions: []trust.Admission{{Application: application, Vouch: theft.Admit.Vouch}}}
	admission.Sign(w.network, theft.Signer, state.Summary.Tallies[theft.Signer].Sequences[trust.SequenceVouch], key)
	for _, update := range []trust.Update{admission, hold.Update(nil)} {
		replicas.Submit(&update, func(_ client.Receipt, err error) {
			if err == nil {
				w.session.Fail(fmt.Errorf("the coordinator sealed a %s by signer %d after its removal", update.Kind, theft.Signer))
			}
		})
	}
}

// anyState returns the head of one of the worker's machines, which is no secret.
func (w *Worker) anyState() (state *trust.State) {
	for _, m := range w.all() {
		if l := m.life.Load(); l != nil && !m.stalls.any() && l.host.Do(func() { state = l.agent.State() }) == nil && state != nil {
			break
		}
	}
	return state
}

// A knocker is signalled when a contact is accepted, refused or closed.
type knocker chan struct{}

func (k knocker) Opened(node.Link) {}

func (k knocker) Received(link node.Link, message wire.Message) {
	switch message.(type) {
	case *wire.Hello, *wire.TurnedAway:
		k.Closed(link, nil)
	}
}

func (k knocker) Closed(node.Link, error) {
	select {
	case k <- struct{}{}:
	default:
	}
}
