package ends

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/roll"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
	"meshlock/internal/role/signer"
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/sim"
)

// sizeOf leaves out the history, which has a hash for each bit that is set in the height.
func sizeOf(s trust.Summary) int {
	return len(codec.Encode(&s)) - len(codec.Encode(&s.Extension.History))
}

// revokeIdle does what operators do with `list --idle`: one proposal for the lasting machines that are suspended as idle.
func (w *world) revokeIdle(machines []*machine) {
	var d signer.Draft
	for _, m := range machines {
		if w.stateOf(m) == idle && w.head().Roster.Entry(m.target.Slot).Binding.Term == (roster.Term{}) {
			d.Revoke = append(d.Revoke, m.target)
		}
	}
	if len(d.Revoke) > 0 {
		w.approve(d)
	}
}

// The brief's firm replaces a twentieth of its machines a day. Here it has 60, a day lasts 16 s, and the policy's limit is five days.
// The rate for each depot goes by real days, so it is lifted. TestTheDefaultRateKeepsUpWithTheBrief checks that at its own scale.
func TestA6AMonthNeedsNoTicketEndsNoRunningMachineAndLeavesTheStateNoLarger(t *testing.T) {
	const day, settling, month = limit / 5, 14, 30
	p := small
	p.size, p.relays = 20, 2
	w := p.start(t)
	w.approve(signer.Draft{Edit: proposal.Edit{ExpireRate: new(uint8(100))}})
	lasting := w.token(admit.TokenSpec{Uses: 999})
	contractors := w.token(admit.TokenSpec{Uses: 999, Life: trust.Life{MemberFor: uint32(day / time.Second)}})
	containers := w.token(admit.TokenSpec{Uses: 999, Life: trust.Life{Idle: uint32(day / time.Second)}})
	epoch, running, began := w.head().Authority().Epoch, slices.Clone(w.machines[p.relays:]), w.Elapsed()
	var ending []*machine
	var largest [2]int // of the roster, in the month's two halves
	var slots, summary int
	for today := range settling + month {
		depot := p.depots[today%len(p.depots)]
		cut := today >= 20 && today < 27
		switch today {
		case 20:
			w.cutOff(w.in("york"))
		case 27:
			w.Heal()
		}
		if cut && depot == "york" {
			depot = "leeds"
		}
		scrapped := slices.IndexFunc(running, func(m *machine) bool { return m.depot == depot })
		contractor, container := w.join(contractors, depot), w.join(containers, depot)
		ending = append(ending, running[scrapped], contractor, container)
		running[scrapped].PowerOff()
		running = append(slices.Delete(running, scrapped, scrapped+1), w.join(lasting, depot))
		resting := running[w.Rand().IntN(len(running))]
		resting.PowerOff()
		w.After(2*day, func() {
			if slices.Contains(running, resting) {
				resting.Restart()
			}
		})
		w.After(day/4, container.Crash)
		w.After(2*day, contractor.PowerOff)
		w.revokeIdle(ending)
		w.Run(began + time.Duration(today+1)*day - w.Elapsed())
		if half := (today - settling) * 2 / month; today >= settling {
			largest[half] = max(largest[half], int(w.head().Summary.Machines))
		}
		if today == settling+month/2 {
			slots, summary = int(w.head().Roster.Slots()), sizeOf(w.head().Summary)
		}
	}
	w.spared(ending...)
	now := &w.head().Summary
	t.Logf("%d machines joined; the roster had at most %d and then %d, in %d and then %d slots; the summary has %d bytes after %d",
		w.joined, largest[0], largest[1], slots, now.Slots, sizeOf(*now), summary)
	if now.Authority.Epoch != epoch || int(now.Slots) > slots+3 || sizeOf(*now) > summary+8 { // a day's joins, and counts that take another byte
		t.Error("it opened an epoch, or the state has grown")
	}
	for _, m := range ending[:3*month] {
		if w.stateOf(m) != gone {
			t.Errorf("%s is still %s", m.Name, w.stateOf(m))
		}
	}
}

// With relays a summons crosses only its own depots, so a machine's share does not grow with the fleet.
// The log moves at the brief's rate, of 8,000 joins and rotations a day.
func TestA6FindingTheIdleAddsUnderATwentiethToAMachinesTraffic(t *testing.T) {
	const pace, rounds = 128 * time.Second, 2
	const updates = 8000 * rounds * pace / (24 * time.Hour)
	w := plan{signers: 12, size: 67, relays: 2, depots: []string{"hq", "leeds"}, expireAfter: 8 * pace}.start(t)
	w.Run(pace)
	all, calls, size := map[*sim.Node]int{}, map[*sim.Node]int{}, 0
	w.Meter = func(from, to *sim.Node, _ sim.Traffic, n int) { all[from], all[to], size = all[from]+n, all[to]+n, n }
	w.Intercept = func(from, to *sim.Node, m wire.Message) bool {
		switch m.(type) {
		case *wire.Summons, *wire.RollAnswers, *wire.Poll, *wire.Reports:
			calls[from], calls[to] = calls[from]+size, calls[to]+size
		}
		return true
	}
	for _, m := range w.in("hq")[2:][:updates] {
		m.agent.Rotate(func(agent.Rotation, error) {})
		w.Run(rounds * pace / updates)
	}
	var shares, daily []float64
	for _, m := range w.in("leeds") {
		perDay := float64(calls[m.Node]) / rounds * float64(24*time.Hour/roll.Slowest)
		other := float64(all[m.Node]-calls[m.Node]) * float64(24*time.Hour/(rounds*pace))
		shares, daily = append(shares, 100*perDay/other), append(daily, perDay/1000)
	}
	slices.Sort(shares)
	slices.Sort(daily)
	mid, last := len(shares)/2, len(shares)-1
	if t.Logf("they add %.1f%% (%.0f kB a day) at the median, and at most %.1f%% (%.0f kB)", shares[mid], daily[mid], shares[last], daily[last]); shares[0] == 0 || shares[last] > 5 {
		t.Error("that is nothing, or too much")
	}
}
