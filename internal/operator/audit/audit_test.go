package audit_test

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/stamp"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/operator/audit"
)

var theEnd = audit.Point{Height: math.MaxUint64}

func export(n *trusttest.Network, stamps ...stamp.Stamp) []byte {
	var file bytes.Buffer
	w := audit.NewWriter(&file, codec.Encode(&n.Genesis), stamps...)
	for i := range n.Blocks {
		w.Add(codec.Encode(&n.Blocks[i]))
	}
	if err := w.Close(); err != nil {
		panic(err)
	}
	return file.Bytes()
}

func TestAuditSaysWhoWasTrustedAtAHeight(t *testing.T) {
	n := trusttest.New(1, 4)
	ms := append(n.Enrol(0, "oslo", 2), n.Enrol(0, "oslo", 1)...)
	for range 600 {
		n.Commit(n.Rotate(ms[0]))
	}
	n.Commit(n.Revoke(1, ms[1]))
	n.Commit(n.Remove(0, 1, 1, true))
	for i := 100; i < 400; i++ {
		n.Blocks[i].Seal = trust.Certificate{}
	}
	for _, c := range []struct {
		point   audit.Point
		height  uint64
		trusted []string
	}{
		{audit.Point{}, 0, nil},
		{audit.Point{Height: 300}, 300, []string{"machine-0", "machine-1", "machine-2"}},
		{audit.Point{Height: 603}, 603, []string{"machine-0", "machine-2"}},
		{theEnd, 604, []string{"machine-0"}},
	} {
		result, err := audit.Verify(t.Context(), bytes.NewReader(export(n)), n.ID, c.point)
		if err != nil {
			t.Fatal(err)
		}
		var trusted []string
		for _, k := range result.Credentials {
			if result.Authority.Honours(k) == nil {
				trusted = append(trusted, k.Name)
			}
		}
		if result.At.Height != c.height || !slices.Equal(trusted, c.trusted) || result.Head.Head() != n.State.Head() || result.Seals != 304 {
			t.Errorf("%v: at %d %v were trusted, with %d seals", c.point, result.At.Height, trusted, result.Seals)
		}
	}
}

func TestNoChangedOrMissingByteGoesUnnoticed(t *testing.T) {
	n := trusttest.New(1, 1)
	n.Commit(n.Rotate(n.Enrol(0, "oslo", 1)[0]))
	file := export(n)
	blocksAt := bytes.Index(file, codec.Encode(&n.Blocks[0]))
	for i := range file {
		changed := slices.Clone(file)
		changed[i] ^= 1
		// What the genesis repeats is derived again, so a change there alters nothing.
		if result, err := audit.Verify(t.Context(), bytes.NewReader(changed), n.ID, theEnd); err == nil &&
			(i >= blocksAt || !bytes.Equal(result.Head.Snapshot(), n.State.Snapshot())) {
			t.Errorf("a change of byte %d passed", i)
		}
		if _, err := audit.Verify(t.Context(), bytes.NewReader(file[:i]), n.ID, theEnd); err == nil {
			t.Errorf("a file cut at %d passed", i)
		}
	}
	if _, err := audit.Verify(t.Context(), bytes.NewReader(file), trust.Hash{1}, theEnd); !errors.Is(err, trust.ErrWrongNetwork) {
		t.Errorf("another genesis: %v", err)
	}
}

func TestAuditCatchesWhatOnlySignersCheck(t *testing.T) {
	n := trusttest.New(1, 4)
	n.Verifier = nil
	unvouched := n.Admit(0, n.NewMachine("oslo"))
	unvouched.Admissions[0].Vouch[0]++
	n.Commit(n.Sign(0, unvouched))
	if _, err := audit.Verify(t.Context(), bytes.NewReader(export(n)), n.ID, theEnd); !errors.Is(err, trust.ErrBadSignature) {
		t.Errorf("a sealed bad vouch: %v", err)
	}

	n = trusttest.New(1, 4)
	m := n.Enrol(0, "oslo", 1)[0]
	n.Directory = trust.NewDirectory(n.Begin(), nil)
	n.Commit(n.Admit(0, m))
	if _, err := audit.Verify(t.Context(), bytes.NewReader(export(n)), n.ID, theEnd); !errors.Is(err, trust.ErrIdentityUsed) {
		t.Errorf("an identity sealed twice: %v", err)
	}
}

func FuzzVerify(f *testing.F) {
	n := trusttest.New(1, 1)
	n.Enrol(0, "oslo", 1)
	f.Add(export(n))
	f.Add(export(n, stamp.Stamp{Head: n.State.Head()}))
	f.Fuzz(func(t *testing.T, file []byte) {
		if result, err := audit.Verify(t.Context(), bytes.NewReader(file), n.ID, theEnd); err == nil && result.Head.Head() != n.HeadAt(min(1, result.Head.Height())) {
			t.Fatal("a head that was never sealed passed")
		}
	})
}

func TestNoByteOfTheGenesisChangesUnnoticed(t *testing.T) {
	n := trusttest.New(1, 1)
	file := export(n)
	for i := range file {
		changed := bytes.Clone(file)
		changed[i] ^= 1
		if _, err := audit.Verify(t.Context(), bytes.NewReader(changed), n.ID, theEnd); err == nil {
			t.Fatalf("byte %d of %d", i, len(file))
		}
	}
}
