package expiry

import (
	"errors"
	"maps"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/summons"
	"meshlock/internal/role/signer/retry"
)

// A Watch calls the roll, and keeps each machine's silence and absence.
type Watch struct {
	cfg      *Config
	caller   caller
	register register
	// depots is what the last roll call found, by folded name. It was counted at the uptime countedAt, and the date countedOn.
	depots    map[string]*depot
	countedAt time.Duration
	countedOn time.Time
	// timer is that of the next roll call, and was set for the period scheduled.
	timer     node.Timer
	scheduled time.Duration
	// counted follows each roll call.
	counted func()
}

// Open reads the register, and plans the first roll call.
func Open(cfg Config) (*Watch, error) {
	stored, countedOn, err := loadRegister(cfg.Ledger.Disk)
	w := &Watch{cfg: &cfg, register: stored, countedAt: cfg.Env.Uptime(), countedOn: countedOn, counted: func() {}}
	w.caller = caller{cfg: &cfg, heard: w.hear, misses: w.misses}
	w.schedule()
	return w, err
}

func (w *Watch) period() time.Duration { return summons.Period(&w.cfg.head().Summary) }

// schedule gives each signer its own part of the period.
func (w *Watch) schedule() {
	if w.timer != nil {
		w.timer.Stop()
	}
	id, _ := w.cfg.Signer.ID()
	signers := time.Duration(len(w.cfg.head().Authority().Signers))
	w.scheduled = w.period()
	w.timer = w.cfg.Env.After(w.scheduled*time.Duration(id+1)/signers, w.callRoll)
}

// Advanced follows each new head. A signer that is catching up cannot tell when a block was sealed, so it dates nothing by that.
func (w *Watch) Advanced(applied []trust.Applied) {
	current := w.cfg.Signer.Current()
	for i := range applied {
		for _, e := range applied[i].Effects {
			if e.Kind != trust.KindAdmit && e.Kind != trust.KindRotate {
				continue
			}
			w.register.of(e.New, w.cfg.Env.Uptime())
			if current {
				w.hear(e.New)
			}
		}
	}
	if w.period() != w.scheduled {
		w.schedule()
	}
}

func (w *Watch) hear(machine *trust.Credential) {
	now := w.cfg.Env.Uptime()
	if k := w.cfg.Ledger.Directory().Meant(machine.Target()); k != nil {
		r := w.register.of(k, now)
		r.seen, r.heardAt, r.silence, r.absence = uint64(max(0, w.cfg.Env.Now().Unix())), now, 0, 0
	}
}

// misses reports whether the machine in a slot is to be told that the signer has long not heard it.
func (w *Watch) misses(slot uint32) bool {
	limit := w.cfg.limit()
	return limit > 0 && int(slot) < len(w.register) && w.register[slot].absence >= limit/8
}

// Ask gives every machine a chance to be seen now. It takes a few seconds.
func (w *Watch) Ask(done func(error)) {
	w.poll(func(polled map[uint32]bool, err error) {
		switch {
		case err != nil:
			done(err)
		case !w.caller.hasRoom():
			done(retry.ErrBusy)
		default:
			w.caller.summon(w.slotsBut(polled), func(map[uint32]bool) { done(nil) })
		}
	})
}

// poll gives done the slots that answer through the coordinator, or the reason why they cannot be asked.
func (w *Watch) poll(done func(polled map[uint32]bool, err error)) {
	if !w.cfg.Signer.Current() {
		done(nil, retry.ErrBehind)
	} else if !w.caller.poll(func(polled map[uint32]bool) { done(polled, nil) }) {
		done(nil, retry.ErrBusy)
	}
}

func (w *Watch) slotsBut(excepted map[uint32]bool) (slots []uint32) {
	for k := range w.cfg.Ledger.Directory().Credentials() {
		if !excepted[k.Slot] {
			slots = append(slots, k.Slot)
		}
	}
	return slots
}

// A roll has the slots that answered the poll and the summonses of one roll call, which began at the uptime askedAt and at a height.
// Polled is nil if the fleet had been polled too often. Such a roll call keeps the proofs fresh, and adds to no absence.
type roll struct {
	askedAt          time.Duration
	height           uint64
	polled, summoned map[uint32]bool
}

// callRoll summons the machines even if they cannot be polled. Otherwise the coordinator could have the roll called only while a machine is off.
func (w *Watch) callRoll() {
	w.timer = w.cfg.Env.After(w.scheduled, w.callRoll)
	called := &roll{askedAt: w.cfg.Env.Uptime(), height: w.cfg.head().Height(), summoned: map[uint32]bool{}}
	conclude := func(polled map[uint32]bool, err error) {
		called.polled = polled
		if !errors.Is(err, retry.ErrBehind) {
			w.count(called)
		}
	}
	if w.cfg.limit() > 0 { // each machine needs a proof, and one that dies between the two steps must keep it
		w.summonInParts(w.slotsBut(nil), called, func() { w.poll(conclude) })
		return
	}
	w.poll(func(polled map[uint32]bool, err error) {
		w.summonInParts(w.slotsBut(polled), called, func() { conclude(polled, err) })
	})
}

func (w *Watch) summonInParts(slots []uint32, called *roll, done func()) {
	if len(slots) == 0 {
		done()
		return
	}
	part := slots[:min(len(slots), summons.MaxSummoned)]
	w.caller.summon(part, func(answered map[uint32]bool) {
		maps.Copy(called.summoned, answered)
		w.summonInParts(slots[len(part):], called, done)
	})
}

func (w *Watch) machinesByDepot() map[string][]*trust.Credential {
	machines := map[string][]*trust.Credential{}
	for k := range w.cfg.Ledger.Directory().Credentials() {
		name := trust.FoldName(k.Depot)
		machines[name] = append(machines[name], k)
	}
	return machines
}

// count charges the silent machines with the time since the last roll call, and with one period at most.
func (w *Watch) count(called *roll) {
	now := w.cfg.Env.Uptime()
	elapsed := min(now-w.countedAt, w.scheduled)
	w.depots, w.countedAt = map[string]*depot{}, now
	w.noteGap()
	for name, machines := range w.machinesByDepot() {
		d := w.noteProofs(called, machines, elapsed)
		w.countDepot(d, machines, called, elapsed)
		w.depots[name] = d
	}
	w.cfg.Ledger.Disk.Put(w.register.rows(w.countedOn))
	w.counted()
}

// noteGap forgets every absence and proof after a long gap between roll calls, in which machines may have come, moved and gone unseen.
func (w *Watch) noteGap() {
	today := w.cfg.Env.Now()
	if today.Sub(w.countedOn) > max(w.cfg.limit()/8, 4*w.scheduled) {
		for slot := range w.register {
			w.register[slot].absence, w.register[slot].proof = 0, proof{}
		}
	}
	w.countedOn = today
}

// noteProofs records which of a depot's machines can be summoned, and returns what the roll call found of the depot.
func (w *Watch) noteProofs(called *roll, machines []*trust.Credential, elapsed time.Duration) *depot {
	d := &depot{name: machines[0].Depot}
	company := len(w.absentees(machines, called.height))
	for _, k := range machines {
		switch r := w.register.of(k, w.countedAt); {
		case called.summoned[k.Slot]:
			r.proof = proof{summoned: true, company: uint32(company), witnessed: called.height}
			d.addWitness(k)
		case called.polled[k.Slot]:
			r.proof = proof{}
		default:
			r.age += elapsed
		}
	}
	return d
}

func (w *Watch) countDepot(d *depot, machines []*trust.Credential, called *roll, elapsed time.Duration) {
	now, limit := w.countedAt, w.cfg.limit()
	d.held = w.isHeld(machines)
	for _, k := range machines {
		r, unseen := w.register.of(k, now), elapsed
		if r.heardAt != 0 {
			unseen = min(unseen, max(0, now-r.heardAt))
		}
		r.silence += unseen
		if limit == 0 || !r.isProved(limit) {
			r.absence = 0
		} else if r.heardAt < called.askedAt {
			w.countAbsence(d, k, called, unseen)
		}
		if limit == 0 || r.silence < limit {
			continue
		}
		d.overdue++
		if !r.isProved(limit) {
			d.unsummoned++
		} else if !w.speakFor(d.witnesses, k) {
			d.unwitnessed++
		}
	}
	d.held = d.held || w.isHeld(machines)
}

// countAbsence charges a machine that gave no sign of life at a roll call.
// If no witness speaks for it, its absence grows only as far as it must to show that much of the depot fell silent together.
func (w *Watch) countAbsence(d *depot, k *trust.Credential, called *roll, unseen time.Duration) {
	r := w.register.of(k, w.countedAt)
	if w.speakFor(d.witnesses, k) {
		r.witnessed = called.height
	} else {
		unseen = min(unseen, max(0, w.cfg.limit()/8-r.absence))
	}
	if d.counts() && called.polled != nil {
		r.absence += unseen
	}
}

// isDue goes by the last roll call, and by any sign of life since. Revoking a relay takes people, and a stand-in cannot be asked.
func (w *Watch) isDue(k *trust.Credential) bool {
	limit := w.cfg.limit()
	if k == nil || limit == 0 || w.register.of(k, w.cfg.Env.Uptime()).absence < limit {
		return false
	}
	home := w.depots[trust.FoldName(k.Depot)]
	return home.counts() && w.speakFor(home.witnesses, k) && !k.StandsIn() && !w.cfg.head().Settings().IsRelay(k.Target())
}

// due returns up to so many machines that are due, by slot.
func (w *Watch) due(most int) (machines []trust.Target) {
	limit := w.cfg.limit()
	for slot := 0; limit > 0 && slot < len(w.register) && len(machines) < most; slot++ {
		if w.register[slot].absence < limit {
			continue
		}
		if k := w.cfg.Ledger.Directory().Slot(uint32(slot)); w.isDue(k) {
			machines = append(machines, k.Target())
		}
	}
	return machines
}

// lastCall summons and dials those of some machines that are due. It gives done the ones that are still due after that, in depots that the summons reached.
func (w *Watch) lastCall(machines []trust.Target, done func(dead []trust.Target)) {
	var summoned []uint32
	homes := map[trust.Target]*depot{}
	for _, target := range machines {
		if k := w.cfg.Ledger.Directory().Target(target); w.isDue(k) && w.caller.hasRoom() {
			homes[target] = w.depots[trust.FoldName(k.Depot)]
			summoned = append(summoned, k.Slot)
			for _, witness := range homes[target].witnesses {
				summoned = append(summoned, witness.slot)
			}
			w.caller.dial(k)
		}
	}
	began := w.cfg.Env.Uptime()
	w.caller.summon(summoned, func(answered map[uint32]bool) {
		fresh := w.cfg.Signer.Current() && w.cfg.Env.Uptime()-began < 2*answerTime // a signer that was paused has old answers
		done(slices.DeleteFunc(slices.Clone(machines), func(t trust.Target) bool {
			k := w.cfg.Ledger.Directory().Target(t)
			return !fresh || homes[t] == nil || !w.isDue(k) || !w.speakFor(homes[t].witnessesAmong(answered), k)
		}))
	})
}

// A Sighting is what the signer knows of one machine's signs of life.
type Sighting struct {
	// Last is zero if the signer has never seen the machine, or cannot date that.
	Last time.Time
	// Idle is how long the signer has since watched for the machine in vain.
	Idle time.Duration
}

// Sightings returns one for each of some machines in the roster.
func (w *Watch) Sightings(machines []trust.Target) []Sighting {
	sightings, now := make([]Sighting, len(machines)), w.cfg.Env.Uptime()
	uncounted := min(now-w.countedAt, w.scheduled)
	for i, machine := range machines {
		var r record
		if int(machine.Slot) < len(w.register) && w.register[machine.Slot].admitted == machine.Admitted {
			r = w.register[machine.Slot]
		}
		s := &sightings[i]
		s.Idle = r.silence + uncounted
		if r.heardAt != 0 {
			s.Idle = min(s.Idle, now-r.heardAt)
		}
		if r.seen != 0 {
			s.Last = time.Unix(int64(r.seen), 0).UTC()
		}
	}
	return sightings
}
