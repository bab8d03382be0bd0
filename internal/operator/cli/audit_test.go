package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/stamp"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/operator/audit"
	"meshlock/internal/sim/simtest"
)

// stampedExport writes a log in which each height h stood from 100h to 100h+90 seconds.
func stampedExport(t *testing.T, n *trusttest.Network, unstamped ...uint64) (path string) {
	var stamps []stamp.Stamp
	for height := range n.State.Height() + 1 {
		for i := range uint64(8) {
			s := stamp.Stamp{Signer: trust.SignerID(i / 2), Head: n.HeadAt(height), Time: (100*height + i%2*90) * 1000}
			s.Signature = n.Signers[s.Signer].Sealing.Sign(s.Statement(n.ID))
			stamps = append(stamps, s)
		}
	}
	stamps = slices.DeleteFunc(stamps, func(s stamp.Stamp) bool { return slices.Contains(unstamped, s.Head.Height) })
	var file bytes.Buffer
	w := audit.NewWriter(&file, codec.Encode(&n.Genesis), stamps...)
	for i := range n.Blocks {
		w.Add(codec.Encode(&n.Blocks[i]))
	}
	path = trusttest.Must(filepath.Join(t.TempDir(), "mesh.log"), w.Close())
	return trusttest.Must(path, os.WriteFile(path, file.Bytes(), 0o600))
}

func auditAt(t *testing.T, n *trusttest.Network, path string, seconds int64, flags ...string) (code int, said string) {
	var out bytes.Buffer
	code = Main(t.Context(), append([]string{"audit", path, "--network", n.ID.String(), "--at", time.Unix(seconds, 0).UTC().Format(time.RFC3339)}, flags...), nil, &out, &out)
	return code, out.String()
}

func TestAuditRefusesATimeAtWhichALostBranchMayHaveBeenInForce(t *testing.T) {
	for _, restartedAtOnce := range []bool{false, true} {
		live, lost := trusttest.New(1, 4), trusttest.New(1, 4)
		for _, n := range []*trusttest.Network{live, lost} {
			n.BeginRun("first")
			for range 3 {
				n.Enrol(0, "oslo", 1)
			}
		}
		if restartedAtOnce {
			lost.BeginRun("after the backup")
		}
		lost.Enrol(0, "york", 1)
		live.BeginRun("restored")
		live.Supersede(lost.State)
		path := stampedExport(t, live)
		for height, want := range map[int64]int{2: 0, 4: 3, 5: 3, 6: 0} {
			if code, said := auditAt(t, live, path, 100*height+50); code != want {
				t.Errorf("the time of height %d gives exit code %d: %s", height, code, said)
			}
		}
	}
}

func TestAuditSaysThatATimeNeedsAFileThatCanBeReadAgain(t *testing.T) {
	if code, said := auditAt(t, trusttest.New(1, 4), os.DevNull, 50); code != 2 || !strings.Contains(said, "pipe") {
		t.Errorf("exit code %d: %s", code, said)
	}
}

func TestAMachineThatChangedAndChangedBackIsNotTheSameThroughout(t *testing.T) {
	n := trusttest.New(1, 5)
	m := n.Enrol(4, "oslo", 1)[0]
	key := m.Application.NodeKey.String()
	n.Commit(n.Rotate(m))
	for _, cutOff := range []uint64{0, 1, 0} {
		n.Commit(n.Remove(4, 0, cutOff, true))
	}
	path := stampedExport(t, n, 1, 4)
	for seconds, want := range map[int64]int{150: 3, 250: 4, 450: 3} {
		if code, said := auditAt(t, n, path, seconds, "--machine", key); code != want || code == 4 && !strings.Contains(said, "at height 2 that key was not in force") {
			t.Errorf("at %d s, exit code %d: %s", seconds, code, said)
		}
	}
}

// This is an expected failure. No machine has shown the branch that began after height 4, so the file has no trace of it.
func TestAuditRefusesTheTimeOfALostBranchThatNobodyHasBroughtBack(t *testing.T) {
	live := trusttest.New(1, 4)
	live.BeginRun("first")
	for range 3 {
		live.Enrol(0, "oslo", 1)
	}
	live.BeginRun("restored")
	code, _ := auditAt(t, live, stampedExport(t, live), 450)
	simtest.ExpectFault(t, code == 0, "it answers for that time")
}
