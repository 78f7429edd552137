# docs/monitoring.md says what to do about each alert. The gateways' scrape job must be named "ridgeline".
groups:
  - name: ridgeline-cameras
    rules:
      # A gateway that is cut off from its peers calls their cameras dark, so one live report is enough.
      - alert: RidgelineCameraDark
        expr: |
          max by (camera, site_id, name) (ridgeline_camera_info)
            and on (camera) max by (camera) (ridgeline_camera_live) == 0
            unless on (camera) ridgeline_camera_reserve == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No video arrives from camera {{ or $labels.site_id $labels.camera }} ({{ $labels.name }})."
      - alert: RidgelineCameraInReserve
        expr: max by (camera, site_id) (ridgeline_camera_reserve) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Camera {{ or $labels.site_id $labels.camera }} takes only stills, because its battery is low."
      - alert: RidgelineReserveFailing
        expr: max by (camera, site_id, fault) (ridgeline_camera_reserve_fault) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Camera {{ or $labels.site_id $labels.camera }} cannot save power: {{ $labels.fault }}."
      - alert: RidgelineCameraBacklog
        expr: max by (camera, site_id) (ridgeline_camera_unsaved_bytes) > 100e6
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Camera {{ or $labels.site_id $labels.camera }} holds {{ $value | humanize }}B of video that the archive lacks."
      # The count starts again when the camera does. A gateway that restarts does not know it at first.
      # max_over_time() keeps a count that lasts for less than the subquery's step.
      - alert: RidgelineCameraFootageLost
        expr: increase(max by (camera, site_id) (max_over_time(ridgeline_camera_lost_blocks[1m]))[1h:1m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Camera {{ or $labels.site_id $labels.camera }} has discarded or failed to write footage that the archive lacks."
      - alert: RidgelineCameraReducedQuality
        expr: max by (camera, site_id) (ridgeline_camera_reduced_quality) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Only the substream of camera {{ or $labels.site_id $labels.camera }} arrives."

  - name: ridgeline-redundancy
    rules:
      - alert: RidgelineRelayDown
        expr: max by (node, site_id) (ridgeline_relay_up) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "No gateway has a recent report from relay {{ or $labels.site_id $labels.node }}."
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
      - alert: RidgelineGatewayClockOutvoted
        expr: abs(ridgeline_gateway_clock_error_seconds) > 2
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The clock of gateway {{ $labels.instance }} differs from the wired nodes' majority by {{ $value }} s."
      - alert: RidgelineClocksDisagree
        expr: max(ridgeline_gateway_clock_disagreeing_nodes) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The clocks of {{ $value }} gateways or archive nodes disagree with the others."
      - alert: RidgelineGatewayOverloaded
        expr: increase(ridgeline_http_refused_streams_total[5m]) + increase(ridgeline_http_closed_streams_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} refuses or closes live streams."
      - alert: RidgelineAuditLogFailing
        expr: increase(ridgeline_audit_failures_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} cannot write its audit log."
      - alert: RidgelineCertificateExpiring
        expr: ridgeline_tls_certificate_expiry_seconds < 21 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of gateway {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
      - alert: RidgelineWiredNodeUnreachable
        expr: min by (node, site_id) (ridgeline_peer_up or ridgeline_archive_up) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A gateway cannot reach {{ or $labels.site_id $labels.node }}."
      - alert: RidgelineGatewaysPartitioned
        expr: ridgeline_gateway_peer_tunnels > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} reaches a peer only through an archive node."
      - alert: RidgelineArchiveNotWritable
        expr: min by (node, site_id) (ridgeline_archive_writable) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ or $labels.site_id $labels.node }} cannot write to its disk."
      - alert: RidgelineArchiveDiskFailed
        expr: min by (node, site_id, disk) (ridgeline_archive_disk_writable) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Disk {{ $labels.disk }} of {{ or $labels.site_id $labels.node }} is offline or read-only."
      - alert: RidgelineArchiveDiskSlow
        expr: max by (node, site_id, disk) (avg_over_time(ridgeline_archive_disk_slow[30m])) > 0.25
        labels: {severity: warning}
        annotations:
          summary: "Disk {{ $labels.disk }} of {{ or $labels.site_id $labels.node }} is too slow for new footage."
      - alert: RidgelineArchiveNotReconciled
        expr: min by (node, site_id) (ridgeline_archive_reconciled) == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ or $labels.site_id $labels.node }} has not caught up with its peers, so some footage may lack its third copy."
      - alert: RidgelineArchiveLagging
        expr: increase(ridgeline_gateway_archive_blocks_dropped_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} drops blocks that the archive does not take, so cameras must resend them."
      # If the cameras move to another gateway without a quorum, this one's alert lasts until that one's fires.
      - alert: RidgelineArchiveQuorumLost
        expr: |
          max by (instance) (max_over_time(ridgeline_gateway_archive_cameras_without_quorum[2m])) > 0
            and on () max(ridgeline_gateway_archive_cameras_without_quorum) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Gateway {{ $labels.instance }} can write to too few archive nodes, so it saves no video of {{ $value }} cameras."

  - name: ridgeline-fleet
    rules:
      - alert: RidgelineBatteryLow
        expr: min by (node, site_id) (ridgeline_node_battery_ratio) < 0.2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The battery of {{ or $labels.site_id $labels.node }} is at {{ $value | humanizePercentage }}."
      - alert: RidgelineBatteryRunningOut
        expr: min by (node, site_id) (ridgeline_node_battery_left_seconds) < 24 * 3600
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The battery of {{ or $labels.site_id $labels.node }} runs out in {{ $value | humanizeDuration }}."
      - alert: RidgelineTemperatureHigh
        expr: max by (node, site_id) (ridgeline_node_temperature_celsius) > 80
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ or $labels.site_id $labels.node }} is at {{ $value }} C."
      - alert: RidgelineVersionsDiffer
        expr: count(count by (version) (ridgeline_node_info)) > 1
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: "The nodes run {{ $value }} different versions."
      - alert: RidgelineKeyRotationUnfinished
        expr: count(count by (node) (ridgeline_node_info{accepted_mesh_key_id!=""}))
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: "Nodes that still accept two mesh keys: {{ $value }}."

  - name: ridgeline-incidents
    rules:
      - alert: RidgelineDetectorStopped
        expr: max by (detector) (ridgeline_detector_up) == 0
        labels: {severity: critical}
        annotations:
          summary: "The smoke detector {{ $labels.detector }} has stopped analyzing pictures."
      - alert: RidgelineAlarmUnanswered
        expr: max(ridgeline_incident_unconfirmed_seconds) > 300
        labels: {severity: critical}
        annotations:
          summary: "Nobody has confirmed or dismissed a smoke alarm for {{ $value | humanizeDuration }}."
      - alert: RidgelineDetectionsRefused
        expr: sum(increase(ridgeline_refused_detections_total[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Gateways refuse detections that exceed their limits."
      - alert: RidgelineWebhookFailing
        expr: max by (host) (ridgeline_webhook_pending_seconds) > 120
        labels: {severity: critical}
        annotations:
          summary: "The webhook at {{ $labels.host }} has not accepted an incident for {{ $value | humanizeDuration }}."
      - alert: RidgelineIncidentNotHeld
        expr: max(ridgeline_incident_unheld_seconds) > 600
        labels: {severity: warning}
        annotations:
          summary: "The archive has not confirmed the hold of an incident's footage."

  - name: ridgeline-retention
    rules:
      - alert: RidgelineRetentionShortened
        expr: max by (node, site_id) (ridgeline_archive_retention_shortened) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ or $labels.site_id $labels.node }} lacks space, and deletes footage before its retention period ends."
      - alert: RidgelineRetentionShrinking
        expr: |
          max by (node, site_id) (ridgeline_archive_oldest_footage_age_seconds)
            < 0.9 * max by (node, site_id) (max_over_time(ridgeline_archive_oldest_footage_age_seconds[7d]))
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ or $labels.site_id $labels.node }} reaches back only {{ $value | humanizeDuration }}; that is over 10% less than before."
