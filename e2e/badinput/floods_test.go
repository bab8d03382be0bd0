package badinput

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"meshlock/e2e/harness"
	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/wire"
)

// floodLinks is the connections that a flood keeps open to each listener.
const floodLinks = 48

// floods return frames that are cheap to send and dear to handle. Their
// signatures are well formed, but made by the signers of another network.
var floods = map[string]func(forger *trusttest.Network, head control.Status) wire.Message{
	// The largest that a frame can hold. It names no signer, so no bad signature lets a node ignore the link's next.
	"padded denials": func(forger *trusttest.Network, _ control.Status) wire.Message {
		change := trust.Change{Authority: *forger.State.Authority(), Revouches: make([]trust.Revouch, trust.MaxItems)}
		change.Authority.Signers = slices.Repeat([]trust.Signer{{Name: strings.Repeat("x", trust.MaxName), HandOver: &trust.HandOver{Stolen: true}}}, trust.MaxSigners)
		denial := trust.OldDenial{Kind: trust.DenyRemoval, Change: &change}
		for i := range trust.SignerID(trust.MaxActiveSigners) {
			denial.Approvals = append(denial.Approvals, trust.Vote{Signer: 1 + i})
		}
		return wire.Deny(&denial)
	},
	"forged denials": func(forger *trusttest.Network, _ control.Status) wire.Message {
		denial := trust.OldDenial{Kind: trust.DenyApproved, Targets: []trust.Target{{Admitted: 1 << 40}}}
		denial.Approvals = forger.Approve(denial.Statement(forger.ID))
		return wire.Deny(&denial)
	},
	"guessed secrets": func(*trusttest.Network, control.Status) wire.Message {
		return wire.Deny(&trust.Disablement{Secret: trust.Secret{1}})
	},
	"forged forks": func(forger *trusttest.Network, _ control.Status) wire.Message {
		block := forger.Blocks[0]
		return &wire.Witness{SealedHeader: trust.SealedHeader{Header: block.Header, Seal: block.Seal}}
	},
	"rival blocks": func(forger *trusttest.Network, head control.Status) wire.Message {
		var rivals []trust.SealedBlock
		for i := range uint64(wire.MaxFeedBlocks) { // at the heights that the log is about to pass
			rivals = append(rivals, trust.SealedBlock{Block: trust.Block{Header: trust.Header{Height: head.Height + i/4096}}, Seal: forger.Blocks[0].Seal})
		}
		return &wire.Blocks{Blocks: rivals}
	},
	"forged blocks": func(forger *trusttest.Network, head control.Status) wire.Message {
		entries := slices.Repeat([]trust.Entry{{Update: forger.Rotate(forger.Enrol(0, "x", 1)[0]), Outcomes: []trust.Outcome{{Refusal: 1}}}}, 4096)
		body := codec.Encode(codec.Func(func(c *codec.Coder) { codec.List(c, &entries, len(entries)) }))
		header := trust.Header{Height: head.Height + 1, Parent: head.Head, Body: sha256.Sum256(body)}
		return &wire.Blocks{Blocks: []trust.SealedBlock{{Block: trust.Block{Header: header, Body: body}, Seal: forger.Blocks[0].Seal}}}
	},
	"unread pulls": func(*trusttest.Network, control.Status) wire.Message { return &wire.Pull{Mode: wire.PullBlocks} },
	"false heads": func(*trusttest.Network, control.Status) wire.Message {
		return &wire.Have{SyncSummary: wire.SyncSummary{Height: 1 << 50}}
	},
	"look-ups": func(*trusttest.Network, control.Status) wire.Message { return &wire.Lookup{Name: "kept"} },
	"unasked entries": func(*trusttest.Network, control.Status) wire.Message {
		return &wire.Changed{Changes: make([]roster.Change, wire.PagesPerPull*roster.PageSlots)}
	},
	rosterRequests: func(*trusttest.Network, control.Status) wire.Message { return &wire.PullPages{} },
}

// rosterRequests are answered only after a pull of checkpoints.
const rosterRequests = "requests for every entry"

// Floods take every core that they can get, so they run one at a time.
func TestRevocationsGetThroughFloodsOnEveryLink(t *testing.T) {
	for name := range floods {
		t.Run(name, func(t *testing.T) { floodEveryNode(t, name, floodLinks, false) })
	}
	// On many links, frames this large crowd each other out before they are whole.
	t.Run("rival blocks on a few links", func(t *testing.T) { floodEveryNode(t, "rival blocks", 4, false) })
}

// Each address has allowances of its own, which must not add up.
func TestRevocationsGetThroughFloodsFromManyAddresses(t *testing.T) {
	for name, addresses := range map[string]int{"rival blocks": 256, "padded denials": 256, "forged denials": 256, "forged forks": 256, "look-ups": 256, "unread pulls": 96} {
		t.Run(name, func(t *testing.T) { floodEveryNode(t, name, addresses, true) })
	}
}

// floodEveryNode opens so many links to each listener, all from one address or each from its own.
func floodEveryNode(t *testing.T, name string, links int, spread bool) {
	w, forger := newTarget(t), trusttest.New(1, 1)
	forger.Enrol(0, "x", 1)
	frame := wire.Encode(floods[name](forger, harness.Must(w.signer.Client().Status(t.Context()))(t)))
	payload := bytes.Repeat(frame, 1+16<<10/len(frame))
	if name == rosterRequests {
		payload = slices.Concat(wire.Encode(&wire.Pull{Mode: wire.PullCheckpoints}), payload)
	}
	from := slices.Repeat([]netip.Addr{w.stranger}, links)
	for i := 0; spread && i < links; i++ {
		from[i] = netip.AddrFrom4([4]byte{127, 255, byte(i / 250), byte(1 + i%250)})
	}
	to := []string{w.Replicas[0].Listen(), w.Replicas[1].Listen(), w.Replicas[2].Listen(), w.machine.Listen()}
	flooder{From: from, To: to, Read: name != "unread pulls", Payload: payload}.start(t)
	if spread {
		time.Sleep(3 * time.Second) // for so many links to open and fill
	}
	w.stillWorks(t)
	w.unharmed(t)
	if harness.Must(w.machine.Client().Status(t.Context()))(t).LockOff {
		t.Error("the lock is off")
	}
}

func TestRevocationsGetThroughFloodsOfConnectionsAndDatagrams(t *testing.T) {
	w := newTarget(t)
	junk := harness.Must(io.ReadAll(io.LimitReader(noise(2), 1400)))(t)
	for _, l := range w.listeners(t) {
		stop := flood(t.Context(), 4, func(ctx context.Context, _ int) (net.Conn, error) { return l.open(ctx) }, true, junk)
		t.Cleanup(func() {
			if err := stop(); err != nil {
				t.Errorf("%s: %v", l.name, err)
			}
		})
	}
	network := harness.Must(w.signer.Client().Status(t.Context()))(t).Network
	probe := codec.Encode(&wire.Probe{Network: [4]byte(network[:]), Slot: 1, SyncSummary: wire.SyncSummary{Height: 1 << 50}})
	initiation := append([]byte{1, 0, 0, 0}, junk[:144]...)
	for _, datagrams := range []struct {
		to      string
		payload []byte
	}{{w.machine.Listen(), junk}, {w.machine.Listen(), probe}, {w.machine.Listen(), probe[:9]}, {w.machine.At(wireGuardPort), initiation}} {
		stop := flood(t.Context(), 1, func(ctx context.Context, _ int) (net.Conn, error) { return w.dial(ctx, "udp", datagrams.to) }, false, datagrams.payload)
		t.Cleanup(func() { must(t, stop()) })
	}
	w.stillWorks(t)
	w.unharmed(t)
}
