package cli

import (
	"cmp"
	"slices"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/service"
)

// list prints each page as it comes, so a list of millions takes no more memory than one page does.
// If a later page fails, the output ends there. JSON then lacks its closing brackets, so no parser takes it for whole.
func (a *app) list(search service.Search, asCSV bool) error {
	node := a.ledger
	if search.Idle != nil {
		node = a.signer // replicas keep no watch
	}
	first, anyTrusted := true, false
	list, err := a.service(node()).ListPages(a.ctx, search, func(page control.Machines) (err error) {
		anyTrusted = anyTrusted || slices.ContainsFunc(page, func(m control.Machine) bool { return m.State == control.StateTrusted })
		switch {
		case a.json:
			err = printPageJSON(a.out, page, first)
		case asCSV:
			err = printPageCSV(a.out, page, first, search.Idle != nil)
		default:
			a.printPage(page, first)
		}
		a.printed, first = true, false
		return err
	})
	if err != nil {
		return err
	}
	incomplete := a.checkComplete(list.Unsure)
	if anyTrusted {
		defer a.noteUnheard(list.Vantage)
	}
	switch {
	case !first && a.json:
		err = endListJSON(a.out)
	case first && asCSV && !a.json:
		err = printPageCSV(a.out, nil, true, search.Idle != nil)
	case first:
		if !a.json && incomplete == nil {
			a.note("No machine matches.")
		}
		err = a.print(control.Machines{}, func() { a.printMachines(nil) })
	}
	return cmp.Or(err, incomplete)
}
