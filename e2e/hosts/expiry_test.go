package hosts

import (
	"testing"
	"time"
)

func TestSignersAskMachinesBehindNATThroughARelay(t *testing.T) {
	s := found(t, "10.0.0.1")
	core, hub := s.hosts["core"], s.add("hub", 2)
	s.prepare(hub)
	hub.run("meshlock join --depot hub <token")
	core.run("meshlock relay add --yes hub")
	hub.run("nft 'table ip only { chain input { type filter hook input priority 0; tcp dport 7411 drop; }; }'") // leaves only the relay's port
	leeds := s.hide("leeds", 4, 5)
	scrapped, stolen := leeds[4], leeds[3]
	core.run("meshlock policy set --yes --expire-after 10s")
	time.Sleep(7 * time.Second) // two roll calls, since only a machine that has answered a summons expires
	scrapped.run("meshlock stop")
	time.Sleep(15 * time.Second)
	core.await("meshlock list --state revoked --csv | grep '^%s,.*expired'", scrapped.name)

	core.run("systemctl stop meshlock-replica")
	contains(t, core.refuse("meshlock revoke --yes --wait %s", stolen.name), "4 of 4 machines confirmed")
}
