package agent

import (
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/role/agent/store"
)

const relayPortsFile = "relay-ports"

// relayPorts are the ports that the log has given a relay since some height. They have a file of their
// own, because a relay whose heads are lost may be able to get new ones only from those that dial it there.
type relayPorts struct {
	ports []uint16
	since uint64
	file  *store.File
}

func (r *relayPorts) Code(c *codec.Coder) {
	codec.ListOf(c, &r.ports, trust.MaxRelayAddresses, codec.Uint[uint16])
	codec.Uint(c, &r.since)
}

// review takes the ports that the head at a height names, and returns those to listen on.
// A head from before the stored ports were given only adds to them, since it may be old or of another branch.
func (r *relayPorts) review(named []uint16, height uint64) []uint16 {
	if height < r.since {
		older := slices.DeleteFunc(slices.Clone(named), func(port uint16) bool { return slices.Contains(r.ports, port) })
		return slices.Concat(r.ports, older)
	}
	if !slices.Equal(named, r.ports) {
		r.ports, r.since = named, height
		r.file.Save()
	}
	return r.ports
}
