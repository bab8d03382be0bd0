package filter

import "time"

// Ports remembers what this machine has done at each of its TCP ports. Only the machine's own segments change it,
// and it forgets no use, so a peer cannot make it name the wrong end as a connection's caller.
type Ports map[uint16]PortUse

// A PortUse says whether the machine has accepted connections at a port, and whether it has called from there.
type PortUse struct {
	Accepts, Calls bool
	latest         *opening
}

// An opening is a SYN that the machine has sent. Calls to different peers can share a port, so it leads to the port's other recent ones.
type opening struct {
	number  uint32
	sent    time.Duration
	earlier *opening
}

// maxOpenings bounds the work for a program that makes all its calls from one port.
const maxOpenings = 64

// noteCall drops the port's openings that have not been repeated for otherLasts, since TCP has given those up or completed them.
func (p Ports) noteCall(port uint16, number uint32, now time.Duration) {
	latest := &opening{number, now, p[port].latest}
	for last, kept := latest, 1; last.earlier != nil; {
		if next := last.earlier; next.number == number || now-next.sent >= otherLasts || kept == maxOpenings {
			last.earlier = next.earlier
		} else {
			last, kept = next, kept+1
		}
	}
	p[port] = PortUse{Accepts: p[port].Accepts, Calls: true, latest: latest}
}

// noteAnswer takes the machine's answer to a SYN, and reports whether that accepts a call.
// It does not if the peer met the machine's own SYN with another, for TCP then repeats the first in its answer.
func (p Ports) noteAnswer(port uint16, number uint32) (accepts bool) {
	use := p[port]
	for call := use.latest; call != nil; call = call.earlier {
		if call.number == number {
			return false
		}
	}
	use.Accepts = true
	p[port] = use
	return true
}

// caller returns the end that opened any connection at a port. That is unknown if the port has had both uses.
func (p Ports) caller(port uint16) (_ Direction, known bool) {
	if use := p[port]; use.Accepts {
		return In, !use.Calls
	}
	return Out, true
}
