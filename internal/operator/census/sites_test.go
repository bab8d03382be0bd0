package census_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/census"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/wire"
)

var office, yard = wire.Site{LAN: [8]byte{1}}, wire.Site{LAN: [8]byte{2}}

// sign has a machine sign a site for a slot, in answer to a poll with a stamp.
func (b *bench) sign(asked time.Time, by int, slot uint32, site wire.Site) {
	r := site.Report(slot)
	r.Signature = b.machines[by].Identity.Sign(r.SiteStatement(b.ID, [16]byte{}))
	b.census.Take(census.Poll{Network: b.ID, Asked: asked}, []wire.Report{r}, b.Directory)
	synctest.Wait()
}

// locate has the first machines answer a poll from some sites.
func (b *bench) locate(sites ...wire.Site) (asked time.Time) {
	asked = b.poll(time.Now(), make([]wire.Report, len(sites))...)
	for i, site := range sites {
		b.sign(asked, i, uint32(i), site)
	}
	return asked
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

func TestAMachineIsAtTheLastSiteThatItSigned(t *testing.T) {
	onBench(t, 3, func(b *bench) {
		first := b.locate(office, office, yard)
		b.expectUnheard("with two sites", serverOf(b.Network), 2)
		b.sign(b.census.Stamp(time.Now()), 0, 2, office)
		b.expectUnheard("after another machine has signed for it", serverOf(b.Network), 2)
		b.locate(office, yard, office)
		b.sign(first, 1, 1, office)
		b.expectUnheard("after two have moved, and a late answer", serverOf(b.Network), 1)
	})
}

func TestMachinesThatSignNoSiteFormOneInEachDepot(t *testing.T) {
	onBench(t, 3, func(b *bench) {
		b.Enrol(0, "rome", 1)
		asked := b.poll(time.Now(), wire.Report{}, wire.Report{})
		b.expectUnheard("while none signs one", serverOf(b.Network), 3)
		b.sign(asked, 0, 0, office)
		b.expectUnheard("once the first does; the third has never answered", serverOf(b.Network), 1, 3)
	})
}

func TestMobileAndRevokedMachinesFormNoSite(t *testing.T) {
	onBench(t, 4, func(b *bench) {
		blocking := func(slot uint32) census.Server {
			server := serverOf(b.Network)
			server.Refused = func(k *trust.Credential) string { return map[uint32]string{slot: control.StateBlocked}[k.Slot] }
			return server
		}
		b.locate(office, office, yard, wire.Site{LAN: [8]byte{3}, Mobile: true})
		b.expectUnheard("with the yard's only machine revoked", blocking(2))
		b.expectUnheard("with only a revoked machine's answer", blocking(0), 1, 2)
		b.locate(wire.Site{LAN: office.LAN, Mobile: true})
		b.expectUnheard("with only a mobile machine's answer", serverOf(b.Network), 1, 2)
	})
}

func TestSitesOutliveTheServer(t *testing.T) {
	onBench(t, 3, func(b *bench) {
		var stored []byte
		writes := 0
		restart := func() error {
			b.census = census.New()
			return b.census.KeepSites(stored, func(data []byte) { stored, writes = data, writes+1 })
		}
		for range 2 {
			if err := restart(); err != nil {
				t.Fatal(err)
			}
			writes = 0
			b.locate(office, office, yard)
		}
		if err := restart(); err != nil || writes > 0 {
			t.Errorf("error %v, and %d writes for a poll that changed nothing", err, writes)
		}
		b.expectUnheard("after a restart", serverOf(b.Network), 2)
		if stored = stored[:len(stored)/2]; restart() == nil {
			t.Error("half a file was taken")
		}
		b.locate(office, yard, office)
		b.expectUnheard("after the file was damaged", serverOf(b.Network), 1)
	})
}

func TestAMachineWhoseSiteWasLostOnTheWayFormsNoSiteAlone(t *testing.T) {
	onBench(t, 2, func(b *bench) {
		r := wire.Report{Slot: 1}
		r.PutRelease(wire.Release{0, 10, 0})
		r.Signature = b.machines[1].Identity.Sign(r.Statement(b.ID, [16]byte{}))
		b.census.Take(census.Poll{Network: b.ID, Asked: b.locate(office)}, []wire.Report{r}, b.Directory)
		synctest.Wait()
		b.expectUnheard("after a report with no site", serverOf(b.Network))
	})
}
