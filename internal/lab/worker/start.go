package worker

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"

	"meshlock/internal/core/trust"
	"meshlock/internal/lab/layout"
	"meshlock/internal/lab/netem"
	"meshlock/internal/lab/scenario"
	"meshlock/internal/lab/servers"
)

// StartFolder holds what every worker needs and what grows with the fleet. It is sent once to each host, and not in each worker's orders.
const StartFolder = servers.DataFolder + "/start"

const placesFile = "places"

func headFile(behind scenario.Behind) string { return fmt.Sprint("head-", behind) }

// SaveStart writes the contents of StartFolder to dir: the heads at which machines start, and every
// machine's place. The places are needed only if depots can be slow, cut off, outbound only or behind NAT.
func SaveStart(dir string, heads map[scenario.Behind][]byte, places []Place) error {
	var encoded bytes.Buffer
	err := errors.Join(os.MkdirAll(dir, 0o700), gob.NewEncoder(&encoded).Encode(places))
	for behind, snapshot := range heads {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, headFile(behind)), snapshot, 0o600))
	}
	return errors.Join(err, os.WriteFile(filepath.Join(dir, placesFile), encoded.Bytes(), 0o600))
}

func (w *Worker) readPlaces() (places []Place, err error) {
	encoded, err := os.ReadFile(filepath.Join(w.session.Dir, StartFolder, placesFile))
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(encoded)).Decode(&places)
	}
	return places, err
}

func (w *Worker) readHead(behind scenario.Behind) (*trust.State, error) {
	snapshot, err := os.ReadFile(filepath.Join(w.session.Dir, StartFolder, headFile(behind)))
	if err != nil {
		return nil, err
	}
	return trust.Restore(new(trust.Verifier), w.network, snapshot, nil)
}

func newSite(setup Setup, places []Place) *netem.Site {
	depots := make(map[netem.Packed]int32, 2*len(places))
	var hidden []netem.Hidden
	for _, place := range places {
		first := netem.Hidden{Depot: place.Depot, Real: place.Socket}
		second := netem.Hidden{Depot: place.Depot, Real: layout.Second(place.Socket)}
		for _, address := range []netip.AddrPort{first.Real, second.Real, place.Relaying} {
			if address.IsValid() {
				depots[netem.Pack(address)] = int32(place.Depot)
			}
		}
		if setup.Shares[place.Depot] > 0 {
			first.Inside, second.Inside = place.Address, layout.Second(place.Address)
		}
		if place.Address != place.Socket {
			hidden = append(hidden, first, second)
		}
	}
	return netem.NewSite(netem.Config{
		Seed: setup.Seed, Depots: setup.Depots, Network: setup.Network, Cuts: setup.Cuts, OutboundOnly: setup.OutboundOnly, Servers: setup.Replicas,
		Uncapped: setup.Uncapped, NATs: setup.NATs, Hidden: hidden, ServerDelays: setup.ReplicaDelays, SignerDelays: setup.SignerDelays,
		DepotOf: func(address netip.AddrPort) int {
			if depot, found := depots[netem.Pack(address)]; found {
				return int(depot)
			}
			return -1
		},
		Share: func(depot int) float64 { return cmp.Or(setup.Shares[depot], 1) },
	})
}
