package agent

import (
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
	"meshlock/internal/protocol/wire"
)

// A machine that holds a token could always start afresh under a new identity. This file says when that overrules no person.

// A Lapse is why a machine is out, if no person shut it out.
type Lapse uint8

const (
	// LapseUnknown is for a machine that does not know yet, that a person has shut out, or whose token is spent.
	LapseUnknown Lapse = iota
	// NoLapse is a machine that is in, by a fresh head.
	NoLapse
	// LapseIdle is an ephemeral machine that is suspended for its silence.
	LapseIdle
	// LapseSilence is a machine that was revoked for its silence.
	LapseSilence
	// LapseOver is a machine whose term is over, or that left and did not store that.
	LapseOver
	// LapseLeft is a machine that has left.
	LapseLeft
)

// Lapse returns what the machine knows. If it is out, it asks the replicas why, and whether the token that it holds still admits anyone.
func (a *Agent) Lapse(token trust.Grant) Lapse {
	switch l := &a.leaving; {
	case a.keys.hasLeft():
		return LapseLeft
	case !a.keys.departed && (a.self.credential == nil || a.ShutOut() || a.feed.Stale() || !a.feed.Heard()):
	case !a.keys.departed && (!a.isIdle() || a.Term().Idle == 0 || a.keys.cloned):
		l.why = nil
		return NoLapse
	case l.why == nil || l.token != token.Key || !l.fits(l.why):
		l.askWhy(token)
	case l.why.Spent: // its identity is the only way back
	case !a.keys.departed:
		return LapseIdle
	case l.why.Silence:
		return LapseSilence
	case l.why.Over:
		return LapseOver
	}
	return LapseUnknown
}

func (a *Agent) isIdle() bool {
	return a.self.suspended && a.head.Entry(a.self.credential.Slot).Standing.Holder == roster.Idleness
}

// ShutOut reports whether the machine has been revoked, or suspended for another cause than silence. Leaving would then free it to join again.
func (a *Agent) ShutOut() bool {
	return a.self.gone || a.keys.departed || a.self.suspended && !a.isIdle() || a.denied() != nil
}

// askWhy takes a replica's word. A liar can only make a machine that is out try its token, or stay out.
func (l *leaving) askWhy(token trust.Grant) {
	if a := l.agent; l.asking == nil {
		l.asking = a.client.Ask(func(tag uint64) wire.Message {
			return &wire.AskWhyOut{Tag: tag, Token: token.Key, Uses: token.Uses, Expires: token.Expires}
		}, func(m wire.Message) bool {
			why, ok := m.(*wire.WhyOut)
			if !ok {
				return false
			}
			if l.asking = nil; l.fits(why) {
				if l.why, l.token = why, token.Key; why.Spent {
					a.env.Log().Warn("this machine is out, and its token is used up, withdrawn or expired")
				}
			} else {
				a.env.Post(a.client.PreferAnother)
			}
			return true
		})
	}
}

// fits reports whether an answer is about the machine as it is now: still in the roster, or at the end of its latest admission.
func (l *leaving) fits(why *wire.WhyOut) bool {
	keys := l.agent.keys
	if !keys.departed {
		return why.Admitted == 0
	}
	return why.Admitted > 0 && (keys.credential == nil || why.Admitted >= keys.credential.Admitted)
}

func (k *keyring) hasLeft() bool { return k.departed && k.yielded && !k.cloned }

// WasRevoked reports whether a disk has a machine of an enrolment's network that is out, and has not left.
func WasRevoked(d disk.Disk, e Enrolment) bool {
	keys, err := loadKeyring(d)
	return err == nil && keys.network == e.Token.Network && keys.departed && !keys.hasLeft()
}
