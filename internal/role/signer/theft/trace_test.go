package theft

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/ledger"
)

const honest, other, thief = trust.SignerID(0), trust.SignerID(1), trust.SignerID(4)

// A world is a network whose last machine is the thief's own.
type world struct {
	*trusttest.Network
	machines []*trusttest.Machine
	revoked  map[int]*trust.Credential
	cutOff   uint64
}

func newWorld() *world {
	w := &world{Network: trusttest.New(1, 5, func(a *trust.Authority) { a.Policy.Budget = 40 }), revoked: map[int]*trust.Credential{}}
	granters := []trust.SignerID{honest, other, thief}
	w.Commit(w.SetRules([]trust.Tag{{Name: "a", Granters: granters}, {Name: "b", Granters: granters}}, ""))
	w.machines = []*trusttest.Machine{w.NewMachine("hull"), w.NewMachine("hull"), w.NewMachine("hull")}
	w.Commit(w.AdmitTagged(honest, w.Tags("a"), w.machines[:2]...))
	w.Commit(w.Suspension(thief, 0, w.machines[1]).Update(nil))
	w.cutOff = w.State.Height()
	return w
}

// removal returns the thief's, as this release drafts it.
func (w *world) removal(cutOff uint64, kept ...trust.Revouch) trust.Update {
	change := w.Remove(thief, honest, cutOff, true, kept...).Change
	warrant := trusttest.Must(trust.NewWarrants(w.State.Opened(), Traced, change))[0]
	return trust.NewApproved(warrant, change, w.Approve(warrant.Statement(w.ID)))
}

// try seals an update, unless the log refuses it.
func (w *world) try(u trust.Update) {
	if _, err := w.Propose(u); err == nil {
		w.Commit(u)
	}
}

func (w *world) do(what string, by trust.SignerID, i int, tag string) {
	m := w.machines[i]
	switch in := w.Credential(m) != nil; {
	case what == "reinstate" && w.revoked[i] != nil:
		w.Commit(w.Reinstate(by, w.revoked[i]))
		delete(w.revoked, i)
	case !in:
	case what == "reinstate", what == "approve resumption":
		w.try(w.Approved(w.Resumption(m)))
	case what == "revoke":
		w.revoked[i] = w.Credential(m)
		w.Commit(w.Revoke(by, m))
	case what == "suspend":
		w.try(w.Suspension(by, 0, m).Update(nil))
	case what == "resume":
		w.try(w.Resume(by, m))
	case what == "tag":
		w.try(w.Amend(by, w.Retag(m, w.TagsOf(m).With(w.Tags(tag)))))
	case what == "untag":
		w.try(w.Amend(by, w.Retag(m, w.TagsOf(m).Without(w.Tags(tag)))))
	case what == "rename":
		w.try(w.Amend(by, w.Relabel(m, fmt.Sprint("name-", w.State.Height()), "")))
	}
}

// access says whether a machine passes traffic, and with which tags.
func (w *world) access(i int) (in bool, tags roster.Tags) {
	k := w.Credential(w.machines[i])
	if k == nil || w.State.Authority().CutsOff(k) {
		return false, ""
	}
	return !w.State.Roster.Entry(k.Slot).Standing.Suspended(), w.TagsOf(w.machines[i])
}

// ledger has the blocks up to a height. The rest are lost.
func (w *world) ledger(upTo uint64) *ledger.Ledger {
	log := trusttest.Must(ledger.Open(kvtest.NewMemory(), w.Genesis, w.Verifier))
	next, applied, err := w.Begin().Rehearse(w.Blocks[:upTo])
	if err == nil {
		err = log.Append(next, applied)
	}
	if err == nil && upTo < w.State.Height() {
		err = log.Cross(w.State, new(w.Recover()))
	}
	return trusttest.Must(log, err)
}

// sweep seals what a signer that has just started would vote for, and reports whether there was anything.
func (w *world) sweep() (found bool) {
	for removal, t := range beginTraces(w.ledger(w.State.Height())) {
		for t.behind() {
			trusttest.Must(0, t.step())
		}
		if ends := t.ends(); len(ends) > 0 {
			w.Commit(w.VoteFor(trust.HealOf(removal, ends)))
			found = true
		}
	}
	return found
}

func TestAfterARemovalNoMachineHasMoreAccessThanWithoutTheThief(t *testing.T) {
	thefts := []string{"suspend", "resume", "resume", "revoke", "tag", "tag", "untag", "rename"}
	acts := append([]string{"reinstate", "reinstate", "approve resumption", "rename"}, thefts...)
	swept := 0
	for seed := range uint64(300) {
		random, robbed, clean := rand.New(rand.NewPCG(seed, 0)), newWorld(), newWorld()
		robbed.Commit(robbed.Admit(thief, robbed.machines[2]))
		touched, story := []bool{false, false, true}, ""
		for range 14 {
			i, tag := random.IntN(3), []string{"a", "b"}[random.IntN(2)]
			by, what := thief, thefts[random.IntN(len(thefts))]
			if random.IntN(5) > 1 {
				by, what = []trust.SignerID{honest, other}[random.IntN(2)], acts[random.IntN(len(acts))]
				if robbed.Credential(robbed.machines[i]) != nil || what == "reinstate" {
					clean.do(what, by, i, tag)
				}
			}
			robbed.do(what, by, i, tag)
			touched[i], story = touched[i] || by == thief, story+fmt.Sprintln(by, what, i, tag)
		}
		if robbed.Commit(robbed.removal(robbed.cutOff)); robbed.sweep() {
			swept++
		}
		for i := range robbed.machines {
			in, tags := robbed.access(i)
			mayBeIn, mayHave := clean.access(i)
			if in && (!mayBeIn || !mayHave.Contains(tags)) || !touched[i] && (in != mayBeIn || tags != mayHave) {
				t.Fatalf("seed %d: machine %d is in: %t, with %v; without the thief: %t, with %v\n%s", seed, i, in, tags.Numbers(), mayBeIn, mayHave.Numbers(), story)
			}
			for _, what := range []string{"reinstate", "tag", "rename"} {
				robbed.do(what, other, i, "b")
			}
		}
		if robbed.sweep() {
			t.Fatalf("seed %d: signers undo what was decided after the removal\n%s", seed, story)
		}
	}
	if swept < 30 {
		t.Errorf("only %d removals left anything over", swept)
	}
}

func TestARenamedMachineLosesOnlyTheTagsThatTheThiefGave(t *testing.T) {
	w := newWorld()
	w.do("tag", thief, 0, "b")
	w.do("rename", honest, 0, "")
	w.Commit(w.removal(w.cutOff))
	if w.sweep(); w.TagsOf(w.machines[0]) != w.Tags("a") {
		t.Errorf("it has the tags %v", w.TagsOf(w.machines[0]).Numbers())
	}
}

func TestAReinstatedMachineStaysOnlyIfTheRemovalKeepsIt(t *testing.T) {
	for _, how := range []string{"kept", "not kept", "cut off by a correction"} {
		w := newWorld()
		m := w.machines[2]
		admitted := w.Commit(w.Admit(thief, m)).Header.Height
		if w.do("revoke", honest, 2, ""); how == "cut off by a correction" {
			w.Commit(w.Remove(thief, honest, admitted, true))
		}
		w.do("reinstate", honest, 2, "")
		var kept []trust.Revouch
		if how == "kept" {
			kept = append(kept, w.Revouch(honest, m))
		}
		w.Commit(w.removal(w.cutOff, kept...))
		w.sweep()
		if in, _ := w.access(2); in != (how == "kept") {
			t.Errorf("%s: it is in: %t", how, in)
		}
	}
}

func TestAResumptionInLostBlocksLeavesItsMachineInDoubt(t *testing.T) {
	w := newWorld()
	w.do("resume", thief, 1, "")
	resumed := w.State.Height()
	w.Commit()
	slot, change := w.Credential(w.machines[1]).Slot, w.Remove(thief, honest, w.cutOff, true).Change
	for upTo, wantDoubt := range map[uint64]bool{resumed - 1: true, resumed: false} {
		left, doubted, err := Foretell(w.ledger(upTo), w.State.Authority(), change)
		if isDoubted := slices.ContainsFunc(doubted, func(k *trust.Credential) bool { return k.Slot == slot }); err != nil || len(left)+len(doubted) != 1 || isDoubted != wantDoubt {
			t.Errorf("with %d blocks, %d machines are left over and %d in doubt: %v", upTo, len(left), len(doubted), err)
		}
	}
}

func TestARemovalThatAnEarlierReleaseDraftedIsNotSwept(t *testing.T) {
	w := newWorld()
	w.do("resume", thief, 1, "")
	if w.Commit(w.Remove(thief, honest, w.cutOff, true)); w.sweep() {
		t.Error("signers act on a removal whose keeps they cannot know")
	}
}
