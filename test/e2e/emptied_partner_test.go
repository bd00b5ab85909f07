//go:build !race

package e2e

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// restartBesideEmptied starts all three nodes, n1 on an empty disk, and returns once n2 says that it waits. It fails if n2 or n3 answers without the write.
func (g raftGroup) restartBesideEmptied(t *testing.T) {
	require.NoError(t, g.Node("n1").Wipe())
	for _, p := range g.Nodes() {
		require.NoError(t, p.Start())
	}
	advice, through := regexp.MustCompile(`n1 has lost its data.* switchyard node vouch n2`), at(t, g.Node("n2"))
	await(t, "the status says why n2 waits", func() bool {
		g.answers(t, g.Node("n2"))
		g.answers(t, g.Node("n3"))
		status, err := through.Status(bounded(t))
		return err == nil && advice.MatchString(findings(status))
	})
}

// n1 and n2 acknowledge a write. n2 forgets it, and n1, which alone could tell, returns empty.
func TestAMemberThatForgetsAWriteDoesNotTakeAnEmptiedPartnersWord(t *testing.T) {
	eachRaftGroup(t, 3, func(t *testing.T, g raftGroup) {
		heal := g.cutRaft(g.Node("n3"))
		forget := g.writeUnheard(t, g.Node("n2"))
		g.Kill()
		forget()
		heal()
		g.restartBesideEmptied(t)
	})
}

// No disk goes back here, but the two that are intact cannot know that.
func TestAnOperatorsWordEndsTheWaitForAnEmptiedPartner(t *testing.T) {
	eachRaftGroup(t, 3, func(t *testing.T, g raftGroup) {
		g.write(t, g.Node("n1"))
		g.awaitAnswers(t, g.Nodes()...)
		g.cutPower()
		g.restartBesideEmptied(t)
		vouchBesideEmptied(t, g.Node("n1"), g.Nodes()[1:]...)
		g.awaitAnswers(t, g.Nodes()...)
	})
}
