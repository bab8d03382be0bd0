package expiry

import (
	"io"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/summons"
	"meshlock/internal/protocol/wire"
)

const (
	// answerTime is how long machines have to answer a poll or a summons. A later answer is still a sign of life.
	answerTime = summons.AnswerTime
	// maxUnverified bounds the answers to one call that await verification. So forged reports crowd out no answer to a summons.
	maxUnverified = 1 << 19
)

// A caller puts questions to machines, and verifies the answers off the signer's loop.
type caller struct {
	cfg *Config
	// heard takes each machine that has proved to be running.
	heard func(*trust.Credential)
	// misses chooses the Missed of a summons.
	misses func(slot uint32) bool

	serial uint64
	// open counts the summonses that machines may still be carrying.
	open int
	// arrived are the answers that have yet to be handed over for verification.
	arrived []answer
}

// An answer is a signature that a machine is said to have made for a call.
type answer struct {
	call      *call
	machine   *trust.Credential
	statement trust.Statement
	signature trust.Signature
}

// A call is one poll or summons.
type call struct {
	nonce    [16]byte
	answered map[uint32]bool
	// unverified counts the answers that have no verdict.
	unverified int
	// spoilt says that answers were dropped, so the silence of the others proves nothing.
	spoilt bool
}

func (c *caller) newCall() *call {
	fresh := &call{answered: map[uint32]bool{}}
	_, _ = io.ReadFull(c.cfg.Env.Entropy(), fresh.nonce[:]) // it never fails
	return fresh
}

// poll asks the whole fleet through the coordinator, and gives done the slots that answered. It returns false if the fleet has been polled too often.
func (c *caller) poll(done func(answered map[uint32]bool)) bool {
	poll, network := c.newCall(), c.cfg.head().Network
	sent := c.cfg.Fleet.Poll(wire.Poll{Nonce: poll.nonce}, func(reports []wire.Report) {
		for i := range reports {
			c.take(poll, reports[i].Slot, reports[i].Statement(network, poll.nonce), reports[i].Signature)
		}
	})
	if sent {
		c.conclude(poll, done)
	}
	return sent
}

// hasRoom reports whether a summons would leave the machines room for those of a roll call.
// Others can cause summonses, the coordinator too by repeating requests, and must not choose which roll calls are heard.
func (c *caller) hasRoom() bool { return c.open < summons.MaxOpen/2 }

// summon asks some machines without the coordinator, and gives done the slots that answered.
func (c *caller) summon(slots []uint32, done func(answered map[uint32]bool)) {
	id, err := c.cfg.Signer.ID()
	if err != nil || len(slots) == 0 {
		done(nil)
		return
	}
	c.serial = max(c.serial+1, uint64(max(0, c.cfg.Env.Now().UnixMilli())))
	asked, network := c.newCall(), c.cfg.head().Network
	m := &wire.Summons{Signer: id, Serial: c.serial, Nonce: asked.nonce, Slots: wire.NewSlotSet(slots)}
	m.Missed = wire.NewSlotSet(slices.DeleteFunc(slices.Clone(slots), func(slot uint32) bool { return !c.misses(slot) }))
	c.cfg.Signer.SignSummons(m)
	c.cfg.Fleet.Summon(m, func(here *wire.Here) { c.take(asked, here.Slot, here.Statement(network), here.Signature) })
	c.open++
	c.cfg.Env.After(summons.Life, func() { c.open-- })
	c.conclude(asked, done)
}

// conclude calls done once the machines have had their time, and the answers that came in that time are verified.
func (c *caller) conclude(ended *call, done func(answered map[uint32]bool)) {
	c.cfg.Env.After(answerTime, func() {
		c.verify(func() {
			if ended.spoilt {
				clear(ended.answered)
			}
			done(ended.answered)
		})
	})
}

func (c *caller) take(to *call, slot uint32, statement trust.Statement, signature trust.Signature) {
	machine := c.cfg.Ledger.Known(slot)
	switch {
	case machine == nil || to.answered[slot]:
	case to.unverified == maxUnverified:
		to.spoilt = true
	default:
		if len(c.arrived) == 0 {
			c.cfg.Env.Post(func() { c.verify(func() {}) })
		}
		c.arrived, to.unverified = append(c.arrived, answer{to, machine, statement, signature}), to.unverified+1
	}
}

// verify calls done once every answer that has arrived has its verdict.
func (c *caller) verify(done func()) {
	var genuine []bool
	answers := c.arrived
	c.arrived = nil
	c.cfg.Env.Apart(func() {
		signed := make([]trust.SignedStatement, len(answers))
		for i, a := range answers {
			signed[i] = trust.SignedStatement{Key: a.machine.Identity, Statement: a.statement, Signature: a.signature}
		}
		genuine = new(trust.Verifier).VerifyEach(signed)
	}, func() {
		for i, a := range answers {
			a.call.unverified--
			if genuine[i] {
				a.call.answered[a.machine.Slot] = true
				c.heard(a.machine)
			}
		}
		done()
	})
}

// dial tries a machine at its own address, past any parent that lies. The handshake proves its identity key.
func (c *caller) dial(machine *trust.Credential) {
	c.cfg.Env.Dial(machine.Address.String(), machine.Identity, handshake(func() { c.heard(machine) }))
}

// A handshake is a node.Handler that only wants to know whether its link opens.
type handshake func()

func (opened handshake) Opened(link node.Link) {
	link.Close()
	opened()
}

func (handshake) Received(node.Link, wire.Message) {}
func (handshake) Closed(node.Link, error)          {}
