package agent

import (
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
)

const (
	// A machine is idle once it has neither started nor judged a peer for idleAfter.
	idleAfter = 5 * time.Minute
	// routineWait is how long after a block was made an idle machine writes it at the latest. It keeps within P2's minute.
	routineWait = 50 * time.Second
)

// thrift spares an idle machine's flash, where each sync rewrites a page. Blocks that only admit or rotate strangers share one write.
//
// Invariant: the machine has neither reported a head that waits, nor judged anybody by it. So after a power cut
// it is like a machine that was sent those blocks late, which P2 allows. journal/sparing-the-flash.md has the figures.
type thrift struct {
	// usedAt is the uptime at which the machine last judged a peer.
	usedAt time.Duration
	// waiting is set while a head waits for it.
	waiting node.Timer
}

// storeHead has the verified head written, now or soon. Applied is the blocks that led to it, if they are known.
func (a *Agent) storeHead(applied []trust.Applied) {
	switch wait := a.mayWait(applied); {
	case wait <= 0:
		stop(&a.thrift.waiting)
		a.chain.Save()
	case a.thrift.waiting == nil:
		a.thrift.waiting = a.env.After(wait, func() { a.storeWaiting() })
	}
}

func (a *Agent) mayWait(applied []trust.Applied) time.Duration {
	if len(applied) == 0 || a.env.Uptime()-a.thrift.usedAt < idleAfter || a.ready() != nil || !a.chain.OnlyRosterIsNewer() {
		return 0
	}
	for i := range applied {
		for _, effect := range applied[i].Effects {
			if effect.Kind != trust.KindAdmit && effect.Kind != trust.KindRotate || effect.New == nil || effect.New.Slot == a.ownSlot() || a.peers.At(effect.New.Slot) != nil {
				return 0
			}
		}
	}
	// A block that has come late waits that much less. A wrong clock can only shorten the wait, or leave it whole.
	return routineWait - max(0, a.env.Now().Sub(time.UnixMilli(int64(applied[0].Header.Time))))
}

// storeWaiting reports whether a head was waiting.
func (a *Agent) storeWaiting() bool {
	if a.thrift.waiting == nil {
		return false
	}
	stop(&a.thrift.waiting)
	a.chain.Save()
	return true
}

// aboutToJudge comes before the machine lets a peer in or turns one away.
func (a *Agent) aboutToJudge() {
	a.thrift.usedAt = a.env.Uptime()
	a.storeWaiting()
}

// StoreWaiting calls done once no head waits only because the machine is idle. A status that follows shows the newest head.
func (a *Agent) StoreWaiting(done func()) {
	if a.storeWaiting() {
		a.chain.Then(func(error) { done() })
	} else {
		done()
	}
}
