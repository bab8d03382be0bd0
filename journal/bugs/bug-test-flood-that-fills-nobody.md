# The test of a flood took every machine to be full

**Found by** the simulation, when an unrelated change shifted its random numbers.

**How it showed.** `TestG4AFloodIsBoundedNewsAndEndsForGood` failed with "a thief that has filled every machine still makes news". So do 9 of 60 seeds on 0.9.0.

**Cause.** The test. A node has one budget for denials of machines that are in, and another for those above its head. Each variant's random flood draws few of one kind, so a later denial of that kind was rightly news.

**Fix.** The first flood is topped up with a budget of each kind. The demand that nothing is news afterwards is unchanged, and all 60 seeds pass.
