package census_test

import (
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/wire"
)

func TestOnlyAMachineAtTheSameSiteSpeaksForASilentOne(t *testing.T) {
	for addresses, same := range map[[2]string]bool{
		{"192.168.1.2:7411", "192.168.1.3:7411"}:   true,
		{"192.168.1.2:7411", "192.168.2.3:7411"}:   false,
		{"192.168.1.2:7411", "192.168.1.2:7411"}:   false,
		{"[fd00:1::2]:7411", "[fd00:1::3:4]:7411"}: true,
		{"[fd00:1::2]:7411", "[fd00:2::3]:7411"}:   false,
	} {
		onBench(t, 2, func(b *bench) {
			server := serverOf(b.Network)
			server.Address = func(k *trust.Credential) netip.AddrPort { return netip.MustParseAddrPort(addresses[k.Slot]) }
			fleet := b.census.Sum(control.FleetQuery{Since: b.poll(time.Now(), wire.Report{}), All: true, Limit: 2}, server)
			if silent := fleet.Listed[1]; silent.Answer != control.Silent || silent.SiteConfirmed != same {
				b.Errorf("%v: %+v", addresses, silent)
			}
		})
	}
}
