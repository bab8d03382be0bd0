package feed

import (
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/protocol/wire"
)

const (
	// pingsPerSecond is what a replica answers: twice its share of a stale fleet of 400,000.
	pingsPerSecond = 40_000
	// maxMet bounds the machines that are remembered for having been reached.
	maxMet = 4
)

// onProbe has a replica answer a ping with its mark, as a machine does. So every machine of a fleet
// can find out whether it is behind, and that costs the replicas no handshake.
func (f *Feed) onProbe(from netip.AddrPort, datagram []byte) {
	var ping wire.Probe
	if network := f.State().Network; codec.Decode(datagram, &ping) != nil || ping.Network != [4]byte(network[:]) {
		f.onSourcesProbe(datagram)
	} else if !ping.Answer && f.pingAnswers.AllowN(time.Time{}.Add(f.env.Uptime()), 1) {
		f.env.SendProbe(from, codec.Encode(&wire.Probe{Network: ping.Network, Slot: roster.MaxSlots, SyncSummary: f.Released(), Answer: true}))
	}
}

// Met returns the slots of the last few machines of other depots that became peers. Those may be all that this one can reach.
func (st *station) Met() []uint32 { return st.met }

func (st *station) noteMet(p *peer) {
	if mate, known := st.mate(p); known && !mate {
		slot, _ := p.Link.(memberLink).Member()
		st.NoteMet(slot)
	}
}

// NoteMet follows a contact with the machine in a slot.
func (st *station) NoteMet(slot uint32) {
	if st.depot != 0 && st.Sight().Entry(slot).Depot != st.depot {
		st.met = append(slices.DeleteFunc(st.met, func(other uint32) bool { return other == slot }), slot)
		st.met = st.met[max(0, len(st.met)-maxMet):]
	}
}
