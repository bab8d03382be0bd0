package meet

import (
	"meshlock/internal/core/parallel"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/meet/greeting"
)

// A confirm is one copy of a Confirm. Done follows its handling.
type confirm struct {
	from     way
	datagram []byte
	done     func()
}

// serveConfirms checks their signatures on all the cores, and then runs the gate on each.
func (m *Meetings) serveConfirms(confirms []confirm) {
	answers, greetings := make([]*answer, len(confirms)), make([]*greeting.Greeting, len(confirms))
	for i, c := range confirms {
		answers[i] = m.answers.find(greeting.IDOf(c.datagram))
	}
	parallel.For(len(confirms), func(i int) {
		if answers[i] != nil {
			greetings[i] = answers[i].channel.ReadConfirm(confirms[i].datagram)
		}
	})
	for i, c := range confirms {
		id, tag := greeting.IDOf(c.datagram), lane.TagOf(c.datagram)
		switch session := m.sessions[id]; {
		case c.from.link != nil && tag == 0:
		case session != nil && session.channel.IsConfirm(c.datagram):
			session.acknowledge(c.from, tag)
		case session == nil && greetings[i] != nil && m.answers.find(id) == answers[i]:
			m.confirmed(answers[i], greetings[i], c.from, tag)
		}
		c.done()
	}
}

// supersedes reports whether a session stands against the Confirm of an answer. It does if it is the later contact.
// If two calls have crossed and both have been confirmed, both ends keep that of the lower slot.
// A peer that has accepted this machine's call has given up its own.
func (s *Session) supersedes(a *answer) bool {
	if s.Caller {
		return s.began >= a.at && (s.accepted || s.m.own.Slot < a.caller)
	}
	return s.began > a.at
}

// confirmed lets a caller in if it passes the gate. An answer is spent by its first genuine Confirm.
func (m *Meetings) confirmed(a *answer, theirs *greeting.Greeting, from way, tag lane.Tag) {
	rung, rang := ringFrom(a.rings, from.From)
	if tag != 0 && (!rang || !theirs.Relayed) || theirs.Credential.Slot != a.caller {
		return
	}
	if from.link == nil && theirs.Relayed {
		m.noteUDP()
	} else if from.link != nil && !rung.linksOnly {
		m.noteNoUDP(a.at)
	}
	m.answers.forget(a.channel.ID)
	old := m.bySlot[a.caller]
	if old != nil && old.supersedes(a) {
		return
	}
	s := m.newSession(theirs, a.channel, m.Uptime()-a.at)
	s.Keep, s.began, s.rings, s.accepted = theirs.Keep, a.at, a.rings, true
	if !theirs.Relayed {
		s.Endpoint = from.From
	} else if len(a.rings) > 0 {
		s.candidate.From = a.rings[0].from
	}
	if old != nil {
		s.record.failures = old.failed().failures
	}
	s.learn(from, tag)
	// The machine waited for the caller's entry before its Answer. A checkpoint that has come since is no reason to refuse.
	admit := m.judge(theirs, a.at, answerLife)
	if admit != nil && a.shown == m.fingerprint && admit(s) == nil {
		s.acknowledge(from, tag)
		return
	}
	refusal := a.channel.Note(greeting.Note{Kind: greeting.Refused})
	tag.Mark(refusal)
	m.send(from, refusal)
}
