package ledger

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv"
	"meshlock/internal/edge/kv/kvtest"
)

const daySeconds = 24 * 60 * 60

// tokenHistory makes a block a day. Its tokens last a day, and are used and withdrawn at any age, which the log's rules allow.
func tokenHistory(seed uint64, days int) (n *trusttest.Network, keys []trust.PublicKey) {
	n, random := trusttest.New(seed, 4), rand.New(rand.NewPCG(seed, 4))
	for day := range uint64(days) {
		var update trust.Update
		switch choice := random.IntN(5); {
		case choice < 2 || len(keys) == 0:
			keys = append(keys, trust.PublicKey{1, byte(day)}, trust.PublicKey{2, byte(day)})
			batch := new(trust.TokenBatch)
			for _, key := range keys[len(keys)-2:] {
				batch.Tokens = append(batch.Tokens, trust.TokenTerms{Key: key, Uses: 3, Expires: (day + 1) * daySeconds})
			}
			update = n.Record(0, batch)
		case choice == 2:
			update = n.Sign(0, trust.Update{Kind: trust.KindWithdraw, Tokens: []trust.PublicKey{keys[random.IntN(len(keys))]}})
		default:
			update = n.Admit(0, n.NewMachine("north"))
			update.Admissions[0].Token, update.Admissions[0].TokenUses = keys[random.IntN(len(keys))], 3
			update = n.Sign(0, update)
		}
		commitOn(n, day, update)
	}
	return n, keys
}

func commitOn(n *trusttest.Network, day uint64, update trust.Update) {
	builder := trust.NewBuilder(n.State, n.Directory, n.Verifier)
	trusttest.Must(builder.Add(&update))
	proposal := builder.Finish(day * daySeconds * 1000)
	next, applied := proposal.Adopt(n.Seal(&proposal.Block))
	n.State, n.Blocks = next, append(n.Blocks, applied[0].SealedBlock)
	n.Directory.Record(proposal.Effects)
	if update.Recovers() {
		n.Directory = trust.RecoveredDirectory(next, nil)
	}
}

func archiveEagerly(t *testing.T) {
	usual := leastArchived
	leastArchived = 1
	t.Cleanup(func() { leastArchived = usual })
}

// requireSameTokens compares a ledger with a directory that has archived nothing.
func requireSameTokens(t *testing.T, l *Ledger, n *trusttest.Network, keys []trust.PublicKey) {
	t.Helper()
	for _, key := range append(keys, trust.PublicKey{9}) {
		got, _ := l.Directory().Registry.Token(key)
		want, _ := n.Directory.Registry.Token(key)
		if !reflect.DeepEqual(got, want) || l.Directory().Token(key) != n.Directory.Token(key) {
			t.Fatalf("token %.4s has %+v and %+v, not %+v and %+v", key, got, l.Directory().Token(key), want, n.Directory.Token(key))
		}
	}
	old := trusttest.Must(l.OldTokens(func(trust.RecordedToken) bool { return true })())
	if len(old)+l.tokensHeld != len(keys) {
		t.Fatalf("%d old tokens and %d held ones, of %d", len(old), l.tokensHeld, len(keys))
	}
	for _, token := range old {
		if token.Use != n.Directory.Token(token.Key) || token.Lapsed != (n.Directory.Registry.Find(token.Key) == nil) {
			t.Fatalf("the old token %.4s is %+v", token.Key, token)
		}
	}
}

func TestArchivingTokensChangesNoAnswerOfTheDirectory(t *testing.T) {
	archiveEagerly(t)
	for seed := range uint64(6) {
		n, keys := tokenHistory(seed, 200)
		db, random := kvtest.NewMemory(), rand.New(rand.NewPCG(seed, 5))
		l := open(t, db, n)
		for l.State().Height() < n.State.Height() {
			if seed%2 == 0 { // as a replica starts
				l = trusttest.Must(OpenHead(db, n.Genesis, n.Verifier))
				loaded := trusttest.Must(l.ReadDirectory())
				trusttest.Must(0, extend(l, n, 1+random.IntN(40)))
				l.SetDirectory(loaded)
			}
			trusttest.Must(0, extend(l, n, 1+random.IntN(5)))
		}
		if l.tokensHeld > len(keys)/2 {
			t.Errorf("seed %d: it holds %d tokens of %d", seed, l.tokensHeld, len(keys))
		}
		requireSameTokens(t, l, n, keys)
		requireSameTokens(t, open(t, db, n), n, keys)

		commitOn(n, 200, n.Recover())
		trusttest.Must(0, extend(l, n, 1))
		requireSameTokens(t, l, n, keys)
	}
}

func TestTokensAreArchivedWhileAServerCatchesUp(t *testing.T) {
	archiveEagerly(t)
	n, keys := tokenHistory(1, 200)
	l, loop := startLive(kvtest.NewMemory(), n)
	for from := 0; from < len(n.Blocks); from += 20 {
		next, applied, err := l.State().Replay(n.Verifier, n.Blocks[from:from+20])
		trusttest.Must(0, errors.Join(err, l.Gather(next, applied)))
		if from%60 == 0 {
			l.Probe()
		}
		loop.run(2)
	}
	requireSameTokens(t, l.Ledger, n, keys)
	if l.tokensHeld > len(keys)/2 {
		t.Errorf("it holds %d tokens of %d", l.tokensHeld, len(keys))
	}
}

func TestACoordinatorsDateHidesNoToken(t *testing.T) {
	archiveEagerly(t)
	n, keys := tokenHistory(1, 200)
	l := open(t, kvtest.NewMemory(), n)
	trusttest.Must(0, extend(l, n, 150))
	held := l.tokensHeld
	l.RecordsSince(time.Unix(120*daySeconds, 0))
	if l.tokensHeld != held {
		t.Error("a clock that agrees has emptied the archive")
	}
	l.RecordsSince(time.Unix(50*daySeconds, 0))
	trusttest.Must(0, extend(l, n, 50))
	requireSameTokens(t, l, n, keys)
	if l.tokensHeld != len(keys) {
		t.Errorf("it holds %d tokens of %d", l.tokensHeld, len(keys))
	}
}

func TestAnArchivedTokenThatCannotBeReadEndsTheServer(t *testing.T) {
	n, keys := tokenHistory(1, 100)
	db := kvtest.NewMemory()
	trusttest.Must(0, extend(open(t, db, n), n, 99))
	l, loop := startLive(db, n)
	var loss kv.Batch
	loss.Delete(recordRows.at(0))
	trusttest.Must(0, db.Write(&loss))
	l.Directory().Registry.Find(keys[0])
	if err := extend(l.Ledger, n, 1); !errors.Is(loop.failure, ErrDamaged) || !errors.Is(err, ErrDamaged) {
		t.Fatalf("the loop has %v, and the next block gets %v", loop.failure, err)
	}
}
