package fleet

import (
	"slices"
	"sync"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/sim"
)

// crowd has three depots of eight, and as many machines again that are off.
var crowd = sync.OnceValue(func() *founding {
	return found(1, false, slices.Repeat([]string{"north", "south", "east"}, 8))
})

type dial struct {
	at      time.Duration
	from    *machine
	address string
}

// A meter records the machines' dials, and counts the bytes that they send.
type meter struct {
	dials []dial
	bytes int
}

func (f *fleet) meter() *meter {
	m := new(meter)
	f.Dialled = func(from *sim.Node, address string) {
		if caller := f.machineAt(from); caller != nil {
			m.dials = append(m.dials, dial{f.Elapsed(), caller, address})
		}
	}
	f.Meter = func(from, _ *sim.Node, _ sim.Traffic, size int) {
		if f.machineAt(from) != nil {
			m.bytes += size
		}
	}
	return m
}

func (m *meter) count(matches func(dial) bool) (n int) {
	for _, d := range m.dials {
		if matches(d) {
			n++
		}
	}
	return n
}

func (f *fleet) isReplica(address string) bool {
	return slices.ContainsFunc(f.replicas, func(r *server) bool { return r.Address().String() == address })
}

// during calls do at a fixed pace while the world runs for a time.
func (f *fleet) during(span, pace time.Duration, do func()) {
	for end := f.Elapsed() + span; f.Elapsed() < end && !f.failed(); f.run(pace) {
		do()
	}
}

// stopReplicas leaves them off until everything is repaired.
func (f *fleet) stopReplicas() {
	for _, r := range f.replicas {
		r.PowerOff()
		f.repairs = append(f.repairs, &repair{r.Restart})
	}
}

func (f *fleet) extraTarget(i int) trust.Target {
	return f.network.Credential(f.chronicle.beside[i]).Target()
}
