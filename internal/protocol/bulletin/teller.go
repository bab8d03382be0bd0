package bulletin

import (
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// A bulletin that can wait does so for a random time, up to turnEach for each machine of the network.
	// So a whole fleet that has news at once sends about 200 a second.
	turnEach = 5 * time.Millisecond
	// An attempt is given up after patience. The pause before the next doubles between the other two.
	patience, firstPause, lastPause = 10 * time.Second, 2 * time.Second, 10 * time.Minute
)

// A Record is what a machine keeps on its disk about one topic, so that a restart sends nothing.
type Record struct {
	// Signed is its last bulletin, with the serial 0 if there is none.
	Signed wire.Bulletin
	// keptAt is the node key that the machine had when a replica stored that bulletin, or zero.
	keptAt trust.NodeKey
}

// Code implements codec.Value.
func (r *Record) Code(c *codec.Coder) {
	r.Signed.Code(c)
	c.Fixed(r.keptAt[:])
}

// A Machine is what a Teller needs of the agent.
type Machine struct {
	Env      node.Env
	Client   *client.Client
	Verifier *trust.Verifier
	Network  trust.Hash
	Identity trust.PrivateKey
	// Size is the number of machines in the network.
	Size func() int
	// Changed follows each change of the Record.
	Changed func()
	// Review is called when a bulletin's turn has come. It should find out the fact afresh, and call Tell.
	Review func()
}

// A Teller brings one machine's latest word on one topic to a replica.
//
// It repeats that word for each new node key. So what the servers have lost in a disaster, or dropped
// while the machine was revoked, returns with the machine's next rotation.
type Teller struct {
	Machine
	*Record
	// A call is under way, or else the timer leads to the next turn, or else that turn is due, or else there is nothing to tell.
	call  *client.Call
	timer node.Timer
	due   bool
	// pause is 0 unless the last attempt has failed.
	pause time.Duration
}

// Tell sees to it that a replica stores a fact, while the machine has a node key. Unless it is prompt, it waits for its turn.
func (t *Teller) Tell(fact wire.Fact, key trust.NodeKey, prompt bool) {
	same := t.Signed.Serial != 0 && t.Signed.Fact == fact
	switch {
	case same && t.keptAt == key:
		t.Stop()
	case same && t.call != nil:
	case t.due || prompt && (!same || t.pause == 0):
		// An alarm that stands at a new key is news: a copy may have cleared it with that rotation.
		if !same || fact.Alarm && t.keptAt != (trust.NodeKey{}) {
			t.sign(fact, t.Signed.Serial)
		}
		t.post(key)
	case t.call != nil || t.timer == nil:
		t.awaitTurn()
	}
}

// Stop ends all attempts, until the next Tell.
func (t *Teller) Stop() {
	t.interrupt()
	t.pause = 0
}

func (t *Teller) interrupt() {
	t.call.Cancel()
	if t.timer != nil {
		t.timer.Stop()
	}
	t.call, t.timer, t.due = nil, nil, false
}

func (t *Teller) awaitTurn() {
	t.interrupt()
	t.timer = t.Env.After(node.Jitter(t.Env, t.pause/2, t.pause+turnEach*time.Duration(t.Size()+1)), func() {
		t.timer, t.due = nil, true
		t.Review()
	})
}

// sign goes past a serial, unless that is the last one.
func (t *Teller) sign(fact wire.Fact, after uint64) {
	*t.Record = Record{Signed: wire.SignBulletin(t.Network, t.Identity, fact, max(after, after+1))}
	t.Changed()
}

func (t *Teller) post(key trust.NodeKey) {
	t.interrupt()
	t.timer = t.Env.After(patience, t.backOff)
	t.call = t.Client.Ask(func(tag uint64) wire.Message { return &wire.PostBulletin{Tag: tag, Bulletin: t.Signed} }, func(reply wire.Message) bool {
		kept, ok := reply.(*wire.BulletinKept)
		if ok = ok && (kept.Later == nil || t.isOwnLater(kept.Later)); ok {
			t.answered(kept.Later, key)
		}
		return ok
	})
}

func (t *Teller) backOff() {
	t.pause = min(max(2*t.pause, firstPause), lastPause)
	t.awaitTurn()
}

func (t *Teller) isOwnLater(b *wire.Bulletin) bool {
	return subjectOf(b) == subjectOf(&t.Signed) && b.Replaces(&t.Signed) && b.Genuine(t.Verifier, t.Network)
}

// answered may be shown a later bulletin, which a copy of this disk has signed, or this disk before it was restored.
// The machine then signs its own fact again past that one. It never clears an alarm that way, since the alarm is not the one that it has acknowledged.
func (t *Teller) answered(later *wire.Bulletin, key trust.NodeKey) {
	if later == nil || later.Alarm && !t.Signed.Alarm {
		t.keptAt = key
		t.Changed()
		t.Stop()
		return
	}
	t.sign(t.Signed.Fact, later.Serial)
	if t.Signed.Replaces(later) {
		t.post(key)
	} else {
		t.backOff()
	}
}
