# Each rule is quiet before its fault, and fires after it.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'meshlock_votes_reachable{role="replica"}', values: '9x9 8x9'}
      - {series: 'meshlock_votes_needed{role="replica"}', values: '8x19'}
      - {series: 'meshlock_votes{role="replica"}', values: '12x19'}
    alert_rule_test:
      - {eval_time: 9m, alertname: MeshlockQuorumAtRisk, exp_alerts: []}
      - eval_time: 13m
        alertname: MeshlockQuorumAtRisk
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Signers are down or cannot vote, and losing one more vote stops all updates, if they have not stopped already."}
  - interval: 1m
    input_series:
      - {series: 'meshlock_stale{role="agent",depot="oslo",instance="a"}', values: '1x19'}
      - {series: 'meshlock_stale{role="agent",depot="oslo",instance="b"}', values: '0x9 1x9'}
    alert_rule_test:
      - {eval_time: 9m, alertname: MeshlockDepotStale, exp_alerts: []}
      - eval_time: 16m
        alertname: MeshlockDepotStale
        exp_alerts:
          - exp_labels: {severity: warning, depot: oslo}
            exp_annotations: {summary: "Most of depot oslo hears nothing fresh, so it may miss revocations."}
  - interval: 1m
    input_series:
      - {series: 'meshlock_node_key_created_timestamp_seconds{role="agent",depot="oslo"}', values: '-774000x150'}
    alert_rule_test:
      - {eval_time: 59m, alertname: MeshlockRotationLate, exp_alerts: []}
      - eval_time: 125m
        alertname: MeshlockRotationLate
        exp_alerts:
          - exp_labels: {severity: warning, depot: oslo}
            exp_annotations: {summary: "Machines in depot oslo have node keys over nine days old."}
  - interval: 1m
    input_series:
      - {series: 'meshlock_revocation_budget{role="signer"}', values: '1 0'}
    alert_rule_test:
      - {eval_time: 0m, alertname: MeshlockBudgetSpent, exp_alerts: []}
      - eval_time: 1m
        alertname: MeshlockBudgetSpent
        exp_alerts:
          - exp_labels: {severity: warning, role: signer}
            exp_annotations: {summary: "This signer has no ticket left, so it cannot revoke or suspend alone. Review what it has done, then refill it."}
  - interval: 1m
    input_series:
      - {series: 'meshlock_fork_alarm{role="agent"}', values: '0 1'}
    alert_rule_test:
      - {eval_time: 0m, alertname: MeshlockFork, exp_alerts: []}
      - eval_time: 1m
        alertname: MeshlockFork
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Two rival blocks were sealed: more signers than the policy tolerates have lied, or were restored to old disks."}
  - interval: 1m
    input_series:
      - {series: 'meshlock_branch_alarm{role="signer"}', values: '0 1 1'}
    alert_rule_test:
      - {eval_time: 1m, alertname: MeshlockBranch, exp_alerts: []}
      - eval_time: 2m
        alertname: MeshlockBranch
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Machines are on a branch of the log that the signers have not superseded. `meshlock status` says why."}
  - interval: 1m
    input_series:
      - {series: 'meshlock_gap_alarm{role="signer"}', values: '0 1'}
    alert_rule_test:
      - {eval_time: 0m, alertname: MeshlockGap, exp_alerts: []}
      - eval_time: 1m
        alertname: MeshlockGap
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "A server lacks sealed blocks, can find them nowhere, and has stopped. `meshlock status` names the heights."}
  - interval: 1m
    input_series:
      - {series: 'meshlock_unsealed_alarm{role="replica"}', values: '0 1'}
    alert_rule_test:
      - {eval_time: 0m, alertname: MeshlockDenialUnsealed, exp_alerts: []}
      - eval_time: 1m
        alertname: MeshlockDenialUnsealed
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "A revocation, suspension or removal is in force on some nodes and cannot be sealed. `meshlock status` there and `meshlock fleet` name the command that ends it."}
  - interval: 1m
    input_series:
      - {series: 'meshlock_lapsed_alarm{role="signer"}', values: '0 1 1'}
    alert_rule_test:
      - {eval_time: 1m, alertname: MeshlockDenialLapsed, exp_alerts: []}
      - eval_time: 2m
        alertname: MeshlockDenialLapsed
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "A revocation or suspension was never sealed and no longer holds, so its signer may be stolen or on an old disk. `meshlock status` names the machines."}
  - interval: 1m
    input_series:
      - {series: 'meshlock_withdrawal_alarm{role="signer"}', values: '0 1 1'}
    alert_rule_test:
      - {eval_time: 1m, alertname: MeshlockWithdrawalUnfinished, exp_alerts: []}
      - eval_time: 2m
        alertname: MeshlockWithdrawalUnfinished
        exp_alerts:
          - exp_labels: {severity: critical, role: signer}
            exp_annotations: {summary: "Tokens were withdrawn without a quorum, so some may still work. Repeat the command that `meshlock status` names."}
  - interval: 1m
    input_series:
      - {series: 'meshlock_refill_alarm{role="signer"}', values: '0 1'}
    alert_rule_test:
      - {eval_time: 0m, alertname: MeshlockSignerNeedsRefill, exp_alerts: []}
      - eval_time: 1m
        alertname: MeshlockSignerNeedsRefill
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A signer will soon issue no more tokens. `meshlock status` names it."}
  - interval: 1m
    input_series:
      - {series: 'meshlock_clone_alarm{role="agent"}', values: '0 1'}
    alert_rule_test:
      - {eval_time: 0m, alertname: MeshlockClone, exp_alerts: []}
      - eval_time: 1m
        alertname: MeshlockClone
        exp_alerts:
          - exp_labels: {severity: critical, role: agent}
            exp_annotations: {summary: "Two machines use one identity."}
  - interval: 1m
    input_series:
      - {series: 'meshlock_lock_off{role="agent"}', values: '0 1'}
    alert_rule_test:
      - {eval_time: 0m, alertname: MeshlockLockOff, exp_alerts: []}
      - eval_time: 1m
        alertname: MeshlockLockOff
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The lock is off: machines accept peers that no signer vouched for."}
  - interval: 1m
    input_series:
      - {series: 'meshlock_ready{role="signer"}', values: '0x9'}
    alert_rule_test:
      - {eval_time: 4m, alertname: MeshlockNotReady, exp_alerts: []}
      - eval_time: 6m
        alertname: MeshlockNotReady
        exp_alerts:
          - exp_labels: {severity: warning, role: signer}
            exp_annotations: {summary: "A signer cannot do its job. Run meshlock doctor there."}
  - interval: 1m
    input_series:
      - {series: 'meshlock_disk_alarm{role="replica"}', values: '0 1'}
    alert_rule_test:
      - {eval_time: 0m, alertname: MeshlockDisk, exp_alerts: []}
      - eval_time: 1m
        alertname: MeshlockDisk
        exp_alerts:
          - exp_labels: {severity: warning, role: replica}
            exp_annotations: {summary: "This replica cannot write to its disk, or found damage there. Run meshlock doctor there."}
  - interval: 1m
    input_series:
      - {series: 'meshlock_forward_alarm{role="agent"}', values: '0 1'}
    alert_rule_test:
      - {eval_time: 0m, alertname: MeshlockForward, exp_alerts: []}
      - eval_time: 1m
        alertname: MeshlockForward
        exp_alerts:
          - exp_labels: {severity: warning, role: agent}
            exp_annotations: {summary: "A forward has lost its target, or cannot store it. `meshlock status` there names it."}
  - interval: 1m
    input_series:
      - {series: 'meshlock_stopped_alarm{role="signer"}', values: '1x70'}
    alert_rule_test:
      - {eval_time: 59m, alertname: MeshlockStoppedAdmitting, exp_alerts: []}
      - eval_time: 61m
        alertname: MeshlockStoppedAdmitting
        exp_alerts:
          - exp_labels: {severity: warning, role: signer}
            exp_annotations: {summary: "This signer admits nobody, because its removal is proposed. Finish the removal or discard it."}
  # A replica that Prometheus has never seen alive is lost by one signer, and then by the other.
  - interval: 1m
    input_series:
      - {series: 'meshlock_replicas{instance="s1"}', values: '3x20'}
      - {series: 'meshlock_replicas{instance="s2"}', values: '3x20'}
      - {series: 'meshlock_replicas_connected{instance="s1"}', values: '2x20'}
      - {series: 'meshlock_replicas_connected{instance="s2"}', values: '3x9 2x10'}
    alert_rule_test:
      - {eval_time: 9m, alertname: MeshlockReplicaMissing, exp_alerts: []}
      - eval_time: 13m
        alertname: MeshlockReplicaMissing
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "No signer reaches every replica. Run `meshlock doctor` on a signer."}
  # Every process dies. A machine that is off raises nothing.
  - interval: 1m
    input_series:
      - {series: 'meshlock_leader{role="replica",job="mesh",instance="r"}', values: '1x9 stale'}
      - {series: 'meshlock_ready{role="replica",job="mesh",instance="r"}', values: '1x9 stale'}
      - {series: 'meshlock_ready{role="signer",job="mesh",instance="s"}', values: '1x9 stale'}
      - {series: 'meshlock_ready{role="agent",job="mesh",instance="a"}', values: '1x9 stale'}
      - {series: 'up{job="mesh",instance="r"}', values: '1x9 0x9'}
      - {series: 'up{job="mesh",instance="s"}', values: '1x9 0x9'}
      - {series: 'up{job="mesh",instance="a"}', values: '1x9 0x9'}
    alert_rule_test:
      - {eval_time: 9m, alertname: MeshlockServerDown, exp_alerts: []}
      - {eval_time: 9m, alertname: MeshlockNoLeader, exp_alerts: []}
      - {eval_time: 9m, alertname: MeshlockNoSigner, exp_alerts: []}
      - eval_time: 13m
        alertname: MeshlockServerDown
        exp_alerts:
          - exp_labels: {severity: warning, job: mesh, instance: r}
            exp_annotations: {summary: "The replica or signer at r does not answer."}
          - exp_labels: {severity: warning, job: mesh, instance: s}
            exp_annotations: {summary: "The replica or signer at s does not answer."}
      - eval_time: 13m
        alertname: MeshlockNoLeader
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No replica leads, or none answers. Nothing can be saved, revocations included."}
      - eval_time: 13m
        alertname: MeshlockNoSigner
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No signer can get a change sealed, or none answers. Run meshlock doctor on one."}
  - interval: 1m
    input_series:
      - {series: 'meshlock_certificate_alarm{role="signer"}', values: '0 1'}
    alert_rule_test:
      - {eval_time: 0m, alertname: MeshlockCertificateExpired, exp_alerts: []}
      - eval_time: 1m
        alertname: MeshlockCertificateExpired
        exp_alerts:
          - exp_labels: {severity: warning, role: signer}
            exp_annotations: {summary: "The certificate of this signer's API has expired. Renew its file."}
