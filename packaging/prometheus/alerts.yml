# docs/monitoring.md says what to do about each alert. The gateways' scrape job must be named "ridgeline".
groups:
  - name: ridgeline-cameras
    rules:
      # A gateway that is cut off from its peers calls their cameras dark, so one live report is enough.
      - alert: RidgelineCameraDark
        expr: |
          max by (camera, name) (ridgeline_camera_info) and on (camera) max by (camera) (ridgeline_camera_live) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No video arrives from camera {{ $labels.camera }} ({{ $labels.name }})."
      - alert: RidgelineCameraBacklog
        expr: max by (camera) (ridgeline_camera_unsaved_bytes) > 100e6
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Camera {{ $labels.camera }} holds {{ $value | humanize }}B of video that the archive lacks."

  - name: ridgeline-redundancy
    rules:
      - alert: RidgelineNoGateway
        expr: absent(up{job="ridgeline"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No gateway answers Prometheus, so no other Ridgeline alert can fire."
      - alert: RidgelineGatewayDown
        expr: up{job="ridgeline"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} does not answer Prometheus."
      - alert: RidgelineGatewayRadioDown
        expr: ridgeline_radio_working == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "No radio neighbor answers gateway {{ $labels.instance }}."
      - alert: RidgelineGatewayClockWrong
        expr: abs(ridgeline_clock_seconds - timestamp(ridgeline_clock_seconds)) > 5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of gateway {{ $labels.instance }} differs from Prometheus's by {{ $value }} s."
      - alert: RidgelineCertificateExpiring
        expr: ridgeline_tls_certificate_expiry_seconds < 21 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of gateway {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
      - alert: RidgelineWiredNodeUnreachable
        expr: min by (node) (ridgeline_peer_up or ridgeline_archive_up) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A gateway cannot reach {{ $labels.node }}."
      - alert: RidgelineGatewaysPartitioned
        expr: ridgeline_gateway_peer_tunnels > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} reaches a peer only through an archive node."
      - alert: RidgelineArchiveNotWritable
        expr: min by (node) (ridgeline_archive_writable) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} cannot write to its disk."
      - alert: RidgelineArchiveNotReconciled
        expr: min by (node) (ridgeline_archive_reconciled) == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has not caught up with its peers, so some footage may lack its third copy."
      - alert: RidgelineArchiveQuorumLost
        expr: count by (instance) (ridgeline_archive_up == 0 or ridgeline_archive_writable == 0) >= 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Gateway {{ $labels.instance }} cannot write to {{ $value }} archive nodes, so video is not saved."

  - name: ridgeline-retention
    rules:
      - alert: RidgelineRetentionShortened
        expr: max by (node) (ridgeline_archive_retention_shortened) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} lacks space, and deletes footage before its retention period ends."
      - alert: RidgelineRetentionShrinking
        expr: |
          max by (node) (ridgeline_archive_oldest_footage_age_seconds)
            < 0.9 * max by (node) (max_over_time(ridgeline_archive_oldest_footage_age_seconds[7d]))
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} reaches back only {{ $value | humanizeDuration }}; that is over 10% less than before."
