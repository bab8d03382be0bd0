# 6.68 A status during a change of routes gave no cause, or too wide a one

**Found by** one failure of the project's own `TestTheAgentRepairsOrReportsWhatTakesOnePeer` on a busy host, and a model's loop of its last steps, in which it came again and again.

**Showed as** "not ready: the mesh interface is damaged" with no warning that said why, or with one that a rule leads the whole mesh elsewhere, when it took one peer. The next status was right.

**Causes.** The status read the interface's health twice, once for the warnings and once for the verdict, with a survey of the host in between.
And a rule that came after the rules were listed was met only by the test of the mesh's first addresses, any of which stood for the whole range.

**Fix.** The health is read once (`daemon/hostnet.go`). If the first address is routed and a later one is not, that one is named (`kernel/rules.go`).

**Tests.** `TestARuleThatIsNewerThanTheListIsBlamedOnlyForWhatItTakes`, which failed before. The second reading has no test but the one that found it, which meets it only by chance.
