package census_test

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/census"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/wire"
)

var office, yard = wire.Site{LAN: [8]byte{1}}, wire.Site{LAN: [8]byte{2}}

// knowing returns a server that has some sites for the first machines.
func (b *bench) knowing(sites ...wire.Site) census.Server {
	server := serverOf(b.Network)
	server.Sites = map[trust.PublicKey]wire.Site{}
	for i, site := range sites {
		server.Sites[b.machines[i].Identity.Public()] = site
	}
	return server
}

// expectUnheard polls, has the first machine alone answer, and checks which others belong to a site with no answer.
func (b *bench) expectUnheard(when string, server census.Server, want ...int) {
	b.Helper()
	var got []int
	for i, m := range b.census.Sum(control.FleetQuery{Since: b.poll(time.Now(), wire.Report{}), All: true, Limit: 10}, server).Listed {
		if m.AtUnheardSite() {
			got = append(got, i)
		}
	}
	if !slices.Equal(got, want) {
		b.Errorf("%s: machines %v are at a site with no answer, want %v", when, got, want)
	}
}

func TestAMachineAnswersOnlyForItsOwnSite(t *testing.T) {
	onBench(t, 3, func(b *bench) {
		server := b.knowing(office, office, yard)
		b.expectUnheard("with two sites", server, 2)
		server.LacksSites = true
		b.expectUnheard("while the server fetches the sites", server, 1, 2)
	})
}

func TestMachinesThatSignNoSiteFormOneInEachDepot(t *testing.T) {
	onBench(t, 3, func(b *bench) {
		b.Enrol(0, "rome", 1)
		b.expectUnheard("while none signs one", b.knowing(), 3)
		b.expectUnheard("while the first can name none", b.knowing(wire.Site{}), 3)
		b.expectUnheard("once the first names one", b.knowing(office), 1, 2, 3)
	})
}

func TestMobileAndRevokedMachinesFormNoSite(t *testing.T) {
	onBench(t, 4, func(b *bench) {
		blocking := func(slot uint32) census.Server {
			server := b.knowing(office, office, yard, wire.Site{LAN: [8]byte{3}, Mobile: true})
			server.Refused = func(k *trust.Credential) string { return map[uint32]string{slot: control.StateBlocked}[k.Slot] }
			return server
		}
		b.expectUnheard("with the yard's only machine revoked", blocking(2))
		b.expectUnheard("with only a revoked machine's answer", blocking(0), 1, 2)
		b.expectUnheard("with only a mobile machine's answer", b.knowing(wire.Site{LAN: office.LAN, Mobile: true}, office, yard), 1, 2, 3)
	})
}
