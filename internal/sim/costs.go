package sim

import (
	"io"
	"time"
)

// Costs are how long a node's one processor takes for its work. Other work is charged with Block.
type Costs struct {
	// Callback is for each message, datagram, timer or posted call, and Send for each frame or datagram that leaves.
	Callback, Send time.Duration
	// Handshake is for each link that opens.
	Handshake time.Duration
	// Key is for each key that is drawn. It stands for the key exchange and the signature that follow.
	Key time.Duration
}

// RealCosts are about what the shipped program takes on one core.
var RealCosts = Costs{Callback: 4 * time.Microsecond, Send: 6 * time.Microsecond, Handshake: 500 * time.Microsecond, Key: 130 * time.Microsecond}

// Times returns the costs on a slower processor, on which a small fleet's load stands for a large one's.
func (c Costs) Times(slower time.Duration) Costs {
	return Costs{c.Callback * slower, c.Send * slower, c.Handshake * slower, c.Key * slower}
}

func (p *process) charge(cost time.Duration) {
	if cost > 0 && p.alive() {
		p.node.Block(cost)
	}
}

// run is every callback's way in.
func (p *process) run(f func()) {
	p.charge(p.node.Costs.Callback)
	f()
}

func (p *process) Entropy() io.Reader { return chargedEntropy{p} }

type chargedEntropy struct{ *process }

func (e chargedEntropy) Read(into []byte) (int, error) {
	const keySize = 32
	if len(into) == keySize {
		e.charge(e.node.Costs.Key)
	}
	return e.entropy.Read(into)
}
