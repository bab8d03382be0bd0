package service

import (
	"context"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/selection"
)

// Systems type accents in two ways, so a name is read in its composed form. But releases up to 0.9.0 admitted
// either form. So a text keeps its own spelling if some machine, current or former, has exactly that.

// DepotAsStored returns the spelling by which the log knows a depot.
func (s Service) DepotAsStored(ctx context.Context, depot string) (string, error) {
	return s.asStored(ctx, depot, control.Query{Depot: depot, State: control.StateAny})
}

// NameAsStored returns the spelling by which the log knows a machine.
func (s Service) NameAsStored(ctx context.Context, name string) (string, error) {
	return s.asStored(ctx, name, control.Query{Name: name, State: control.StateAny})
}

func (s Service) asStored(ctx context.Context, text string, exactly control.Query) (string, error) {
	composed := selection.Composed(text)
	if composed == text {
		return text, nil
	}
	found, err := call(ctx, s, control.MachinesRoute, exactly)
	if len(s.seenOf(found)) > 0 {
		return text, err
	}
	return composed, err
}
