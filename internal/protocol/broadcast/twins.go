package broadcast

import (
	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// While a network supports agents of 0.9.1, a denial and its twin are both sent to every neighbour, in frames and datagrams
// of their own. Such an agent skips the new form. A newer node has had the twin with that, and finds no news in it.

// formsOf returns the forms in which a denial goes on a link. A twin that is too large to flood travels only by itself.
func formsOf(d trust.Denial) []trust.Denial {
	forms := blocklist.Forms(d)
	if len(forms) > 1 && sizeOf(forms[1]) > datagramRoom {
		forms[0] = blocklist.WithTwin(d, nil)
	}
	return forms
}

// mayAnnounce is false of what an agent of 0.9.1 would fetch and then take for a lie.
func (b *Board) mayAnnounce(m wire.Message) bool {
	_, isNew := m.(*wire.Decree)
	return !isNew || b.table.Sight().Settings().OldAgentsEnded
}

// byForm sorts denials and their twins into those that an agent of 0.9.1 cannot read, and those that it can.
func byForm(denials []trust.Denial) (forms [2][]trust.Denial) {
	for _, d := range denials {
		for _, form := range blocklist.Forms(d) {
			if _, isOld := form.(*trust.OldDenial); isOld {
				forms[1] = append(forms[1], form)
			} else {
				forms[0] = append(forms[0], form)
			}
		}
	}
	return forms
}
