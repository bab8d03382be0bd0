// Package supersede works out what the log must do before it may supersede a rival branch.
//
// Machines on that branch enforce its revocations, departures and changes of authority. They move
// to a head that supersedes their own, so that head must keep all of those. A trust.Heal carries over the
// revocations, suspensions, departures and lost tags. Releases and changes of authority are for approvers to repeat.
//
// The package is pure, and goes by the two heads and the log's own state at the fork. Blocks of the rival are not needed.
package supersede

import (
	"fmt"
	"slices"
	"strings"

	"meshlock/internal/core/trust"
)

// Credible reports whether enough of the current signers have sealed a rival head for the log to repeat its revocations.
// Whoever was a quorum in an earlier epoch, such as a founder, can seal any head from there. So the seal must have more
// current votes than may lie, and more than one signer has, unless those seal the live log by themselves too.
func Credible(live, rival *trust.Trail) bool {
	current := live.Authority()
	suspect := current.Tolerance()
	for _, id := range current.ActiveIDs() {
		suspect = max(suspect, current.Weight(id))
	}
	votes := rival.Backing(&rival.SealedHeader, current)
	return votes > suspect || votes >= current.Quorum()
}

// sharedOpening returns the last block that opened an epoch of both branches. The genesis is one.
func sharedOpening(live, rival *trust.Trail) *trust.Checkpoint {
	at := len(rival.Epochs) - 1
	for !live.Opens(&rival.Epochs[at]) {
		at--
	}
	return &rival.Epochs[at]
}

// openingAtFork returns the block that opened the epoch in which the branches parted. The rival's trail may have dropped it.
func openingAtFork(live, rival *trust.Trail) *trust.Checkpoint {
	likely := live.Back(PartingOf(live, rival, Unknown).Likely)
	if epoch := likely.EpochAfter(); epoch < rival.EpochAfter() && rival.OpeningOf(epoch).EpochAfter() != epoch {
		return likely.Opened()
	}
	return sharedOpening(live, rival)
}

// Unrepeated names the releases, and the changes of authority and settings, that the rival made after
// the branches parted, and that the live log has not made since then.
func Unrepeated(live, rival *trust.Trail) (changes []string) {
	for _, id := range Unreleased(live, rival) {
		signer := live.Authority().Signers[id] // a later one may have its name
		change := "end the unsealed revocations of signer " + signer.Name + " (" + signer.SigningKey.String() + "), with `meshlock signer release`"
		if theirs, _ := rival.Authority().Find(signer.SigningKey); !rival.Summary.Tickets(theirs).Halted && live.Authority().Active(id) != nil {
			change += ", and then let it revoke again, with `meshlock signer refill`"
		}
		changes = append(changes, change)
	}
	shared := openingAtFork(live, rival)
	if shared == rival.Opened() {
		return changes
	}
	base, theirs, since := &shared.Summary, &rival.Summary, trust.Above(live.Epochs, shared.Header.Height)
	for _, p := range parts {
		want := p.value(theirs)
		repeated := slices.ContainsFunc(since, func(k trust.Checkpoint) bool { return p.value(&k.Summary) == want })
		if want != p.value(base) && !repeated {
			changes = append(changes, p.name+" "+want)
		}
	}
	changes = append(changes, unrepeatedAccess(base, theirs, since)...)
	for _, c := range crews {
		repeated := slices.ContainsFunc(since, func(k trust.Checkpoint) bool { return c.unrepeated(base, theirs, &k.Summary) == nil })
		if lacking := c.unrepeated(base, theirs, &live.Summary); lacking != nil && !repeated {
			changes = append(changes, fmt.Sprintf("%s (%s)", c.change, strings.Join(lacking, "; ")))
		}
	}
	for _, secret := range base.Authority.Disablements {
		if !slices.Contains(theirs.Authority.Disablements, secret) && slices.Contains(live.Authority().Disablements, secret) {
			changes = append(changes, "replace the disablement secrets")
			break
		}
	}
	fork := PartingOf(live, rival, Unknown).AtMost
	for id := range theirs.Authority.Signers {
		if change := unrepeatedFor(&theirs.Authority.Signers[id], &base.Authority, live, fork); change != "" {
			changes = append(changes, change)
		}
	}
	return changes
}

// unrepeatedFor compares one of the rival's signers with what the live log has made of the same key.
// The live blocks above the fork came after all of the rival's, and so after any theft that the rival knows of.
func unrepeatedFor(theirs *trust.Signer, base *trust.Authority, live *trust.Trail, fork uint64) string {
	before, ours := signerWith(base, theirs.SigningKey), signerWith(live.Authority(), theirs.SigningKey)
	removed := theirs.HandOver != nil && (before == nil || !before.HandOver.Covers(theirs.HandOver))
	switch {
	case ours == nil && theirs.HandOver == nil && !replaced(theirs.Name, base, live.Authority()):
		return "add signer " + theirs.Name + ", with new keys if its own are lost"
	case ours == nil:
		return ""
	case removed && ours.HandOver == nil && !theirs.HandOver.Stolen:
		return "remove signer " + ours.Name
	case removed && theirs.HandOver.Stolen && (!ours.HandOver.Covers(theirs.HandOver) || ours.HandOver.CutOff.Height > fork):
		return fmt.Sprintf("remove signer %s as stolen, with a cut-off no later than height %d", ours.Name, min(theirs.HandOver.CutOff.Height, fork))
	case before != nil && movedLater(before.HandOver, theirs.HandOver, fork) && ours.HandOver.CutOff == before.HandOver.CutOff:
		return fmt.Sprintf("move the cut-off of signer %s to height %d", ours.Name, min(theirs.HandOver.CutOff.Height, fork))
	case before != nil && theirs.HandOver == nil && ours.HandOver == nil && theirs.Votes != before.Votes && ours.Votes == before.Votes:
		return fmt.Sprintf("give signer %s %d votes", ours.Name, theirs.Votes)
	}
	return ""
}

// movedLater reports whether a correction has let in machines that a stolen signer admitted before the fork.
func movedLater(before, after *trust.HandOver, fork uint64) bool {
	return before != nil && before.Stolen && after != nil && min(after.CutOff.Height, fork) > before.CutOff.Height
}

func signerWith(a *trust.Authority, key trust.PublicKey) *trust.Signer {
	if id, found := a.Find(key); found {
		return &a.Signers[id]
	}
	return nil
}

// A part is something that approvers set as a whole. Its value is in words, which differ if the parts do.
type part struct {
	name  string
	value func(*trust.Summary) string
}

var parts = []part{
	{"set the tolerance to", func(s *trust.Summary) string {
		if policy := s.Authority.Policy; policy.FixedTolerance {
			return fmt.Sprint(policy.Tolerance)
		}
		return "the default"
	}},
	{"set the approvals to", func(s *trust.Summary) string { return fmt.Sprint(s.Authority.Policy.Approvals) }},
	{"set the budget to", func(s *trust.Summary) string { return fmt.Sprint(s.Authority.Policy.Budget) }},
	{"set the end of support for agents of 0.9.1 to", func(s *trust.Summary) string { return fmt.Sprint(s.Extension.Settings.OldAgentsEnded) }},
	{"set the returns of tickets a day to", func(s *trust.Summary) string {
		if settings := &s.Extension.Settings; settings.FixedReturns {
			return fmt.Sprint(settings.ReturnsPerDay)
		}
		return "the default"
	}},
	{"reserve the ranges", func(s *trust.Summary) string { return fmt.Sprint(s.Extension.Settings.Reserved) }},
	{"set the expiry to", func(s *trust.Summary) string { return fmt.Sprint(s.Extension.Settings.ExpireAfter) }},
	{"set the rate of expiry to", func(s *trust.Summary) string { return fmt.Sprint(s.Extension.Settings.ExpireRate) }},
}
