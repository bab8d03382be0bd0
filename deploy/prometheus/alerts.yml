groups:
  - name: meshlock
    rules:
      - alert: MeshlockQuorumAtRisk
        expr: >-
          max(meshlock_votes_reachable) <= max(meshlock_votes_needed)
          and max(meshlock_votes_reachable) < max(meshlock_votes)
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Signers are down or cannot vote, and losing one more vote stops all updates, if they have not stopped already."}
      - alert: MeshlockDepotStale
        expr: avg by (depot) (meshlock_stale{role="agent"}) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Most of depot {{ $labels.depot }} hears nothing fresh, so it may miss revocations."}
      - alert: MeshlockRotationLate
        expr: count by (depot) (time() - meshlock_node_key_created_timestamp_seconds > 9 * 86400)
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "Machines in depot {{ $labels.depot }} have node keys over nine days old."}
      - alert: MeshlockBudgetSpent
        expr: meshlock_revocation_budget == 0
        labels: {severity: warning}
        annotations: {summary: "This signer has no ticket left, so it cannot revoke or suspend alone. Review what it has done, then refill it."}
      - alert: MeshlockFork
        expr: max(meshlock_fork_alarm) > 0
        labels: {severity: critical}
        annotations: {summary: "Two rival blocks were sealed: more signers than the policy tolerates have lied, or were restored to old disks."}
      - alert: MeshlockBranch
        expr: max(meshlock_branch_alarm) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Machines are on a branch of the log that the signers have not superseded. `meshlock status` says why."}
      - alert: MeshlockGap
        expr: max(meshlock_gap_alarm) > 0
        labels: {severity: critical}
        annotations: {summary: "A server lacks sealed blocks, can find them nowhere, and has stopped. `meshlock status` names the heights."}
      - alert: MeshlockDenialUnsealed
        expr: max(meshlock_unsealed_alarm) > 0
        labels: {severity: critical}
        annotations: {summary: "A revocation, suspension or removal is in force on some nodes and cannot be sealed. `meshlock status` there and `meshlock fleet` name the command that ends it."}
      - alert: MeshlockDenialLapsed
        expr: max(meshlock_lapsed_alarm) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "A revocation or suspension was never sealed and no longer holds, so its signer may be stolen or on an old disk. `meshlock status` names the machines."}
      - alert: MeshlockWithdrawalUnfinished
        expr: meshlock_withdrawal_alarm > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Tokens were withdrawn without a quorum, so some may still work. Repeat the command that `meshlock status` names."}
      - alert: MeshlockSignerNeedsRefill
        expr: max(meshlock_refill_alarm) > 0
        labels: {severity: warning}
        annotations: {summary: "A signer will soon issue no more tokens. `meshlock status` names it."}
      - alert: MeshlockClone
        expr: meshlock_clone_alarm > 0
        labels: {severity: critical}
        annotations: {summary: "Two machines use one identity."}
      - alert: MeshlockLockOff
        expr: max(meshlock_lock_off) > 0
        labels: {severity: critical}
        annotations: {summary: "The lock is off: machines accept peers that no signer vouched for."}
      - alert: MeshlockNotReady
        expr: meshlock_ready{role!="agent"} == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A {{ $labels.role }} cannot do its job. Run meshlock doctor there."}
      - alert: MeshlockDisk
        expr: meshlock_disk_alarm > 0
        labels: {severity: warning}
        annotations: {summary: "This {{ $labels.role }} cannot write to its disk, or found damage there. Run meshlock doctor there."}
      - alert: MeshlockForward
        expr: meshlock_forward_alarm > 0
        labels: {severity: warning}
        annotations: {summary: "A forward has lost its target, or cannot store it. `meshlock status` there names it."}
      - alert: MeshlockCertificateExpired
        expr: meshlock_certificate_alarm > 0
        labels: {severity: warning}
        annotations: {summary: "The certificate of this signer's API has expired. Renew its file."}
      - alert: MeshlockStoppedAdmitting
        expr: meshlock_stopped_alarm > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "This signer admits nobody, because its removal is proposed. Finish the removal or discard it."}
      - alert: MeshlockReplicaMissing
        expr: min(meshlock_replicas - meshlock_replicas_connected) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "No signer reaches every replica. Run `meshlock doctor` on a signer."}
      # A dead process serves no metric, so these three look for what is missing.
      - alert: MeshlockServerDown
        expr: up == 0 and on (job, instance) present_over_time(meshlock_ready{role=~"replica|signer"}[7d])
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The replica or signer at {{ $labels.instance }} does not answer."}
      - alert: MeshlockNoLeader
        expr: absent(meshlock_leader == 1)
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No replica leads, or none answers. Nothing can be saved, revocations included."}
      - alert: MeshlockNoSigner
        expr: absent(meshlock_ready{role="signer"} == 1)
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No signer can get a change sealed, or none answers. Run meshlock doctor on one."}
