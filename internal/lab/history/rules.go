package history

import (
	"fmt"

	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
	"meshlock/internal/lab/scenario"
)

// TagName is a tag's name in the rules. The names sort as the numbers do, so each tag gets its own number in the log.
func TagName(tag int) string { return fmt.Sprintf("tag-%03d", tag) }

// Rules compiles the access rules for a reach, as a change to a head. Every tag may call the data centre too, and each of the signers may grant every tag.
func Rules(head *trust.State, fleet scenario.Fleet, reach scenario.Reach, signers []string) (*rules.Set, error) {
	file, echo := &rules.File{Tags: map[string][]string{}}, []string{"udp:7"}
	for from := range fleet.Tags {
		file.Tags[TagName(from)] = signers
		for to := range fleet.Tags {
			if reach[scenario.TagPair{From: from, To: to}] {
				file.Rules = append(file.Rules, rules.FileRule{From: []string{TagName(from)}, To: []string{TagName(to)}, Allow: echo})
			}
		}
	}
	if fleet.DataCentre > 0 {
		file.Rules = append(file.Rules, rules.FileRule{From: []string{"*"}, To: []string{"*"}, ToDepots: []string{DepotName(fleet.Depots)}, Allow: echo})
	}
	return file.Compile(&rules.Set{Tags: head.Settings().Tags}, head.Authority())
}

// setRules gives the network its first rules, before it has a machine.
func (g *generator) setRules() (trust.Update, error) {
	authority, fleet := g.state.Authority(), g.spec.Fleet
	var signers []string
	for _, signer := range authority.Signers[:fleet.Signers] {
		signers = append(signers, signer.Name)
	}
	set, err := Rules(g.state, fleet, scenario.FirstReach(g.spec.Seed, fleet.Tags), signers)
	if err != nil {
		return trust.Update{}, err
	}
	change := &trust.Change{Authority: authority.Next(), Settings: g.state.Summary.NextSettings()}
	change.Settings.Tags = set.Tags
	change.Settings.SetAccess(string(set.Encode()))
	return g.approve(change)
}
