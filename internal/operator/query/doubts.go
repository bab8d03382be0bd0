package query

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/ledger"
)

// maxRivals is how many earlier holders a doubt spells out.
const maxRivals = 3

// A claim is a cut-off machine that was given by something other than its identity.
type claim struct {
	text    string
	machine *trust.Credential
	cutOff  uint64
	// rivals are the earlier holders, the latest to go first.
	rivals []ledger.Machine
}

// Doubts says, for each choice, why its text is not enough to vouch for that
// machine again. A thief can revoke a machine and give one of his own its name,
// its node key and in time its mesh address. Only the identity is beyond him.
// It reads the former machines once, however many choices there are.
func (v View) Doubts(q control.Choices) (Answer[[]string], error) {
	cutOffs, err := v.cutOffs(q)
	if err != nil {
		return nil, err
	}
	claims := make([]*claim, len(q.Machines))
	byName, bySlot := map[string][]*claim{}, map[uint32][]*claim{}
	for i, choice := range q.Machines {
		k := v.Ledger.Directory().ByIdentity(choice.Identity)
		if k == nil {
			continue
		}
		cutOff, stolen := cutOffs[k.Voucher]
		if !stolen || k.Vouched <= cutOff {
			continue
		}
		claims[i] = &claim{text: choice.Text, machine: k, cutOff: cutOff}
		name := trust.FoldName(k.Name)
		byName[name] = append(byName[name], claims[i])
		if slot, ok := slotIn(choice.Text); ok {
			bySlot[slot] = append(bySlot[slot], claims[i])
		}
	}
	contested := func(m ledger.Machine) []*claim {
		if m.End == nil {
			return nil
		}
		// A thief with two keys may revoke with one before the other's cut-off.
		cutOff, stolen := cutOffs[m.End.Revoker]
		byThief := m.End.Kind == trust.KindRevoke && stolen && m.End.Height > cutOff
		return slices.DeleteFunc(slices.Concat(byName[trust.FoldName(m.Name)], bySlot[m.Slot]), func(c *claim) bool {
			return m.End.Height <= c.cutOff && !byThief
		})
	}
	find := v.Ledger.Search(ledger.Filter{Former: true, Also: func(m ledger.Machine) bool { return len(contested(m)) > 0 }})
	findLoss := v.loss()
	return func() ([]string, error) {
		found, err := find()
		if err != nil {
			return nil, err
		}
		lost, err := findLoss()
		if err != nil {
			return nil, err
		}
		for _, m := range found {
			for _, c := range slices.Compact(contested(m)) {
				c.rivals = append(c.rivals, m)
			}
		}
		doubts := make([]string, len(claims))
		for i, c := range claims {
			if c != nil {
				doubts[i] = v.doubt(c, v.hiddenRival(lost, c, cutOffs))
			}
		}
		return doubts, nil
	}, nil
}

// cutOffs returns those of the stolen signers, with the one that is to be proposed.
func (v View) cutOffs(q control.Choices) (map[trust.SignerID]uint64, error) {
	cutOffs := map[trust.SignerID]uint64{}
	for id, s := range v.head.Authority().Signers {
		if s.HandOver != nil && s.HandOver.Stolen {
			cutOffs[trust.SignerID(id)] = s.HandOver.CutOff.Height
		}
	}
	if q.Stolen != "" {
		id, err := proposal.FindSigner(v.head.Authority(), q.Stolen)
		if err != nil {
			return nil, err
		}
		cutOffs[id] = q.CutOff
	}
	return cutOffs, nil
}

func (v View) doubt(c *claim, hidden string) string {
	if _, isAddress := slotIn(c.text); !isAddress && trust.FoldName(c.text) != trust.FoldName(c.machine.Name) {
		if key, whole := parseKey(c.text); whole && key == c.machine.Identity {
			return ""
		}
		return fmt.Sprintf("%q is a node key, which can be copied; it leads to %s (identity %s)", c.text, c.machine.Name, c.machine.Identity)
	}
	if len(c.rivals) == 0 && hidden == "" {
		return ""
	}
	var earlier []string
	for _, m := range slices.Backward(c.rivals[max(0, len(c.rivals)-maxRivals):]) {
		earlier = append(earlier, fmt.Sprintf("%s (identity %s; %s)", m.Name, m.Identity, v.Describe(m).Reason))
	}
	if more := len(c.rivals) - maxRivals; more > 0 {
		earlier = append(earlier, fmt.Sprintf("%d more", more))
	}
	if hidden != "" {
		earlier = append(earlier, hidden)
	}
	return fmt.Sprintf("%q is now %s (identity %s; %s vouched for it at height %d), but could mean %s", c.text, c.machine.Name,
		c.machine.Identity, SignerName(v.head.Authority(), c.machine.Voucher), c.machine.Vouched, strings.Join(earlier, " or "))
}

func slotIn(text string) (slot uint32, ok bool) {
	address, err := netip.ParseAddr(text)
	if err != nil {
		return 0, false
	}
	return trust.SlotOf(address)
}
