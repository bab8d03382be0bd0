package hosts

import (
	"fmt"
	"strings"
	"testing"
)

func TestAFullDiskAndARestartLetNoRevokedMachineBackIn(t *testing.T) {
	need(t, "nft", "wg")
	s := deploy(t)
	web, laptop := s.hosts["web1"], s.hosts["laptop1"]
	webIP := web.meshAddress()
	laptop.await("meshlock ping --count 1 %s", webIP)
	laptopKey := laptop.run("wg show meshlock0 public-key; systemctl stop meshlock-agent")

	web.run("mount -o remount,size=4m /var/lib/meshlock; ! cat /dev/zero >/var/lib/meshlock/filler")
	for i := 0; !strings.Contains(web.run("meshlock status || true"), "storing head"); i++ {
		if i == 200 {
			t.Fatal("the last page of the heads never fills")
		}
		label := fmt.Sprint("filler", i)
		s.hosts["carol"].run("meshlock token create --label %[1]s; meshlock token withdraw --yes %[1]s", label)
	}
	contains(t, web.run("wg show meshlock0 peers"), laptopKey)
	s.follow("Revoke a machine")
	web.await("peers=$(wg show meshlock0 peers); ! grep -F %s <<<$peers", laptopKey)
	// The denial did that. Only the sealed head, which may wait for a wave, is noted on a full disk.
	height := s.hosts["bob"].run(`meshlock status --json | sed -n 's/^    "height": \([0-9]*\),/\1/p'`)
	web.await("status=$(meshlock status || true); grep -F 'storing head %s:' <<<$status", height)

	for _, h := range s.hosts {
		if h != web && h != laptop {
			h.run("ip link set eth0 down")
		}
	}
	web.run("systemctl restart meshlock-agent")
	laptop.run("systemctl start meshlock-agent")
	web.meshAddress()
	laptop.meshAddress()
	contains(t, laptop.refuse("meshlock ping --count 1 %s", webIP), "which the disk could not store")
}
