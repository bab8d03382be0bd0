package kernel

import (
	"bytes"
	"fmt"
	"net/netip"
	"os/exec"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAFenceForAnyNumberOfContainersIsWrittenAndAFailedWriteSpoilsNoLaterOne(t *testing.T) {
	runtime.LockOSThread() // for good, so the thread ends with the test
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skip("network namespaces need root")
	}
	o, err := ownTable(ownedTable)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = o.CloseLasting() })
	var crowd namespace
	for n := range 1000 {
		crowd.addresses = append(crowd.addresses, netip.AddrFrom4([4]byte{172, 17, byte(n / 100), byte(n % 100 * 2)}))
	}
	guests := guestsBehind(map[cableEnd]string{{}: "guests"}, map[int]namespace{0: crowd})
	for round := range byte(6) {
		// The least room is what a host's default limit leaves without privilege.
		room := []int{212992, 1 << 10}[round%2]
		if err := o.socket.SetReadBuffer(room); err != nil {
			t.Fatal(err)
		}
		fence := config{name: "mesh0"}.chains(netip.AddrFrom4([4]byte{100, 64, 0, 1 + round}), guests...)
		if err := o.keep(fence); round%2 == 0 && (err != nil || !isWhole(ownedTable, fence)) {
			t.Fatalf("round %d: the fence is not whole: %v", round, err)
		} else if round%2 == 1 && err == nil {
			t.Fatalf("round %d: the answers did not overflow", round)
		}
	}
}

func TestTheListOfPortsCanBeAsLongAsAllowedAndEmptyAndIsSavedLoadably(t *testing.T) {
	behind(t, "input priority 0; accept")
	var fence portFence
	defer fence.close()
	var ports []string
	for n := range mostGuestPorts {
		ports = append(ports, fmt.Sprintf("veth%011d", n))
	}
	for _, count := range []int{1, mostGuestPorts, 0, 2} {
		fence.keep(netip.MustParseAddr("100.64.0.1"), ports[:count])
		said, err := exec.Command("sh", "-ec", "{ echo flush ruleset; nft list ruleset; } | nft -f -; nft list ruleset").CombinedOutput()
		if listed := bytes.Count(said, []byte("veth")); fence.failure != nil || err != nil || listed != count {
			t.Errorf("%d of %d ports are listed: %v, %v: %.300s", listed, count, fence.failure, err, said)
		}
	}
}
