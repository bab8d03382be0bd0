package meet

import (
	"slices"
	"sync"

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

// waitingConfirms is safe for concurrent use.
type waitingConfirms struct {
	mu    sync.Mutex
	order []confirm
}

// add returns how many wait now.
func (w *waitingConfirms) add(c confirm) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.order = append(w.order, c)
	return len(w.order)
}

func (w *waitingConfirms) len() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.order)
}

func (w *waitingConfirms) take(most int) (oldest []confirm) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.order) <= most {
		oldest, w.order = w.order, nil
	} else {
		oldest, w.order = w.order[:most], w.order[most:]
	}
	return oldest
}

// serveConfirms checks their signatures on all the cores, and then runs the gate on each.
func (m *Meetings) serveConfirms(confirms []confirm) {
	answers, greetings := make([]*answer, len(confirms)), make([]*greeting.Greeting, len(confirms))
	originals := make([]int, len(confirms)) // a Confirm comes on each path, and is read once
	for i, c := range confirms {
		answers[i] = m.answers.find(greeting.IDOf(c.datagram))
		originals[i] = slices.IndexFunc(confirms, func(other confirm) bool { return greeting.SameButForTag(other.datagram, c.datagram) })
	}
	parallel.For(len(confirms), func(i int) {
		if answers[i] != nil && originals[i] == i {
			greetings[i] = answers[i].channel.ReadConfirm(confirms[i].datagram)
		}
	})
	for i, c := range confirms {
		id, tag := greeting.IDOf(c.datagram), lane.TagOf(c.datagram)
		switch session := m.sessions[id]; {
		case c.from.link != nil && tag == 0:
		case session != nil && session.channel.IsConfirm(c.datagram):
			session.acknowledge(c.from, tag)
		case session == nil && greetings[originals[i]] != nil && m.answers.find(id) == answers[i]:
			m.confirmed(answers[i], greetings[originals[i]], c.from, tag)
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
