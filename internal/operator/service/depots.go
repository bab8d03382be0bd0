package service

import (
	"fmt"
	"slices"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/selection"
	"meshlock/internal/role/signer/admit"
)

// sees reports whether the caller may know of the machines in a depot.
func (s Service) sees(depot string) bool {
	return len(s.Depots) == 0 || slices.ContainsFunc(s.Depots, func(own string) bool { return admit.SameDepot(own, depot) })
}

// requireDepot refuses a filter that names a depot which the caller does not see, since an empty answer would mislead.
func (s Service) requireDepot(depot string) error {
	if depot != "" && !s.sees(depot) {
		return control.Errorf(control.Forbidden, "the permit is not for depot %q", depot)
	}
	return nil
}

func (s Service) seenOf(machines control.Machines) control.Machines {
	if len(s.Depots) == 0 {
		return machines
	}
	return slices.DeleteFunc(machines, func(m control.Machine) bool { return !s.sees(m.Depot) })
}

func (s Service) confined(chosen *selection.Selection, resolutions []control.Resolution) []control.Resolution {
	if len(s.Depots) > 0 {
		texts := chosen.Texts()
		for i := range resolutions {
			s.confine(texts[i], &resolutions[i])
		}
	}
	return resolutions
}

// confine leaves in the meaning of a text nothing about other depots, except that an earlier machine had the name.
func (s Service) confine(text string, r *control.Resolution) {
	switch {
	case r.Machine == nil || !s.sees(r.Machine.Depot):
		*r = control.Resolution{Problem: fmt.Sprintf("%q does not name one machine in the permit's depots", text), Ambiguous: r.Ambiguous, Early: r.Early}
	case r.Predecessor != nil && !s.sees(r.Predecessor.Depot):
		r.Predecessor = new(control.Machine)
	}
	if r.Doubt != "" {
		r.Doubt = fmt.Sprintf("%q may have passed to a machine whose name is unknown since blocks were lost", text)
	}
}
