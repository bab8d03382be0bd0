package layout

import (
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"meshlock/internal/lab/remote"
	"meshlock/internal/lab/scenario"
)

func depotsOf(machines, depots int) (all []int) {
	for depot, size := range scenario.NewZipf(depots, 0.8).Split(machines) {
		all = append(all, slices.Repeat([]int{depot}, size)...)
	}
	return all
}

func hostsOf(count int, role remote.Role, cores int, hosts []remote.Hello) []remote.Hello {
	for range count {
		n := len(hosts) + 1
		hosts = append(hosts, remote.Hello{Role: role, Cores: cores, Address: netip.AddrFrom4([4]byte{192, 0, byte(n >> 8), byte(n)})})
	}
	return hosts
}

func TestEveryMachineGetsOneWorkerAndAddressesOfItsOwn(t *testing.T) {
	servers := hostsOf(1, remote.RoleSigners, 4, hostsOf(3, remote.RoleReplica, 2, nil))
	for name, c := range map[string]struct {
		hosts            []remote.Hello
		lane             *Lane
		machines, depots int
	}{
		"one host":                 {hostsOf(1, remote.RoleAll, 32, nil), &Lane{port: firstLanePort}, 40000, 300},
		"two machines":             {hostsOf(1, remote.RoleAll, 2, nil), &Lane{port: firstLanePort}, 2, 1},
		"unequal hosts":            {hostsOf(50, remote.RoleMachines, 1, hostsOf(50, remote.RoleMachines, 8, slices.Clone(servers))), nil, 40000, 300},
		"more hosts than machines": {hostsOf(20, remote.RoleMachines, 1, slices.Clone(servers)), nil, 7, 2},
	} {
		t.Run(name, func(t *testing.T) {
			l, err := New(c.hosts, c.lane, Fleet{Depots: depotsOf(c.machines, c.depots), Signers: 12})
			if err != nil {
				t.Fatal(err)
			}
			taken, next := map[netip.AddrPort]bool{l.Gone: true}, 0
			for _, replica := range l.Replicas {
				taken[replica.Address], taken[Second(replica.Address)] = true, true
			}
			for _, w := range l.Workers {
				if w.First != next || w.End <= w.First || w.End-w.First > machinesPerWorker*9/8 {
					t.Fatalf("after machine %d comes worker %+v", next, w)
				}
				for ; next < w.End; next++ {
					address, err := l.Allocate(w.Host)
					if err != nil || taken[address] || taken[Second(address)] || c.lane == nil && address.Addr() != c.hosts[w.Host].Address {
						t.Fatalf("machine %d got %v, %v", next, address, err)
					}
					taken[address], taken[Second(address)] = true, true
				}
			}
			if next != c.machines {
				t.Errorf("%d machines were placed, of %d", next, c.machines)
			}
		})
	}
}

func TestALayoutThatCannotWorkIsRefused(t *testing.T) {
	fleet := Fleet{Depots: depotsOf(10, 1), Signers: 1}
	if _, err := New(hostsOf(2, remote.RoleMachines, 1, nil), nil, fleet); err == nil || !strings.Contains(err.Error(), "replicas") {
		t.Errorf("without a host for replicas: %v", err)
	}
	l, err := New(hostsOf(1, remote.RoleAll, 1, nil), nil, fleet)
	for address := (netip.AddrPort{}); err == nil; address, err = l.Allocate(0) {
		if address.Port()+1 >= lastPort {
			t.Fatalf("%v is beyond the host's ports", address)
		}
	}
	if !strings.Contains(err.Error(), "add hosts") {
		t.Errorf("out of ports: %v", err)
	}
}

func TestTwoRunsGetDifferentLanes(t *testing.T) {
	var ports [2]int
	for i := range ports {
		lane, err := ReserveLane(7)
		if err != nil {
			t.Fatal(err)
		}
		defer lane.Release()
		ports[i] = lane.port
	}
	if ports[0] == ports[1] {
		t.Errorf("both got port %d", ports[0])
	}
}

func TestPortsInUseAreLeftOut(t *testing.T) {
	host := hostsOf(1, remote.RoleAll, 2, nil)
	host[0].Address = netip.MustParseAddr("127.63.0.1")
	socket, err := net.ListenPacket("udp", "127.63.0.1:2025")
	if err != nil {
		t.Skip(err)
	}
	defer socket.Close()
	host[0].Taken = TakenPorts(host[0].Address)
	l, err := New(host, nil, Fleet{Depots: depotsOf(20, 1), Signers: 1})
	if err != nil {
		t.Fatal(err)
	}
	for range 20 {
		if address, err := l.Allocate(0); err != nil || Second(address).Port() == 2025 {
			t.Fatalf("got %v, %v", address, err)
		}
	}
}

func TestNoWorkerGetsMoreSocketsThanItCanHold(t *testing.T) {
	const machines, open = 40000, 36000 // contacts at a time
	for seed := range int64(20) {
		fleet, zipf := Fleet{Depots: depotsOf(machines, 300), Contacts: make([]float64, machines), Signers: 12}, scenario.NewZipf(machines, 1.1)
		for rank, id := range scenario.Rand(seed, "test").Perm(machines) {
			fleet.Contacts[id] = open * (1.0/machines + zipf.Share(rank))
		}
		hosts := hostsOf(1, remote.RoleAll, 32, nil)
		hosts[0].Files = []int{usualFiles, 1 << 20, usualFiles / 2}[seed%3]
		l, err := New(hosts, &Lane{port: firstLanePort}, fleet)
		if err != nil || l.MachinesOn(0) != machines {
			t.Fatalf("seed %d: %+v, %v", seed, l, err)
		}
		for _, w := range l.Workers {
			sockets := 0.0
			for _, contacts := range fleet.Contacts[w.First:w.End] {
				sockets += socketsPerMachine + contacts
			}
			if sockets > float64(mostSockets*min(hosts[0].Files, usualFiles)/usualFiles+1) {
				t.Errorf("seed %d: worker %+v has %.0f sockets", seed, w, sockets)
			}
		}
	}
}

func TestBusyMachinesAreSpreadOverTheHostsInProcessesOfTheirOwn(t *testing.T) {
	const dataCentre, relays = 300, 6
	fleet := Fleet{Signers: 12, DataCentre: dataCentre, Relays: relays}
	for site, size := range (scenario.Fleet{Machines: 40000, Depots: 300, DepotSkew: 0.6, DataCentre: dataCentre, TrafficRelays: relays}).SiteSizes() {
		fleet.Depots = append(fleet.Depots, slices.Repeat([]int{site}, size)...)
	}
	firstRelay := len(fleet.Depots) - relays
	for name, c := range map[string]struct {
		hosts                            []remote.Hello
		mostTogether, relayHosts, leaves int
	}{
		"20 hosts":     {hostsOf(20, remote.RoleMachines, 8, hostsOf(1, remote.RoleServers, 8, nil)), dataCentre / 20, relays, 1},
		"one host":     {hostsOf(1, remote.RoleAll, 32, nil), dataCentre / 4, 1, 4},
		"a small host": {hostsOf(1, remote.RoleAll, 4, nil), dataCentre, 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			l, err := New(c.hosts, nil, fleet)
			if err != nil {
				t.Fatal(err)
			}
			next, relayHosts := 0, map[int]bool{}
			for _, w := range l.Workers {
				processors, reserved := l.Processors(w)
				size := w.End - w.First
				var fits bool
				switch {
				case w.End > firstRelay:
					fits, relayHosts[w.Host] = w.Busy && size == 1 && reserved == 0, true
				case w.End > firstRelay-dataCentre:
					fits = w.Busy && w.First >= firstRelay-dataCentre && size <= c.mostTogether && reserved == 0
				default:
					fits = !w.Busy && reserved == c.leaves
				}
				if !fits || w.First != next || processors < 1 {
					t.Fatalf("after machine %d comes worker %+v, with %d processors, leaving %d cores", next, w, processors, reserved)
				}
				next = w.End
			}
			if next != len(fleet.Depots) || len(relayHosts) != c.relayHosts {
				t.Errorf("%d machines were placed, with the relays on %d hosts", next, len(relayHosts))
			}
		})
	}
}

func TestHostsForRelaysHoldAllOfThemAndNothingElse(t *testing.T) {
	const relays = 6
	fleet := Fleet{Signers: 12, DataCentre: 300, Relays: relays}
	for site, size := range (scenario.Fleet{Machines: 40000, Depots: 300, DataCentre: fleet.DataCentre, TrafficRelays: relays}).SiteSizes() {
		fleet.Depots = append(fleet.Depots, slices.Repeat([]int{site}, size)...)
	}
	hosts := hostsOf(3, remote.RoleRelays, 4, hostsOf(20, remote.RoleMachines, 8, hostsOf(1, remote.RoleServers, 8, nil)))
	l, err := New(hosts, nil, fleet)
	if err != nil {
		t.Fatal(err)
	}
	placed := 0
	for _, w := range l.Workers {
		isRelay, ownHost := w.End > len(fleet.Depots)-relays, hosts[w.Host].Role == remote.RoleRelays
		if processors, _ := l.Processors(w); isRelay != ownHost || isRelay && processors != 2 {
			t.Errorf("worker %+v has %d processors on a host for %s", w, processors, hosts[w.Host].Role)
		}
		if isRelay {
			placed++
		}
	}
	if placed != relays {
		t.Errorf("%d relays were placed", placed)
	}
}
