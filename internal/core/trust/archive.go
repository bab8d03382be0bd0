package trust

// A TokenArchive answers for the tokens that a Directory no longer holds in memory. No rule of the log reads a token's
// expiry, so a directory must answer for every token for ever, and the same whether or not it has archived that token.
type TokenArchive interface {
	// Token returns an archived token's record, if that is from after the directory began.
	Token(key PublicKey) (_ RecordedToken, found bool)
	// Use returns what the log said of a token when that was archived, or zero.
	Use(key PublicKey) TokenUse
}

// LoadArchive names the archive to ask about the tokens that the directory lacks.
func (d *Directory) LoadArchive(archive TokenArchive) { d.Registry.archive = archive }

// Archive lets go of a logged batch of tokens, which the archive must have by now.
func (d *Directory) Archive(batch *Logged) {
	tokens := batch.Record.(*TokenBatch).Tokens
	for i := range tokens {
		if key := tokens[i].Key; d.Registry.byKey[key].Logged == batch {
			delete(d.Registry.byKey, key)
			delete(d.tokens, key)
		}
	}
}
