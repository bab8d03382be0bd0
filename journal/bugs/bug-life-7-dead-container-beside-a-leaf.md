# A killed container beside a lasting leaf never ended

**Found by** the report `life`, on real processes.

**How it showed.** It stayed trusted with 78 s unheard and none counted.

**Cause.** A summons for ephemeral machines skips lasting leaves, and only that leaf could witness the silence.

**Fix.** While such a container is silent, its depot's summonses seek every machine. Doing that always would have each machine of a depot with containers sign twelve answers a minute.

**Test.** `TestA6AMachineIsJudgedThoughNoNeighbourIsOnItsSubnet`, and `ends/dead-container-beside-a-leaf-never-ends`.
