# Prometheus alert rules. docs/runbook.md says what to do about each.

groups:
  - name: hearthmesh
    rules:
      - alert: NoMajority
        expr: hearthmesh_majority == 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} reaches no majority of verifiers; its answers are unverified." }

      - alert: NoAuditor
        expr: hearthmesh_auditors == 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} reaches no auditor; its answers are unverified." }

      - alert: AuditLag
        expr: hearthmesh_audit_lag_seconds > 10
        for: 1m
        labels: { severity: page }
        annotations: { summary: "Audits for {{ $labels.instance }} are {{ $value }} s behind." }

      - alert: TooFewAuditors
        expr: avg_over_time(hearthmesh_floor_at_cap[2m]) > 0.25
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "Canaries of {{ $labels.instance }} are late at the highest floor; add an auditor." }

      - alert: StageRunningShort
        expr: hearthmesh_reachable_volunteers < 2 or hearthmesh_reachable_volunteers < on (instance) group_left 0.5 * max by (instance) (hearthmesh_reachable_volunteers)
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "Stage {{ $labels.stage }} is down to {{ $value }}; invite more volunteers." }

      - alert: RequestsFailing
        expr: sum(rate(hearthmesh_requests_total{outcome="failed"}[2m])) > 0.01 * sum(rate(hearthmesh_requests_total[2m]))
        for: 1m
        labels: { severity: page }
        annotations: { summary: "More than 1% of requests get no answer." }

      - alert: DiskFailing
        expr: hearthmesh_disk_failing == 1 or hearthmesh_ledger_failed == 1
        for: 30s
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} cannot use its disk." }

      - alert: NodeDown
        expr: up{job=~"hearthmesh-.*"} == 0 or hearthmesh_ready == 0
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} is down, or cannot do its job; see its /readyz." }

      - alert: RelayDown
        expr: hearthmesh_relays_down > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} gets no answer from {{ $value }} of the pool's relays; without any, volunteers behind a NAT cannot join." }

      - alert: StrayHits
        expr: hearthmesh_judge_stray_hits > 3 unless hearthmesh_judge_stray_hits <= 3 + 2e-8 * increase(hearthmesh_judge_clean_hops_total[30d])
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "{{ $value }} hits have led to no verdict, which is more than flipped bits should explain." }

      - alert: DilutedCase
        expr: hearthmesh_judge_hops_since_hit > 8e6
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "A volunteer with a hit fails so many attempts that it may go unflagged." }

      - alert: AuditsWrittenOff
        expr: sum(rate(hearthmesh_written_off_total[1h])) > 0.01 * sum(rate(hearthmesh_requests_total[1h]))
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "Over 1% of attempts turn unverified before their audits end." }
