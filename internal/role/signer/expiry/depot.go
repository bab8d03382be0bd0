package expiry

import (
	"cmp"
	"slices"
	"time"

	"meshlock/internal/core/trust"
)

// This file tells a dead machine from a depot that is cut off, by the other machines of the depot.
// A depot is only a name, and a stolen signer can give that name to machines of its own at any site.

// maxWitnesses is for each depot and each signer that has vouched for machines there.
const maxWitnesses = 2

// A depot is what one roll call found of some machines.
type depot struct {
	name string
	// witnesses are the oldest machines that answered the summons. If there is none, it has not reached the depot.
	witnesses []witness
	// held says that over a quarter of it has fallen silent together.
	held bool
	// overdue counts its machines that have been silent for longer than the limit. The others count those of them that lack a proof, or witnesses.
	overdue, unsummoned, unwitnessed int
}

// A witness is a machine that has answered a summons.
type witness struct {
	slot     uint32
	admitted uint64
	voucher  trust.SignerID
}

// counts reports whether absence from the depot counts toward expiry. The depot may be nil.
func (d *depot) counts() bool { return d != nil && len(d.witnesses) > 0 && !d.held }

// addWitness keeps a machine if it is among the oldest of its voucher's.
func (d *depot) addWitness(k *trust.Credential) {
	youngest, alike := witness{k.Slot, k.Admitted, k.Voucher}, 0
	for i, kept := range d.witnesses {
		if kept.voucher != k.Voucher {
			continue
		}
		alike++
		if kept.admitted > youngest.admitted {
			d.witnesses[i], youngest = youngest, kept
		}
	}
	if alike < maxWitnesses {
		d.witnesses = append(d.witnesses, youngest)
	}
}

func (d *depot) witnessesAmong(answered map[uint32]bool) []witness {
	return slices.DeleteFunc(slices.Clone(d.witnesses), func(one witness) bool { return !answered[one.slot] })
}

// speakFor reports whether some witnesses show that a summons has reached the site of a silent machine.
//
// A witness must have been a member when that was last shown, so none counts that was admitted to a depot which was already cut off.
// It must also have the silent machine's own voucher, unless the witnesses have more vouchers between them than can be stolen.
func (w *Watch) speakFor(witnesses []witness, silent *trust.Credential) bool {
	witnessed := w.register.of(silent, w.cfg.Env.Uptime()).witnessed
	var vouchers []trust.SignerID
	for _, one := range witnesses {
		if one.admitted <= witnessed && !slices.Contains(vouchers, one.voucher) {
			vouchers = append(vouchers, one.voucher)
		}
	}
	return slices.Contains(vouchers, silent.Voucher) || len(vouchers) >= w.cfg.head().Authority().Approvals()
}

// An absentee is a machine's absence, which may be none, and the size of its depot when the machine last answered.
type absentee struct {
	absence time.Duration
	company int
}

// absentees lists the machines of a depot that were admitted by a height. Those that are left to people would pile up and hide a cut, so they are no part of the whole.
func (w *Watch) absentees(machines []*trust.Credential, height uint64) []absentee {
	limit, list := w.cfg.limit(), make([]absentee, 0, len(machines))
	for _, k := range machines {
		if r := w.register.of(k, w.countedAt); k.Admitted <= height && (r.isProved(limit) || r.silence < limit/8) {
			list = append(list, absentee{r.absence, int(r.company)})
		}
	}
	return list
}

// isHeld reports whether over a quarter of a depot has fallen silent together.
func (w *Watch) isHeld(machines []*trust.Credential) bool {
	limit := w.cfg.limit()
	return limit > 0 && fellSilentTogether(w.absentees(machines, w.cfg.head().Height()), limit)
}

// fellSilentTogether reports whether over a quarter of a depot's machines have been absent for a while, and for about equally long.
// Both spans are an eighth of the limit, which for 30 days is longer than a weekend. All machines that are due count as equal.
// The quarter is of the depot as it is now, or as it was when the last of them fell silent, so later admissions dilute nothing.
func fellSilentTogether(machines []absentee, limit time.Duration) bool {
	slices.SortFunc(machines, func(a, b absentee) int { return cmp.Or(cmp.Compare(a.absence, b.absence), a.company-b.company) })
	end := 0
	for first, latest := range machines {
		for end < len(machines) && min(machines[end].absence, limit)-latest.absence <= limit/8 {
			end++
		}
		if latest.absence >= limit/8 && 4*(end-first) > min(len(machines), latest.company) {
			return true
		}
	}
	return false
}

// Spared is a depot whose long-silent machines are left to people.
type Spared struct {
	Depot    string `json:"depot"`
	Machines int    `json:"machines"`
	Cause    Cause  `json:"cause"`
}

// A Cause is why machines are left to people.
type Cause string

const (
	// Unreached means that no summons reaches the depot.
	Unreached Cause = "unreached"
	// Together means that over a quarter of the depot has fallen silent together.
	Together Cause = "together"
	// Unsummoned means that the machines had answered no summons when they were last seen.
	Unsummoned Cause = "unsummoned"
	// Unwitnessed means that the only machines of the depot that answer could be a stolen signer's.
	Unwitnessed Cause = "unwitnessed"
)

func (d *depot) cause() Cause {
	switch {
	case len(d.witnesses) == 0:
		return Unreached
	case d.held:
		return Together
	case d.unwitnessed > d.unsummoned:
		return Unwitnessed
	}
	return Unsummoned
}

// Spared lists such depots by name, as of the last roll call.
func (w *Watch) Spared() (list []Spared) {
	for _, d := range w.depots {
		spared := d.overdue
		if d.counts() {
			spared = d.unsummoned + d.unwitnessed
		}
		if spared > 0 {
			list = append(list, Spared{d.name, spared, d.cause()})
		}
	}
	slices.SortFunc(list, func(a, b Spared) int { return cmp.Compare(a.Depot, b.Depot) })
	return list
}
