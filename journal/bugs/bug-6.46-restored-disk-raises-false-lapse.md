# 6.46: a machine on a restored disk raises a false `lapsed`

**Found by** a review of restarts on faulty disks, and shown on real processes, by a model.

**Showed as** "these machines are in" of a peer that the machine refused. A signer that only the lost heads knew had denied it.

**Cause.** The alarm went by the denials at the restored head, and the verdict also by what the lost heads shut out.

**Fix.** `Excluded.Allay` takes those out of the alarm for as long as they are refused. It costs nothing.

**Not chosen.** Never reporting a denial of an unknown signer would hide a real lapse, once a restored fleet had gone on without that signer.

**Tests.** `TestWhomAMachineHasShutOutStaysOutWhateverItsDiskDoes` checks the alarm in each case. Script: `machines/restored-disk-raises-false-lapse`.
