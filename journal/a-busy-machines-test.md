# Three tests that hung on their seeds

`TestW3ABusyMachine…` failed whenever a change shifted the random stream unluckily. A count of its frames by kind showed why.
Its callers have no source, so they search for one, and about 8 to 18 of them, in six seeds, find the busy machine. Those come while it has few visitors, or follow it, so it rightly sends each the 86 KB that it lacks.
The test allowed 19 such machines, but its limit of bytes had room for about 14 copies, and that of frames for about 10.

The product was right. The test now holds the other callers to the same limits for each, and each machine that was served to one copy.
It then passed on 110 more seeds.

`TestMachinesThatFallFarBehind…` failed on 1 of 700 seeds, by [a true lock-out](bugs/bug-dead-peer-keeps-a-newcomer-out.md). With that fixed, and other changes that shifted the stream, 700 passed.

`TestW2NoWord…` did not fail on 12 seeds of each of its 40 cases, at two commits. Why it failed before is not known.
