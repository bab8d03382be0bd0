package hosts

import (
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// follow runs the commands in one section of the deployment guide, each block
// on the hosts that its first line names.
func (s *site) follow(heading string) {
	s.t.Helper()
	_, section, _ := strings.Cut(string(must(os.ReadFile("../../docs/deployment.md"))), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	blocks := regexp.MustCompile("(?s)```sh\n# on ([^\n]+)\n(.*?)```").FindAllStringSubmatch(section, -1)
	if len(blocks) == 0 || len(blocks) != strings.Count(section, "```sh") {
		s.t.Fatalf("the section %q has no commands, or some that name no host", heading)
	}
	for _, block := range blocks {
		names := strings.Split(block[1], ", ")
		if block[1] == "every host" {
			names = slices.Sorted(maps.Keys(s.hosts))
		}
		for _, name := range names {
			s.hosts[name].run("%s", block[2])
		}
	}
}

// deploy follows the guide until two machines have joined.
func deploy(t *testing.T) *site {
	s := newSite(t)
	for i, name := range []string{"replica1", "replica2", "replica3", "alice", "bob", "carol", "dave", "web1", "laptop1"} {
		s.add(name, 1+i)
	}
	for _, heading := range []string{"Install", "Make the keys", "Found the network", "Start the replicas and signers", "Join machines"} {
		s.follow(heading)
	}
	return s
}

// The steps share one deployment, and each leaves it fit for the next.
func TestTheDeploymentGuide(t *testing.T) {
	need(t, "curl", "nft", "wg", "wireguard-go")
	s := deploy(t)
	m := &mesh{site: s, web: s.hosts["web1"], laptop: s.hosts["laptop1"], outsider: s.add("outsider", 66)}
	m.webIP, m.laptopIP = m.web.meshAddress(), m.laptop.meshAddress()
	m.web.startServer()
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"an ordinary program talks across the mesh", m.talk},
		{"wg show works", m.show},
		{"C1: wg set adds no peer, and an unsigned key passes nothing", m.unsignedKey},
		{"C1: nothing gets around the tunnel", m.aroundTheTunnel},
		{"a restarted agent is reached again", m.restart},
		{"a connection survives a rotation at each end", m.rotation},
		{"a machine without root uses SOCKS and ports", m.userspace},
		{"C4: revocation stops a transfer, and the key stays out", m.revocation},
	} {
		t.Log(step.name)
		step.run()
	}
	for i, name := range []string{"hub1", "hub2"} {
		s.add(name, 30+i).run("dpkg -i meshlock_*.deb")
	}
	s.follow("Name the relays")
	s.hosts["alice"].await("meshlock doctor | grep '2 of 2 have reported'")
}
