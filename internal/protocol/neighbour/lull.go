package neighbour

import "time"

// A denial shares uplinks with a node's routine messages, and where machines are guests of one host, processors too.
// So a node that has passed a denial on holds those messages back for a Lull. They are the ones that cause work
// on many machines: the leaves' turns, and the late copies of earlier denials.
//
// Denials may keep coming, so nothing is put off more than MostLulls times.
const (
	Lull      = 200 * time.Millisecond
	MostLulls = 2
)

// BeginLull follows each new denial.
func (t *Table) BeginLull() { t.lullUntil = t.Env.Uptime() + Lull }

// InLull reports whether a denial may still be on its way to the machines below this node.
func (t *Table) InLull() bool { return t.Env.Uptime() < t.lullUntil }

// AfterLull calls f after d, or later if that falls in a lull. It waits a whole Lull each time.
// If it waited for the end of the lull, every node would call its f at the same moment.
func (t *Table) AfterLull(d time.Duration, f func()) { t.putOff(d, MostLulls, f) }

func (t *Table) putOff(d time.Duration, lulls int, f func()) {
	t.Env.After(d, func() {
		if lulls > 0 && t.InLull() {
			t.putOff(Lull, lulls-1, f)
		} else {
			f()
		}
	})
}
