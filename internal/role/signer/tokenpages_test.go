package signer

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
)

func TestPagesOfTokensListEachOnce(t *testing.T) {
	c := newCluster(t, 4)
	spec := TokenSpec{Uses: 1, Lifetime: time.Hour}
	for signer := range 4 {
		c.issue(signer, spec, spec, spec).must()
	}
	c.settle()
	listed, pages := map[trust.PublicKey]int{}, 0
	for after := uint64(0); pages == 0 || after != 0; pages++ {
		page, last := c.signers[0].Book().TokenPage(after, 5)
		for _, token := range page {
			listed[token.Key]++
		}
		after = last
	}
	for _, token := range c.signers[0].Book().Tokens() {
		if listed[token.Key] != 1 {
			t.Errorf("token %.8s is listed %d times", token.Key, listed[token.Key])
		}
	}
	if len(listed) != 12 || pages != 2 {
		t.Errorf("%d tokens in %d pages", len(listed), pages)
	}
}
