// Package mutants shows that the safety tests can fail. Its test takes one rule
// at a time out of the production source, through the compiler's overlay, and
// requires the test that guards the rule to notice. So the product needs no
// switch that turns a rule off.
//
//	go test -tags mutants ./internal/sim/mutants
package mutants
