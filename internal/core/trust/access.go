package trust

import (
	"slices"

	"meshlock/internal/core/codec"
)

// The state's hash covers only the hash of the access rules, and each checkpoint has their bytes beside it. A proof has a
// checkpoint for each of many epochs, so it leaves the bytes out of all but the last. A head counts only with its rules:
// no Sight or State is ever made of an abridged checkpoint. Package rules reads the bytes.

// Access returns the encoded access rules, or "" if there have never been any. Only the settings
// of a head are sure to have them: those of an earlier epoch may be Abridged.
func (s *Settings) Access() string { return s.access }

// SetAccess replaces the access rules.
func (s *Settings) SetAccess(encoded string) {
	if s.access, s.AccessRules = encoded, (Hash{}); encoded != "" {
		s.AccessRules = ObjectHash([]byte(encoded))
	}
}

// Abridged reports whether the settings have only the hash of their access rules.
func (s *Settings) Abridged() bool { return s.AccessRules != Hash{} && s.access == "" }

// accessFits reports whether any access rules that the settings have are those that they name.
func (s *Settings) accessFits() bool {
	return s.access == "" || s.AccessRules == ObjectHash([]byte(s.access))
}

// codeAccess writes nothing for a network without rules, whose checkpoints agents of 0.9.1 may have to read.
func (s *Settings) codeAccess(c *codec.Coder) {
	if s.AccessRules != (Hash{}) {
		c.String(&s.access, MaxAccessRules)
	}
}

// restoreAccess takes the access rules of other settings, which may be unverified, if s names them and lacks them.
func (s *Settings) restoreAccess(other *Settings) {
	if s.Abridged() && s.AccessRules == other.AccessRules && other.accessFits() {
		s.access = other.access
	}
}

// abridge leaves the access rules out of all but the last of some checkpoints.
func abridge(checkpoints []Checkpoint) []Checkpoint {
	for i := range len(checkpoints) - 1 {
		checkpoints[i].Summary.Extension.Settings.access = ""
	}
	return checkpoints
}

// requireAccess refuses a head that came without its access rules. The checkpoint that opened the head's epoch has the same, and gets them back.
func (t *Trail) requireAccess() error {
	if t.Settings().Abridged() {
		return ErrWrongState.with("the checkpoint lacks its access rules")
	}
	if len(t.Epochs) > 0 && t.Opened().Summary.Extension.Settings.Abridged() {
		t.Epochs = slices.Clone(t.Epochs)
		t.Opened().Summary.Extension.Settings.restoreAccess(t.Settings())
	}
	return nil
}
