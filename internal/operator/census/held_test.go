package census_test

import (
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/census"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/wire"
)

func TestG3OnlyAHoldersOwnAnswerNamesAMachineAndOnlyThatMachine(t *testing.T) {
	onBench(t, 4, func(b *bench) {
		alarm := wire.Report{Conditions: wire.DenialAlarm}
		since := b.poll(time.Now(), alarm, alarm)
		poll := census.Poll{Network: b.ID, Asked: b.census.Stamp(time.Now())}
		wire.AskHeld(&poll.Nonce, 1)
		b.census.SentHeld(poll)
		answer := func(holder uint32, signedBy int, held wire.Held) {
			r := held.Report(holder)
			r.Signature = b.machines[signedBy].Identity.Sign(r.HeldStatement(b.ID, poll.Nonce))
			b.census.TakeHeld(poll, []wire.Report{r}, b.Directory)
			synctest.Wait()
		}
		expectUnnamed := func(since time.Time, want int) {
			b.Helper()
			if got := b.census.Sum(control.FleetQuery{Since: since}, serverOf(b.Network)).UnnamedHolders; got != want {
				b.Errorf("%d holders have not named all, want %d", got, want)
			}
		}
		denied := b.Credential(b.machines[3]).Target()
		held := wire.Held{Slot: denied.Slot, Since: denied.Since(), Identity: [8]byte(denied.Identity[:]), Signer: 7, Fate: uint8(blocklist.Stale), Of: 2}
		answer(0, 0, held)
		answer(0, 0, held) // a relay repeats it
		answer(1, 0, held) // and puts it in another's mouth
		expectUnnamed(since, 2)
		held.Slot = 2 // as if that slot had had an earlier occupant
		answer(0, 0, held)
		expectUnnamed(since, 1)

		holdings, _ := b.census.Holdings(since)
		want := []blocklist.Case{{Machine: denied.Ref(), Signers: []trust.SignerID{7}, Hold: true, Fate: blocklist.Stale}}
		if len(holdings) != 1 || !reflect.DeepEqual(holdings[0].Cases(b.Directory), want) {
			b.Errorf("the holdings are %+v", holdings)
		}
		later := b.poll(time.Now(), alarm, alarm)
		if holdings, _ := b.census.Holdings(later); len(holdings) > 0 {
			b.Errorf("an old answer counts for a later poll: %+v", holdings)
		}
		expectUnnamed(later, 2)
	})
}

func TestAMachineSaysIfNoReleaseEndsOneSignersRevocation(t *testing.T) {
	onBench(t, 2, func(b *bench) {
		denied := b.Credential(b.machines[1]).Target()
		held := wire.Held{Slot: denied.Slot, Since: denied.Since(), Signer: 3, Fate: uint8(blocklist.Stale)}
		mark := held
		mark.Signer = wire.NoHold
		want := []blocklist.Case{{Machine: denied.Ref(), Signers: []trust.SignerID{3}, Fate: blocklist.Stale}}
		if got := (census.Holding{Held: []wire.Held{mark, held}}).Cases(b.Directory); !reflect.DeepEqual(got, want) {
			t.Errorf("it holds %+v", got)
		}
	})
}
