package ends

import (
	"io"
	"maps"
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/roll"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/view"
)

const (
	// One summons is for the depots of about sliceMachines, and the next follows after sliceGap. So the answers do not all come at once.
	sliceMachines, sliceGap = 4096, time.Second
	// Answers are verified checkBatch at a time, off the loop. At most maxUnchecked wait for that.
	checkBatch, maxUnchecked = 128, 1 << 17
)

// A caller asks the machines for signs of life, and gives the register those that verify.
type caller struct {
	view     *view.View
	register *register
	links    roll.Links
	key      trust.PrivateKey

	serial uint64
	// open has the calls by the nonces of their summonses.
	open map[[16]byte]*call
	// unchecked begins with the answers that are being verified.
	unchecked []answer
}

// A call asks some depots once.
type call struct {
	began time.Duration
	// answered says that any machine has, and witnesses has the places from which one did so past the replicas.
	answered  bool
	witnesses map[place]bool
	networks  networks
	// missing counts the answers that have arrived, and are unverified or were dropped.
	missing int
}

// An answer is a report to a poll, or else a presence.
type answer struct {
	trust.SignedStatement
	call     *call
	slot     uint32
	presence *wire.RollAnswer
}

// call summons all machines of some depots, and the ephemeral machines of others. Each is given with the number that it seeks.
// It returns the time that it will take to send the summonses.
func (k *caller) call(whole, ephemeral map[roster.Depot]int) (_ *call, sending time.Duration) {
	c := &call{began: k.view.Env.Uptime(), witnesses: map[place]bool{}}
	if !k.view.Head().Settings().OldAgentsEnded { // agents of 0.9.1 would not pass a summons on
		return c, 0
	}
	return c, max(k.summonAll(c, whole, false), k.summonAll(c, ephemeral, true))
}

func (k *caller) summonAll(c *call, depots map[roster.Depot]int, ephemeral bool) (sending time.Duration) {
	for left := slices.Sorted(maps.Keys(depots)); len(left) > 0; sending += sliceGap {
		count := 0
		for machines := 0; count < min(len(left), wire.MaxSummoned) && machines < sliceMachines; count++ {
			machines += depots[left[count]]
		}
		m := &wire.Summons{Depots: left[:count], Ephemeral: ephemeral}
		k.view.Env.After(sending, func() { k.summon(c, m) })
		left = left[count:]
	}
	return max(0, sending-sliceGap)
}

func (k *caller) nonce() (nonce [16]byte) {
	_, _ = io.ReadFull(k.view.Env.Entropy(), nonce[:]) // it never fails
	return nonce
}

func (k *caller) summon(c *call, m *wire.Summons) {
	id, err := k.view.ID()
	if err != nil {
		return
	}
	head := k.view.Head()
	k.serial = max(k.serial+1, uint64(max(0, k.register.now().UnixMilli())))
	m.Signer, m.Height, m.Serial, m.Nonce = id, head.Height(), k.serial, k.nonce()
	m.Signature = k.key.Sign(m.Statement(head.Network))
	if k.open == nil {
		k.open = map[[16]byte]*call{}
	}
	k.open[m.Nonce] = c
	k.view.Env.After(roll.Patience, func() { delete(k.open, m.Nonce) })
	k.links.Pass(m, nil)
}

// poll has a call reach the machines that hear only the replicas. It reports false if the fleet is being polled too often.
func (k *caller) poll(c *call) bool {
	head, nonce := k.view.Head(), k.nonce()
	return k.view.Feed.Poll(wire.Poll{Nonce: nonce}, func(reports []wire.Report) {
		for i := range reports {
			k.take(answer{call: c, slot: reports[i].Slot}, reports[i].Statement(head.Network, nonce), reports[i].Signature)
		}
	})
}

// Hear takes the answers to a summons.
func (w *Watch) Hear(_ node.Link, message wire.Message) {
	k := w.rounds.caller
	m, answers := message.(*wire.RollAnswers)
	for i := 0; answers && k.open[m.Nonce] != nil && i < len(m.List); i++ {
		p := &m.List[i]
		k.take(answer{call: k.open[m.Nonce], slot: p.Slot, presence: p}, p.Statement(k.view.Head().Network, m.Nonce), p.Signature)
	}
}

func (k *caller) take(a answer, statement trust.Statement, signature trust.Signature) {
	author, m := k.view.Ledger.Directory().Slot(a.slot), k.register.at(a.slot)
	if author == nil || author.StandsIn() || m == nil || a.presence == nil && m.heardAt >= a.call.began {
		return
	}
	if a.call.missing++; len(k.unchecked) == maxUnchecked {
		return
	}
	a.SignedStatement = trust.SignedStatement{Key: author.Identity, Statement: statement, Signature: signature}
	if k.unchecked = append(k.unchecked, a); len(k.unchecked) == 1 {
		k.view.Env.Post(k.check)
	}
}

// check verifies one batch at a time, so that the signer's writes wait for no more than that.
func (k *caller) check() {
	batch := k.unchecked[:min(len(k.unchecked), checkBatch)]
	statements, good := make([]trust.SignedStatement, len(batch)), []bool(nil)
	for i := range batch {
		statements[i] = batch[i].SignedStatement
	}
	k.view.Env.Beside(func() { good = new(trust.Verifier).VerifyEach(statements) }, func() {
		for i, a := range batch {
			if a.call.missing--; good[i] {
				k.count(&a)
			}
		}
		if k.unchecked = k.unchecked[len(batch):]; len(k.unchecked) > 0 {
			k.check()
		} else {
			k.unchecked = nil
		}
	})
}

func (k *caller) count(a *answer) {
	m := k.register.at(a.slot)
	if m == nil {
		return
	}
	a.call.answered = true
	if k.register.hear(a.slot, 0); a.presence == nil {
		return
	}
	m.locate(a.presence.Site)
	a.call.networks.add(a.slot, m)
	for _, p := range m.answersFor() {
		a.call.witnesses[p] = true
	}
	if _, isRelay := circuit.Named(k.links.Head(), a.slot); isRelay {
		a.call.witnesses[allRelays] = true
	}
	for i, n := range a.presence.Neighbours {
		silence := roll.Seconds(uint64(n.Silence))
		if i == 0 || n.Slot != a.presence.Neighbours[i-1].Slot {
			k.register.hear(n.Slot, silence)
		} else if k.register.sponsor(n.Slot, a.slot, silence); silence < together {
			a.call.networks.link(a.slot, n.Slot)
		}
	}
}
