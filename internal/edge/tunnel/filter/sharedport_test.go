package filter_test

import (
	"testing"

	"meshlock/internal/edge/tunnel/filter"
)

// The callee waits until the machine has called someone else from the same port, and then meets the first SYN with its own.
func TestA3ACalleeCannotPassAConnectionOffThoughAnotherCallSharesItsPort(t *testing.T) {
	machine := newMachine()
	f, other := filter.New(machine, func(filter.Call) {}), filter.New(machine, func(filter.Call) {})
	f.SetAccess(access([]string{"tcp:443"}, []string{"tcp:*"}), addresses[out], addresses[in], 0)
	f.Pass(out, packet{way: out, kind: "tcp", from: 50_000, to: 443, flags: syn, number: 1}.bytes(), 0)
	other.Pass(out, packet{way: out, kind: "tcp", from: 50_000, to: 443, flags: syn, number: 2}.bytes(), 0)
	f.Pass(in, packet{way: in, kind: "tcp", from: 443, to: 50_000, flags: syn}.bytes(), 0)
	f.Pass(out, packet{way: out, kind: "tcp", from: 50_000, to: 443, flags: syn | ack, number: 1}.bytes(), 0)

	answer := packet{way: in, kind: "tcp", from: 443, to: 50_000, flags: ack}
	if !f.Pass(in, answer.bytes(), 0) {
		t.Fatal("the connection does not open")
	}
	f.SetAccess(access(nil, []string{"tcp:*"}), addresses[out], addresses[in], 0)
	if f.Pass(in, answer.bytes(), 0) {
		t.Error("the connection to the peer's port 443 outlasts its rule")
	}
	f.SetAccess(access(nil, []string{"tcp:22"}), addresses[out], addresses[in], 0)
	if f.Pass(in, answer.bytes(), 0) {
		t.Error("the connection outlasts the rules of both directions")
	}
}
