//go:build mutants

package mutants

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// An edit replaces text that occurs once in a file under internal/.
type edit struct{ file, old, with string }

// A guard is a test in a package under internal/.
type guard struct {
	pkg, test string
	flags     []string
}

var (
	exhaustive = guard{"core/sealing", "TestExhaustive", nil}
	// Any change to the product reshuffles what each seed does, so the simulation
	// gets far more seeds than it has needed. It stops at the first failure.
	simulation = guard{"sim/fleet", "TestSeeds", []string{"-seeds=3000"}}
	// Too few seeds draw a chain of restores for a search to find one.
	chainOfRestores = guard{"sim/fleet", "TestEachRestoreAcrossARotation", nil}
	restoredRack    = guard{"sim/fleet", "TestARestoredRack", nil}
	branches        = guard{"sim/branches", "TestG5TheFleet", nil}
	wideSeeds       = guard{"sim/fleet", "TestSeeds", []string{"-first=3000000000", "-seeds=600"}}

	noLock       = edit{"core/sealing/voter.go", "if !r.Lock.allows(hash, unlock) {", "if false {"}
	noRollCall   = edit{"role/replica/leader.go", "g.roll.Result(g.head())", "sealing.Standing{}, true"}
	noResumption = edit{"core/sealing/driver.go", "!d.learn(&standing)", "true"}
)

var mutants = []struct {
	name  string
	guard guard
	finds string // a pattern in the guard's failure
	edits []edit
}{
	{"no lock", exhaustive, "fork: both", []edit{noLock}},
	{"quorum lower by one", exhaustive, "fork: both", []edit{{"core/trust/authority.go", "a.Tolerance())/2 + 1", "a.Tolerance()) / 2"}}},
	{"any prepares unlock", exhaustive, "fork: both", []edit{{"core/sealing/voter.go", " && unlock.Round > l.Prepares.Round", ""}}},
	{"lock not saved", exhaustive, "fork: both", []edit{{"core/sealing/voter.go", " && next.Lock == now.Lock", ""}}},
	{"nothing unlocks", exhaustive, "dead end", []edit{{"core/sealing/voter.go", " || unlock != nil && unlock.Round > l.Prepares.Round", ""}}},
	{"leader ignores locks", exhaustive, "dead end", []edit{{"core/sealing/driver.go", "lock := d.standing.Lock; lock != nil", "lock := d.standing.Lock; false"}}},

	{"no lock in the fleet", guard{"sim/fleet", "TestReplicasThatStayHijacked", nil}, "P3: fork", []edit{noLock}},
	{"vote not synced", guard{"sim/fleet", "TestASignerThatCrashes", nil}, "voted twice|P3: fork", []edit{{"role/signer/vote/voting.go", `se.view.Disk.Then("vote for "+r.from.Peer().String(), send)`, "send()"}}},
	// A seed may first lose a token by it, so the search goes on.
	{"ledger not synced", guard{"sim/fleet", "TestSeeds", []string{"-seeds=3000", "-failures=4", "-until=had stored height"}}, "P2: .* restarted at", []edit{{"edge/kv/writer.go", "\tif last == nil {\n\t\tf()", "\tif true {\n\t\tf()"}}},
	{"machine's head not synced", simulation, "P3: .* (restarted at|went back)", []edit{{"role/agent/store/heads.go", "disk.Put(h.file, ", "h.file.WriteAt("}}},
	{"machine's keys not synced", simulation, "P4: |is down|down: ", []edit{{"edge/disk/disk.go", "err = d.Sync(draft)", "_ = err"}}},
	{"signer votes without a roll call", simulation, "voted twice|P3: fork|P2: .* confirmed", []edit{{"core/sealing/voter.go", "if !ok {", "if _ = ok; false {"}}},
	{"restored signers vouch for each other", restoredRack, "voted twice|P3: fork|P2: .* confirmed", []edit{{"core/sealing/voter.go", "nonce, v.Ready())", "nonce, true)"}}},
	{"no machine is asked", restoredRack, "voted twice|P3: fork|P2: .* confirmed", []edit{{"core/sealing/voter.go", " && machinesAgree()", ""}}},
	{"signers begin no run", guard{"role/signer", "TestRestoredSignersBeginAFreshRun", nil}, "the lost branch's first block", []edit{{"role/signer/vote/annex.go", "return errNoStart", "_ = errNoStart"}}},
	{"any higher head will do", branches, "back in|the log is at height", []edit{{"core/trust/descent.go", "return t.Precedes(to) || t.SupersededBy(to)", "return true"}}},
	{"lost revocations not repeated", branches, "back in", []edit{{"core/supersede/ends.go", "if d.rival.Holds(target) {", "if true {"}}},
	{"a jump keeps no anchor", guard{"sim/branches", "TestAMachineThatJumpsOff", nil}, "back in", []edit{{"protocol/feed/anchor.go", "if left.Height() == 0 ||", "if true ||"}}},
	{"leader leads without a roll call", guard{"role/replica", "TestALeaderProposesNothingUntil", nil}, "before a quorum had answered", []edit{noRollCall}},
	{"leader ignores a late lock", guard{"role/replica", "TestALockThatNoRollCallShowed", nil}, "the locked block is sealed", []edit{
		{"role/replica/leader.go", "g.call(g.driver.Resume(m.Standing))", ""},
	}},
	{"leader resumes no lock", guard{"role/replica", "TestC25BlockThatSurvivesOnlyAsLocks", nil}, "not within", []edit{noResumption}},
	{"leader hears of no lock in the fleet", simulation, "P2 after the coordinator's loss", []edit{noRollCall, noResumption}},
	{"replica rejoins its old group", guard{"role/replica/group", "TestRestartedReplicaNeverRejoins", nil}, "--- FAIL", []edit{{"role/replica/group/founding.go", "slices.Contains(members, wire.Member{Key: g.cfg.Key, Boot: g.boot})", "true"}}},
	{"receipt before a majority", simulation, "P2: a receipt", []edit{{"role/replica/group/raft.go", "inc.held[0].height <= height", "true"}}},
	{"live peers not rechecked", simulation, "P1: |V2: ", []edit{{"role/agent/gate/review.go", "p.Pass, err = v.Rejudge(p.Credential, p.Pass)", ""}}},
	{"a machine's own rotation raises the clone alarm", simulation, "false clone alarm", []edit{{"role/agent/self.go", "a.rotation.step(RotationSwitched, next.Claim)", "a.rotation.displaced(own)"}}},
	{"a restore raises no alarm", chainOfRestores, "0 alarms", []edit{{"role/agent/clones.go", "!a.keys.cloned {", "a.keys.cloned {"}}},
	{"slot given up on a suspicion", chainOfRestores, "P6: .* gave up its slot", []edit{{"role/agent/clones.go", "if old.NodeKey != r.made {", "if old.NodeKey != r.made { a.keys.yielded = true"}}},
	{"a read-only boot is trusted", directed("G6AReadOnlyBoot"), "G6: ", []edit{{"role/agent/loss.go", "errors.Is(err, syscall.EROFS)", "errors.Is(err, syscall.EDOM)"}}},
	{"any secret disables", simulation, "P5: ", []edit{
		{"core/trust/denial.go", "!slices.Contains(t.Authority().Disablements,", "false && slices.Contains(t.Authority().Disablements,"},
		{"core/blocklist/secret.go", "if slices.Contains(", "if true || slices.Contains("},
	}},

	{"a head without pages parts peers", wideSeeds, "V2 and V5: |P6: ", []edit{{"role/agent/gate/view.go", "return at.Height() > v.Floor || at.Height() == v.Floor && !undecided", "_, _ = at, undecided; return v.Head.Known.Knows(slot)"}}},
	{"an older page replaces a newer", directed("V[245]"), "V2: ", []edit{{"core/trust/evidence.go", "layers = slices.Insert(layers, at, *bare)", "layers, at = []Sight{*bare, layers[len(layers)-1]}, 0"}}},
	{"live peers' pages not asked for", directed("V3TheLive"), "V3: ", []edit{{"role/agent/evidence.go", "slots = append(slots, p.Credential.Slot)", "_ = p"}}},
	{"a contact waits for no page", directed("V3ANewContact"), "V3: .* did not wait", []edit{{"role/agent/contactcheck.go", "err == nil && !a.knowsLately(credential.Slot)", "false"}}},
	{"a Call waits for no page", directed("V3ACallInDatagrams"), "V3: .* did not wait", []edit{{"role/agent/meeting.go", "waited >= contactLinger", "waited >= 0"}}},
	{"entries count below the pin and the admission", directed("V4"), "V4: ", []edit{
		{"role/agent/self.go", "max(a.keys.floor, a.kept.journal.Owed().Height, a.loss.confirmed, joined)", "0 * joined"},
	}},
	{"anyone gets pages", wideSeeds, "V5: .* gave", []edit{{"protocol/access/outside.go", "After: m.After, Wants: roster.Wants(slots)", "After: m.After, Wants: roster.Wants(append(slots, 0))"}}},
	{"no share for random peers", directed("W1NoMessage"), "W1: ", []edit{{"protocol/relay/search.go", "return r.search.budget.TokensAt", "return why == hearsay && r.search.budget.TokensAt"}}},
	{"dials for news have no budget", directed("W1Every"), "W1: ", []edit{{"protocol/relay/search.go", "return r.search.budget.TokensAt", "return true || r.search.budget.TokensAt"}}},
	{"a denied peer is sought for ever", directed("W1ALongOutage"), "W1: .* in the last", []edit{{"role/agent/reach.go", "now < w.until, time.Second", "true, time.Second"}}},
	{"a node has room for every denial", directed("VR2AFlood"), "VR2: ", []edit{{"core/blocklist/hold.go", "other != nil && other.id != h.ID()", "other != nil && false"}}},
	{"a removal lifts its signer's denials", directed("VR2AHoldThatWas"), "VR2: ", []edit{{"core/blocklist/hold.go", "return Stale", "return ended"}}},
}

func directed(name string) guard { return guard{"sim/fleet", "Test" + name, []string{"-cases=3"}} }

// TestEachMutantApplies takes no time, so run it after any change to the code that the mutants edit.
func TestEachMutantApplies(t *testing.T) {
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) { overlay(t, m.edits) })
	}
}

func TestEachMutantIsCaught(t *testing.T) {
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			run := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-count=1", "-timeout=4m", "-failfast",
				"-overlay", overlay(t, m.edits), "-run", m.guard.test, "../../"+m.guard.pkg)
			run.Args = append(run.Args, m.guard.flags...)
			output, err := run.CombinedOutput()
			finding := regexp.MustCompile(".*(" + m.finds + ").*").Find(output)
			if err == nil || finding == nil {
				t.Fatalf("%s did not report %q:\n%s", m.guard.test, m.finds, output)
			}
			t.Logf("%s", finding)
		})
	}
}

// overlay writes the edited files, and returns the path of their index.
func overlay(t *testing.T, edits []edit) string {
	dir, replaced := t.TempDir(), map[string]string{}
	for _, e := range edits {
		original, err := filepath.Abs(filepath.Join("../..", e.file))
		must(t, err)
		source, err := os.ReadFile(original)
		must(t, err)
		if n := strings.Count(string(source), e.old); n != 1 || replaced[original] != "" {
			t.Fatalf("%s has %q %d times, or is edited twice", e.file, e.old, n)
		}
		replaced[original] = filepath.Join(dir, strings.ReplaceAll(e.file, "/", "_"))
		must(t, os.WriteFile(replaced[original], []byte(strings.Replace(string(source), e.old, e.with, 1)), 0o600))
	}
	index, err := json.Marshal(struct{ Replace map[string]string }{replaced})
	must(t, err)
	path := filepath.Join(dir, "overlay.json")
	must(t, os.WriteFile(path, index, 0o600))
	return path
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
