package fleet

import (
	"bytes"
	"net/netip"
	"time"

	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A liar holds a signer's sealing key, and says whatever the seed chooses.
// Hijacked replicas have its key too.
type liar struct {
	f   *fleet
	env node.Env
	key trust.PrivateKey
	// helpful makes it sign all that it is asked, rivals included.
	helpful bool
}

func (f *fleet) addLiar(id trust.SignerID) {
	key := f.network.Signers[id].Sealing
	name := "lying-" + f.network.Genesis.Summary.Authority.Signers[id].Name
	f.liars = append(f.liars, f.Add(name, netip.AddrPort{}, key.Public(), func(env node.Env) error {
		l := &liar{f, env, key, f.oneIn(2)}
		l.dial(nil)
		return nil
	}))
}

// dial replaces its links now and then, which is simpler than keeping them alive.
func (l *liar) dial(old []node.Link) {
	for _, link := range old {
		link.Close()
	}
	var links []node.Link
	for _, c := range l.f.network.Genesis.Summary.Authority.Coordinators {
		links = append(links, l.env.Dial(c.Address, c.Key, l))
	}
	l.env.After(2*time.Second, func() { l.dial(links) })
}

func (l *liar) Opened(node.Link)        {}
func (l *liar) Closed(node.Link, error) {}

func (l *liar) Received(link node.Link, message wire.Message) {
	switch m := message.(type) {
	case *wire.SealRequest:
		node.Send(link, &wire.SealReply{Reply: l.reply(&m.Request)})
	case *wire.RollCall:
		node.Send(link, l.report(m.Nonce))
	case *wire.Mail:
		body, _ := wire.Read(bytes.NewReader(m.Body))
		if call, ok := body.(*wire.RollCall); ok {
			node.Send(link, &wire.Mail{From: l.key.Public(), To: m.From, Body: wire.Encode(l.report(call.Nonce))})
		}
	}
}

func (l *liar) reply(request *sealing.Request) sealing.Reply {
	f := l.f
	reply := sealing.Reply{Height: request.Height, Step: request.Step, Round: request.Opening.Round}
	if l.helpful || f.oneIn(3) {
		reply.Signature = l.key.Sign(motionOf(request).statement(f.network.ID))
		return reply
	}
	f.result.Counts["signer's lie"]++
	reply.Outcome = sealing.Outcome(f.random.IntN(int(sealing.Invalid) + 2))
	if f.oneIn(2) {
		reply.Standing = &sealing.Standing{Opening: request.Opening}
		reply.Standing.Opening.Round++
	}
	return reply
}

// report signs for a head that is absurdly low or high.
func (l *liar) report(nonce sealing.Nonce) *wire.RollReport {
	report := sealing.Report{Key: l.key.Public()}
	if !l.helpful && l.f.oneIn(2) {
		report.Height = 1 << 40
	}
	report.Signature = l.key.Sign(report.Statement(l.f.network.ID, nonce))
	return &wire.RollReport{Report: report}
}

func (f *fleet) addIntruder() {
	f.intruder = f.Add("intruder", netip.MustParseAddrPort("127.3.0.1:7410"), trust.PublicKey{}, func(node.Env) error { return nil })
}

// intrude greets a machine with a credential that is out of date or altered.
// The intruder can prove any identity, as if it had stolen every disk.
func (f *fleet) intrude() {
	if len(f.shown) == 0 {
		return
	}
	m, credential := pick(f, f.machines), pick(f, f.shown)
	if f.newest().trusts(credential.Slot, credential.NodeKey) || f.oneIn(3) {
		credential.NodeKey[0]++
	}
	f.note("intruder", "at %s, as %s", m.Name, credential.Name)
	f.intruder.Key = credential.Identity
	env := f.intruder.Env()
	link := env.Dial(m.Address().String(), m.Key, deaf{})
	node.Send(link, &wire.Hello{Credential: credential, Height: uint64(f.random.IntN(len(f.notary.sealed) + 1)), TunnelPort: 7411})
	env.After(time.Second, link.Close)
}

type deaf struct{}

func (deaf) Opened(node.Link)                 {}
func (deaf) Received(node.Link, wire.Message) {}
func (deaf) Closed(node.Link, error)          {}
