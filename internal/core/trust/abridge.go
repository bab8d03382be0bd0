package trust

import (
	"crypto/sha256"
	"slices"
)

// Every checkpoint has the access rules, and a proof has a checkpoint for each epoch. So that old rules do not pile up in
// proofs, the state's hash covers only an abridged form of the rules, and a proof has that form below its head.
// A head counts only with its rules: no Sight or State is ever made of an abridged checkpoint.

// abridgedMark is a whole encoded rules.Set that allows nothing. So no valid rules go on after it, and no reader can take abridged rules for open ones.
const abridgedMark = "\x00"

// IsAbridged reports whether the settings have only the hash of their access rules.
func (s *Settings) IsAbridged() bool {
	return len(s.AccessRules) == len(abridgedMark)+sha256.Size && s.AccessRules[:len(abridgedMark)] == abridgedMark
}

// AbridgedRules returns what stands for the access rules in the state's hash. It is empty if there are none.
func (s *Settings) AbridgedRules() string {
	if s.AccessRules == "" || s.IsAbridged() {
		return s.AccessRules
	}
	hash := sha256.Sum256([]byte(s.AccessRules))
	return abridgedMark + string(hash[:])
}

// Abridged returns a copy of some checkpoints in which only the last has its access rules.
func Abridged(checkpoints []Checkpoint) []Checkpoint {
	checkpoints = slices.Clone(checkpoints)
	for i := range len(checkpoints) - 1 {
		settings := &checkpoints[i].Summary.Extension.Settings
		settings.AccessRules = settings.AbridgedRules()
	}
	return checkpoints
}

// requireRules refuses a head that came without its access rules. The checkpoint that opened the head's epoch has the same rules, and gets them back.
func (t *Trail) requireRules() error {
	if t.Settings().IsAbridged() {
		return ErrWrongState.with("the checkpoint lacks its access rules")
	}
	if last := len(t.Epochs) - 1; last >= 0 && t.Epochs[last].Summary.Extension.Settings.IsAbridged() {
		t.Epochs = slices.Clone(t.Epochs)
		t.Epochs[last].Summary.Extension.Settings.restoreRules(t.Settings())
	}
	return nil
}

// restoreRules takes the access rules of other settings, which may be unverified, if s has their abridged form.
func (s *Settings) restoreRules(other *Settings) {
	if s.IsAbridged() && s.AccessRules == other.AbridgedRules() {
		s.AccessRules = other.AccessRules
	}
}
