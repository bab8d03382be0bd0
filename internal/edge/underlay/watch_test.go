package underlay

import (
	"net/netip"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

// inOwnNetwork reports whether this process has a network of its own. Otherwise it has run the test in one that has, since Survey is the whole process's.
func inOwnNetwork(t *testing.T) bool {
	const variable = "TEST_HAS_OWN_NETWORK"
	if os.Getenv(variable) != "" {
		return true
	}
	if _, err := exec.LookPath("ip"); err != nil || os.Geteuid() != 0 || testing.Short() {
		t.Skip("this needs ip and root")
	}
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=5m")
	child.Env, child.SysProcAttr = append(os.Environ(), variable+"=yes"), &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	if said, err := child.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, said)
	}
	return false
}

func TestALookThatFailsAfterAChangeOfAddressIsRepeated(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	added := netip.MustParseAddr("192.0.2.1")
	looked, repeated, failures := newSignal(), newSignal(), 0
	stop := WatchNetwork(func() bool {
		looked.raise()
		host, _ := Survey()
		if device, _ := host.Find(added); device == "" {
			return true
		}
		if failures++; failures == 3 { // one change could prompt two looks
			repeated.raise()
		}
		return false
	})
	defer stop()
	<-looked
	if said, err := exec.Command("ip", "address", "add", added.String(), "dev", "lo").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	select {
	case <-repeated:
	case <-time.After(time.Minute):
		t.Error("the look was not repeated")
	}
}
