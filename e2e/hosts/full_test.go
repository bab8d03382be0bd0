package hosts

import (
	"fmt"
	"strings"
	"testing"
)

// The agent restarts as soon as its tunnel has closed, which is mostly before the sealed head has come.
func TestAFullDiskAndARestartLetNoRevokedMachineBackIn(t *testing.T) {
	refusal := revokeOnAFullDisk(t, func(_ *site, web *host) {
		web.run("meshlock status || true")
	})
	if !strings.Contains(refusal, "the machine is not in the roster") {
		contains(t, refusal, "the machine is revoked by a denial")
	}
}

func TestAFullDiskKeepsWhomTheSealedHeadShutsOut(t *testing.T) {
	contains(t, revokeOnAFullDisk(t, func(s *site, web *host) {
		height := s.hosts["bob"].run(`meshlock status --json | sed -n 's/^    "height": \([0-9]*\),/\1/p'`)
		web.await("status=$(meshlock status || true); grep -F 'storing head %s:' <<<$status", height)
	}), "the machine is not in the roster")
}

// revokeOnAFullDisk returns what the revoked machine is told after the other has restarted with no source.
func revokeOnAFullDisk(t *testing.T, beforeRestart func(*site, *host)) string {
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
	beforeRestart(s, web)

	for _, h := range s.hosts {
		if h != web && h != laptop {
			h.run("ip link set eth0 down")
		}
	}
	web.run("systemctl stop meshlock-agent; rm /run/wireguard/meshlock-*.state/*; systemctl start meshlock-agent") // as after a reboot, only the disk tells
	laptop.run("systemctl start meshlock-agent")
	web.meshAddress()
	laptop.meshAddress()
	return laptop.refuse("meshlock ping --count 1 %s", webIP)
}
