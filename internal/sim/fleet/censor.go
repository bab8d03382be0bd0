package fleet

import (
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// A censor makes liars of honest nodes, by changing or dropping what they send.
type censor struct {
	drops func(from, to *sim.Node, message wire.Message) bool
}

// censor starts one, which lasts until the returned function is called or everything is repaired.
func (f *fleet) censor(drops func(from, to *sim.Node, message wire.Message) bool) (end func()) {
	c := &censor{drops}
	f.censors = append(f.censors, c)
	r := &repair{func() {
		f.censors = slices.DeleteFunc(slices.Clone(f.censors), func(other *censor) bool { return other == c })
	}}
	f.repairs = append(f.repairs, r)
	return r.do
}

func (f *fleet) censored(from, to *sim.Node, message wire.Message) bool {
	return slices.ContainsFunc(f.censors, func(c *censor) bool { return c.drops(from, to, message) })
}

// A lie is what a source does to one message. It reports whether that is withheld.
type lie func(wire.Message) bool

func isFill(message wire.Message) bool {
	switch message.(type) {
	case *wire.Run, *wire.Pages, *wire.Changed:
		return true
	}
	return false
}

// noWholeHead gives checkpoints and single pages, but nothing that makes a head whole.
func noWholeHead(message wire.Message) bool {
	_, blocks := message.(*wire.Blocks)
	return blocks || isFill(message)
}

// noPages gives only checkpoints.
func noPages(message wire.Message) bool {
	if proof := proofIn(message); proof != nil {
		proof.Pages = nil
	}
	return noWholeHead(message)
}

// onlyAnnounce says that it has more, and gives nothing.
func onlyAnnounce(message wire.Message) bool {
	_, checkpoints := message.(*wire.Checkpoints)
	return checkpoints || proofIn(message) != nil || noWholeHead(message)
}

// lieTo has some nodes lie to some machines.
func (f *fleet) lieTo(victims []*machine, liars []*sim.Node, withholds lie) (end func()) {
	deceived := nodesOf(victims)
	return f.censor(func(from, to *sim.Node, message wire.Message) bool {
		return slices.Contains(deceived, to) && slices.Contains(liars, from) && withholds(message)
	})
}

func nodesOf(machines []*machine) (nodes []*sim.Node) {
	for _, m := range machines {
		nodes = append(nodes, m.Node)
	}
	return nodes
}

func (f *fleet) serverNodes() (nodes []*sim.Node) {
	for _, s := range slices.Concat(f.replicas, f.signers) {
		nodes = append(nodes, s.Node)
	}
	return nodes
}

// withholdFromSome has the servers, and perhaps machines too, lie to some machines.
func (f *fleet) withholdFromSome() {
	victims, liars, kind := f.machines, slices.Concat(f.serverNodes(), nodesOf(some(f, f.machines))), f.random.IntN(3)
	if f.oneIn(2) {
		victims = some(f, victims)
	}
	f.note([]string{"fill withheld", "pages withheld", "only announced"}[kind], "to %v by %v", nodesOf(victims), liars)
	end := f.lieTo(victims, liars, []lie{noWholeHead, noPages, onlyAnnounce}[kind])
	if f.oneIn(3) {
		f.later(end)
	}
}

// interruptFill waits for the answer that would make a machine's head whole, and strikes in its place.
func (f *fleet) interruptFill() {
	f.interruptFillOf(pick(f, f.machines), func() bool { return f.oneIn(2) })
}

func (f *fleet) interruptFillOf(m *machine, crashes func() bool) {
	var end func()
	end = f.censor(func(_, to *sim.Node, message wire.Message) bool {
		if to != m.Node || !isFill(message) {
			return false
		}
		end()
		if crashes() {
			f.note("crash in mid-fill", "%s", m.Name)
			m.cutPower()
			f.reviveAfter(m.Node, f.upTo(time.Second))
		} else {
			f.note("cut in mid-fill", "%s", m.Name)
			f.Isolate(append(nodesOf(some(f, f.machines)), m.Node)...)
			f.later(f.Heal)
		}
		return true
	})
}

// proofIn returns the pages that a message proves, or nil.
func proofIn(message wire.Message) *roster.Proof {
	switch m := message.(type) {
	case *wire.Front:
		return &m.Proof
	case *wire.Outside:
		return m.Page
	}
	return nil
}
