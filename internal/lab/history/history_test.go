package history

import (
	"crypto/ecdh"
	"fmt"
	"net/netip"
	"path/filepath"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/lab/scenario"
	"meshlock/internal/protocol/ledger"
)

func specOf(t testing.TB, machines, signers, updates int) Spec {
	spec := Spec{
		Seed: 7, Fleet: scenario.Fleet{Machines: machines, Depots: 1 + machines/130, DepotSkew: 0.8, Signers: signers, SignerSkew: 1.2, History: updates},
		Behind: []int{40}, Gone: netip.MustParseAddrPort("127.0.0.1:9"), Replicas: [3]string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}, CacheDir: t.TempDir(),
	}
	for i := range machines {
		spec.Machines = append(spec.Machines, netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, byte(1 + i>>16), byte(i >> 8), byte(i)}), 7410))
	}
	return spec
}

// replay checks the stored log as a signer would, and counts its updates.
func replay(t *testing.T, h *History) map[trust.Kind]int {
	dir, v := filepath.Join(t.TempDir(), "data"), new(trust.Verifier)
	if err := h.LinkLedger(dir); err != nil {
		t.Fatal(err)
	}
	db := trusttest.Must(kv.Open(dir))
	defer db.Close()
	stored, rebuilt := trusttest.Must(ledger.Open(db, h.Genesis, v)), trusttest.Must(ledger.Open(kvtest.NewMemory(), h.Genesis, v))
	kinds := map[trust.Kind]int{}
	for height := range h.Head.Height() {
		block := trusttest.Must(stored.Block(height + 1))
		proposal := trusttest.Must(trust.CheckProposal(rebuilt.State(), rebuilt.Directory(), v, &block.Block))
		next, applied, err := proposal.Seal(v, block.Seal)
		if err != nil || rebuilt.Append(next, applied) != nil {
			t.Fatalf("block %d: %v", height+1, err)
		}
		for _, entry := range proposal.Entries {
			kinds[entry.Update.Kind]++
			for _, admission := range entry.Update.Admissions {
				if _, recorded := rebuilt.Directory().Registry.Token(admission.Token); !recorded {
					t.Fatalf("block %d admits %s on no recorded token", height+1, admission.Name)
				}
			}
		}
	}
	if rebuilt.State().Head() != h.Head.Head() {
		t.Fatal("the ledger ends at another head")
	}
	return kinds
}

func TestHistoryIsARealLogWithItsKeys(t *testing.T) {
	spec := specOf(t, 300, 12, 4751) // longer than one stretch
	h, v := trusttest.Must(Open(spec)), new(trust.Verifier)
	kinds := replay(t, h)
	if rules := h.Head.Authority().Policy.Rules; rules != trust.RulesTickets {
		t.Errorf("the log is on version %d of the rules", rules)
	}
	if kinds[trust.KindRotate] != 2640 || kinds[trust.KindAdmit] != 300+880 || kinds[trust.KindLeave]+kinds[trust.KindHold]+kinds[trust.KindOrder] != 880 || kinds[trust.KindChange] != 3 ||
		kinds[trust.KindTokens] != 48 || kinds[trust.KindHold] == 0 || kinds[trust.KindOrder] == 0 {
		t.Errorf("the mix is %v", kinds)
	}
	depots, vouched := Depots(spec.Fleet), map[trust.SignerID]int{}
	for i, m := range h.Machines {
		k, public := &m.Credential, trusttest.Must(ecdh.X25519().NewPrivateKey(m.NodeSecret[:])).PublicKey().Bytes()
		if err := h.Head.Gate(v, k); err != nil || trust.NodeKey(public) != k.NodeKey || trust.NewKey(m.IdentitySeed).Public() != k.Identity ||
			k.Address != spec.Machines[i] || k.Depot != DepotName(depots[i]) {
			t.Fatalf("machine %d has %+v, and the gate says %v", i, k, err)
		}
		vouched[k.Voucher]++
	}
	if vouched[0] < 2*vouched[3] {
		t.Errorf("signers vouched for %v", vouched)
	}
	for id := range trust.SignerID(12) {
		if h.Head.Budget(id) != 16 || h.Head.Authority().Quorum() != 8 {
			t.Errorf("signer %d has a budget of %d", id, h.Head.Budget(id))
		}
	}
	for _, m := range append(h.Revoked, h.RotatedOut...) {
		if h.Head.Gate(v, &m.Credential) == nil {
			t.Fatalf("%s still passes the gate", m.Credential.Name)
		}
	}
	if len(h.Revoked) != 88 || len(h.RotatedOut) == 0 {
		t.Errorf("%d revoked and %d rotated-out keys", len(h.Revoked), len(h.RotatedOut))
	}
}

func TestLaggingMachinesAreListedAtTheirOwnHead(t *testing.T) {
	h := trusttest.Must(Open(specOf(t, 100, 4, 400)))
	counts := map[scenario.Behind]int{}
	for i, behind := range h.Lagging([]scenario.Lag{{Share: 0.2, Behind: scenario.BehindAll}, {Share: 0.5, Behind: 40}}) {
		counts[behind]++
		if err := h.State(behind).Current(&h.Machines[i].Credential); err != nil && behind != scenario.BehindAll {
			t.Errorf("machine %d, %d behind: %v", i, behind, err)
		}
	}
	if gap := h.Head.Height() - h.State(40).Height(); counts[40] != 50 || counts[scenario.BehindAll] != 20 || gap < 30 || gap > 40 {
		t.Errorf("lags %v, and 40 updates are %d blocks", counts, gap)
	}
}

func TestNoMachineLagsBehindItsOwnCredential(t *testing.T) {
	spec := specOf(t, 100, 4, 400)
	spec.Behind = []int{3, 150, 400}
	h := trusttest.Must(Open(spec))
	for _, lag := range spec.Behind {
		lag, lessened := scenario.Behind(lag), 0
		for i, behind := range h.Lagging([]scenario.Lag{{Share: 1, Behind: lag}}) {
			k := &h.Machines[i].Credential
			if err := h.State(behind).Current(k); err != nil {
				t.Errorf("machine %d, %d behind: %v", i, behind, err)
			}
			if behind != lag {
				if lessened++; h.State(lag).Current(k) == nil {
					t.Errorf("machine %d is %d behind, and could be %d", i, behind, lag)
				}
			}
		}
		if lessened == 0 {
			t.Errorf("no credential is newer than a lag of %d", lag)
		}
	}
}

func TestShortAndOddHistories(t *testing.T) {
	for _, size := range [][3]int{{2, 1, 0}, {3, 2, 50}, {500, 3, 100}, {20, 64, 60}} {
		first, again := trusttest.Must(Open(specOf(t, size[0], size[1], size[2]))), trusttest.Must(Open(specOf(t, size[0], size[1], size[2])))
		replay(t, first)
		if first.Head.Head() != again.Head.Head() || int(first.Head.Summary.Machines) != size[0] || len(first.Revoked) == 0 {
			t.Errorf("%v: heads %v and %v, with %d machines", size, first.Head.Head(), again.Head.Head(), first.Head.Summary.Machines)
		}
	}
}

func BenchmarkGenerate(b *testing.B) {
	for _, machines := range []int{40_000, 400_000} {
		updates := machines * 15 / 2
		b.Run(fmt.Sprint(updates), func(b *testing.B) {
			for b.Loop() {
				trusttest.Must(Open(specOf(b, machines, 12, updates)))
			}
		})
	}
}

func TestTrafficRelaysAreApprovedAndTheDataCentreNeverLags(t *testing.T) {
	spec := specOf(t, 103, 4, 400)
	spec.Fleet.Machines, spec.Fleet.DataCentre, spec.Fleet.TrafficRelays = 100, 10, 3
	h := trusttest.Must(Open(spec))
	total := 0
	for _, count := range replay(t, h) {
		total += count
	}
	relays := h.State(40).Settings().Relays
	if total != 400 || len(relays) != 3 || h.Head.Summary.Machines != 103 || h.Head.Budget(0) != 16 {
		t.Fatalf("%d updates leave %d machines, %d relays and a budget of %d", total, h.Head.Summary.Machines, len(relays), h.Head.Budget(0))
	}
	for i, relay := range relays {
		if k := &h.Machines[100+i].Credential; relay.Machine != k.Target() || relay.Addresses[0] != spec.Machines[100+i] || k.Depot != DepotName(2+i) {
			t.Errorf("relay %d is %+v, and its machine has %+v", i, relay, k)
		}
	}
	for i, behind := range h.Lagging([]scenario.Lag{{Share: 1, Behind: scenario.BehindAll}}) {
		if (behind == 0) != (i >= 90) {
			t.Errorf("machine %d is %d behind", i, behind)
		}
	}
}
