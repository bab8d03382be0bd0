# KS7 A lone revocation reaches an agent of 0.6.0 only once it is sealed

**Found by** the project's own review of its records, by a model.

**How it showed.** With the replicas down, an upgraded signer revoked a machine. An agent of 0.6.0 went on answering it.

**Cause.** A denial has carried its epoch since 0.7.0, so that every node can count it against its signer's budget. A running 0.6.0 skips that kind, and cannot be changed.

**Why it is not fixed.** The signer could sign the old kind too, and upgraded nodes would have to pass it on, since they are most of the old agent's links. They would then face these two runs:

| One run | The other |
|---|---|
| An honest signer has revoked a budget of machines in each of several epochs, and the last denials are still open. | A thief signs as many denials of the old kind at once. |

The old kind signs no epoch, so the two look alike. Passing on only one that comes with its counted twin would tell them apart. That needs both signatures in every denial,
store and frame, for the sake of one old program, and was not built. It would not carry a denial from a signer of 0.6.0 either.

**Where no fix is possible.** These rest on released programs alone, as their sources show:

| Path | Why |
|---|---|
| From a signer of 0.7.0 to an agent of 0.6.0 | That agent takes only a signature of the old statement, which that signer never makes, and no other node can. |
| To an agent of 0.6.0 whose links are all to 0.7.0 | 0.7.0 skips message 30, and takes no denial of the old kind from a link. |
| From a signer of 0.6.0 to an agent of 0.7.0 | The same, and only that signer could sign the new kind. |

The second signature would mend only a fleet that goes from 0.6.0 straight to this release, and one direction of that. It has not been tried.

**Test.** `denial-does-not-reach-old-release` is an expected failure. It ends with the upgrade.
