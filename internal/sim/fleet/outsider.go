package fleet

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// An outsider has no key that the log lists. It has a true head, as anyone may, and
// perhaps some of its pages, as a former member would. It shows them and leaves.
type outsider struct {
	head  *trust.State
	slots []uint32
}

const strangerName = "stranger-"

// stranger returns a node with a key of its own and no program.
func (f *fleet) stranger() *sim.Node {
	f.strangers++
	address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 5, byte(f.strangers >> 8), byte(f.strangers)}), 7410)
	return f.Add(fmt.Sprint(strangerName, f.strangers), address, trust.GenerateKey(f.network.Entropy).Public(), func(node.Env) error { return nil })
}

// show has an outsider call a machine with a head and the pages of some slots.
func (f *fleet) show(m *machine, head *trust.State, slots ...uint32) {
	f.note("outsider", "shows %s height %d and the slots %v", m.Name, head.Height(), slots)
	(&outsider{head, slots}).call(f.stranger().Env(), m, 500*time.Millisecond)
}

// haunt has whoever holds a credential's identity key greet a machine with it, and show a head that proves it.
func (f *fleet) haunt(m *machine, credential trust.Credential, head *trust.State) {
	f.note("old proof", "to %s, of %s at height %d", m.Name, credential.Name, head.Height())
	n := f.stranger()
	n.Key = credential.Identity
	if height := m.kept.at(credential.Slot); height >= credential.Admitted && f.truthAt(height).slots[credential.Slot].identity != n.Key {
		f.knownOut = append(f.knownOut, n)
	}
	(&outsider{head, []uint32{credential.Slot}}).call(n.Env(), m, 3*time.Second,
		&wire.Introduce{Credentials: []trust.Credential{credential}}, &wire.Hello{Credential: credential, Height: head.Height(), TunnelPort: 7411})
}

// hauntSome does that with a credential that has ended.
func (f *fleet) hauntSome() {
	f.followLog()
	credential, head := pick(f, f.shown), pick(f, f.chronicle.states)
	for _, state := range f.chronicle.states {
		if state.Shows(&credential) && (!head.Shows(&credential) || f.oneIn(2)) {
			head = state
		}
	}
	if !f.newest().trusts(credential.Slot, credential.NodeKey) {
		for _, m := range append(some(f, f.machines), pick(f, f.machines)) {
			f.haunt(m, credential, head)
		}
	}
}

// call also asks for every page, to see what it is told.
func (o *outsider) call(env node.Env, m *machine, stay time.Duration, greetings ...wire.Message) {
	head := o.head
	link, hash := env.Dial(m.Address().String(), m.Key, o), head.Head().Hash
	for _, greeting := range greetings {
		node.Send(link, greeting)
	}
	node.Send(link, &wire.Ahead{Height: head.Height()})
	node.Send(link, &wire.Have{SyncSummary: wire.SyncSummary{Height: head.Height(), Head: [8]byte(hash[:])}})
	for _, unasked := range []wire.Message{&wire.Front{Checkpoints: o.checkpoints(0), Proof: o.proof()}, &wire.Outside{Checkpoints: o.checkpoints(0), Page: new(o.proof())}} {
		env.After(100*time.Millisecond, func() { node.Send(link, unasked) })
	}
	var all wire.AskFront
	for page := range head.Roster.Pages() {
		all.Wants = append(all.Wants, roster.Want{Page: page})
	}
	env.After(200*time.Millisecond, func() { node.Send(link, &all) })
	env.After(stay, link.Close)
}

// hearPages holds machines to V5. One whose key the log never listed gets no
// page, and one that is known to be out only its own and the sender's.
func (f *fleet) hearPages(from, to *sim.Node, message wire.Message) {
	proof, m := proofIn(message), f.machineAt(from)
	if proof == nil || len(proof.Pages) == 0 || m == nil || !strings.HasPrefix(to.Name, strangerName) {
		return
	}
	if !slices.ContainsFunc(f.shown, func(k trust.Credential) bool { return k.Identity == to.Key }) {
		f.fail("V5: %s gave a page to a key that the log never listed", m.Name)
	} else if len(proof.Pages) > 2 && slices.Contains(f.knownOut, to) {
		f.fail("V5: %s gave %d pages to a machine that it knew to be out", m.Name, len(proof.Pages))
	}
}

func (o *outsider) Opened(node.Link)        {}
func (o *outsider) Closed(node.Link, error) {}

func (o *outsider) Received(link node.Link, message wire.Message) {
	if ask, is := message.(*wire.AskFront); is {
		node.Send(link, &wire.Front{Checkpoints: o.checkpoints(ask.After), Proof: o.proof()})
	}
}

func (o *outsider) proof() roster.Proof { return o.head.Known.Prove(roster.Wants(o.slots)) }

func (o *outsider) checkpoints(after uint64) []trust.Checkpoint {
	return slices.DeleteFunc(o.head.Proof(), func(k trust.Checkpoint) bool { return k.Header.Height <= after })
}

// showSome shows machines the newest head or an old one, mostly without pages.
func (f *fleet) showSome() {
	f.followLog()
	head := f.network.State
	if f.oneIn(2) {
		head = pick(f, f.chronicle.states)
	}
	var slots []uint32
	if f.oneIn(2) {
		slots = some(f, f.castSlots())
	}
	for _, m := range append(some(f, f.machines), pick(f, f.machines)) {
		f.show(m, head, slots...)
	}
}

// castSlots lists the slots that running machines have, or have had.
func (f *fleet) castSlots() (slots []uint32) {
	for i := range f.shown {
		slots = append(slots, f.shown[i].Slot)
	}
	slices.Sort(slots)
	return slices.Compact(slots)
}
