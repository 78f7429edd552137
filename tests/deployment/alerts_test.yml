# promtool test rules tests/deployment/alerts_test.yml
rule_files: [../../packaging/prometheus/alerts.yml]
evaluation_interval: 1m

tests:
  - name: A camera is dark only if no gateway has its video for a minute
    interval: 1m
    input_series:
      - {series: 'ridgeline_camera_info{instance="a", camera="0", site_id="C1", name="Bald Knob"}', values: 1x10}
      - {series: 'ridgeline_camera_info{instance="b", camera="0", site_id="C1", name="Bald Knob"}', values: 1x10}
      - {series: 'ridgeline_camera_info{instance="a", camera="1", site_id="C2", name="Saddle"}', values: 1x10}
      - {series: 'ridgeline_camera_live{instance="a", camera="1", site_id="C2"}', values: 1x10}
      - {series: 'ridgeline_camera_live{instance="a", camera="0", site_id="C1"}', values: 0x10}
      - {series: 'ridgeline_camera_live{instance="b", camera="0", site_id="C1"}', values: 1 1 1 0 1 0 0 1}
    alert_rule_test:
      - eval_time: 2m
        alertname: RidgelineCameraDark
        exp_alerts: []
      - eval_time: 3m
        alertname: RidgelineCameraDark
        exp_alerts: []
      - eval_time: 6m
        alertname: RidgelineCameraDark
        exp_alerts:
          - exp_labels: {severity: critical, camera: "0", site_id: C1, name: Bald Knob}
            exp_annotations:
              summary: "No video arrives from camera C1 (Bald Knob)."
      - eval_time: 7m
        alertname: RidgelineCameraDark
        exp_alerts: []

  - name: A camera in reserve mode is dark only once it fails to wake
    interval: 1m
    input_series:
      - {series: 'ridgeline_camera_info{camera="0", site_id="C1", name="Bald Knob"}', values: 1x30}
      - {series: 'ridgeline_camera_live{camera="0", site_id="C1"}', values: 0x30}
      - {series: 'ridgeline_camera_reserve{camera="0", site_id="C1"}', values: 1x19 0x10}
      - {series: 'ridgeline_camera_reserve_fault{camera="0", site_id="C1", fault="boot_timeout"}', values: _x20 1x10}
    alert_rule_test:
      - eval_time: 19m
        alertname: RidgelineCameraDark
        exp_alerts: []
      - eval_time: 19m
        alertname: RidgelineCameraInReserve
        exp_alerts:
          - exp_labels: {severity: warning, camera: "0", site_id: C1}
            exp_annotations:
              summary: "Camera C1 takes only stills, because its battery is low."
      - eval_time: 21m
        alertname: RidgelineCameraDark
        exp_alerts:
          - exp_labels: {severity: critical, camera: "0", site_id: C1, name: Bald Knob}
            exp_annotations:
              summary: "No video arrives from camera C1 (Bald Knob)."
      - eval_time: 25m
        alertname: RidgelineReserveFailing
        exp_alerts:
          - exp_labels: {severity: warning, camera: "0", site_id: C1, fault: boot_timeout}
            exp_annotations:
              summary: "Camera C1 cannot save power: boot_timeout."

  - name: A backlog counts only if it is large and lasts
    interval: 1m
    input_series:
      - {series: 'ridgeline_camera_unsaved_bytes{camera="0", site_id="C1"}', values: 200000000x20}
      - {series: 'ridgeline_camera_unsaved_bytes{camera="1", site_id="C2"}', values: 400000x20}
    alert_rule_test:
      - eval_time: 9m
        alertname: RidgelineCameraBacklog
        exp_alerts: []
      - eval_time: 10m
        alertname: RidgelineCameraBacklog
        exp_alerts:
          - exp_labels: {severity: warning, camera: "0", site_id: C1}
            exp_annotations:
              summary: "Camera C1 holds 200MB of video that the archive lacks."

  - name: Gateways fail one after the other
    interval: 1m
    input_series:
      - {series: 'up{job="ridgeline", instance="a"}', values: 1 1 0 0 0 0}
      - {series: 'up{job="ridgeline", instance="b"}', values: 1 1 1 1 0 0}
      - {series: 'up{job="other", instance="c"}', values: 1x5}
      - {series: 'ridgeline_peer_up{instance="b", node="gateway:0", site_id="G1"}', values: 1 1 0 0}
      - {series: 'ridgeline_radio_working{instance="b"}', values: 1 1 0 0}
    alert_rule_test:
      - eval_time: 1m
        alertname: RidgelineGatewayDown
        exp_alerts: []
      - eval_time: 3m
        alertname: RidgelineGatewayDown
        exp_alerts:
          - exp_labels: {severity: warning, job: ridgeline, instance: a}
            exp_annotations:
              summary: "Gateway a does not answer Prometheus."
      - eval_time: 3m
        alertname: RidgelineWiredNodeUnreachable
        exp_alerts:
          - exp_labels: {severity: warning, node: "gateway:0", site_id: G1}
            exp_annotations:
              summary: "A gateway cannot reach G1."
      - eval_time: 1m
        alertname: RidgelineGatewayRadioDown
        exp_alerts: []
      - eval_time: 3m
        alertname: RidgelineGatewayRadioDown
        exp_alerts:
          - exp_labels: {severity: warning, instance: b}
            exp_annotations:
              summary: "No radio neighbor answers gateway b."
      - eval_time: 3m
        alertname: RidgelineNoGateway
        exp_alerts: []
      - eval_time: 5m
        alertname: RidgelineNoGateway
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "No gateway answers Prometheus, so no other Ridgeline alert can fire."

  - name: One failed archive node loses redundancy, and a second loses the quorum
    interval: 1m
    input_series:
      - {series: 'ridgeline_archive_up{instance="a", node="archive:0", site_id="A1"}', values: 1 1 0x40}
      - {series: 'ridgeline_archive_up{instance="a", node="archive:1", site_id="A2"}', values: 1x42}
      - {series: 'ridgeline_archive_writable{instance="a", node="archive:1", site_id="A2"}', values: 1 1 1 1 0x38}
      - {series: 'ridgeline_gateway_archive_cameras_without_quorum{instance="a"}', values: 0 0 0 0 40x38}
      - {series: 'ridgeline_archive_reconciled{instance="a", node="archive:1", site_id="A2"}', values: 1 1 0x40}
      - {series: 'ridgeline_archive_disk_writable{instance="a", node="archive:1", site_id="A2", disk="d5"}', values: 1 0x41}
      - {series: 'ridgeline_archive_disk_slow{instance="a", node="archive:1", site_id="A2", disk="d6"}', values: 0x20 1x21}
    alert_rule_test:
      - eval_time: 5m
        alertname: RidgelineArchiveDiskFailed
        exp_alerts:
          - exp_labels: {severity: warning, node: "archive:1", site_id: A2, disk: d5}
            exp_annotations:
              summary: "Disk d5 of A2 is offline or read-only."
      - eval_time: 22m
        alertname: RidgelineArchiveDiskSlow
        exp_alerts: []
      - eval_time: 40m
        alertname: RidgelineArchiveDiskSlow
        exp_alerts:
          - exp_labels: {severity: warning, node: "archive:1", site_id: A2, disk: d6}
            exp_annotations:
              summary: "Disk d6 of A2 is too slow for new footage."
      - eval_time: 1m
        alertname: RidgelineWiredNodeUnreachable
        exp_alerts: []
      - eval_time: 3m
        alertname: RidgelineWiredNodeUnreachable
        exp_alerts:
          - exp_labels: {severity: warning, node: "archive:0", site_id: A1}
            exp_annotations:
              summary: "A gateway cannot reach A1."
      - eval_time: 3m
        alertname: RidgelineArchiveQuorumLost
        exp_alerts: []
      - eval_time: 3m
        alertname: RidgelineArchiveNotWritable
        exp_alerts: []
      - eval_time: 5m
        alertname: RidgelineArchiveNotWritable
        exp_alerts:
          - exp_labels: {severity: warning, node: "archive:1", site_id: A2}
            exp_annotations:
              summary: "A2 cannot write to its disk."
      - eval_time: 5m
        alertname: RidgelineArchiveQuorumLost
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations:
              summary: "Gateway a can write to too few archive nodes, so it saves no video of 40 cameras."
      - eval_time: 31m
        alertname: RidgelineArchiveNotReconciled
        exp_alerts: []
      - eval_time: 32m
        alertname: RidgelineArchiveNotReconciled
        exp_alerts:
          - exp_labels: {severity: warning, node: "archive:1", site_id: A2}
            exp_annotations:
              summary: "A2 has not caught up with its peers, so some footage may lack its third copy."

  - name: Cameras move to another gateway that has no quorum either
    interval: 1m
    input_series:
      - {series: 'ridgeline_gateway_archive_cameras_without_quorum{instance="a"}', values: 2 2 2 0 0 0}
      - {series: 'ridgeline_gateway_archive_cameras_without_quorum{instance="b"}', values: 0 0 0 2 0 0}
    alert_rule_test:
      - eval_time: 3m
        alertname: RidgelineArchiveQuorumLost
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations:
              summary: "Gateway a can write to too few archive nodes, so it saves no video of 2 cameras."
      - {eval_time: 4m, alertname: RidgelineArchiveQuorumLost, exp_alerts: []}

  - name: Retention shrinks on one node, while another is steady and a new one still grows
    interval: 1m
    input_series:
      - {series: 'ridgeline_archive_oldest_footage_age_seconds{node="archive:0", site_id="A1"}', values: 2592000x9 1728000x80}
      - {series: 'ridgeline_archive_oldest_footage_age_seconds{node="archive:1", site_id="A2"}', values: 2592000x9 2588400x80}
      - {series: 'ridgeline_archive_oldest_footage_age_seconds{node="archive:2", site_id="A3"}', values: 0+60x90}
      - {series: 'ridgeline_archive_retention_shortened{node="archive:0", site_id="A1"}', values: 0x9 1x80}
      - {series: 'ridgeline_archive_retention_shortened{node="archive:1", site_id="A2"}', values: 0x90}
    alert_rule_test:
      - eval_time: 14m
        alertname: RidgelineRetentionShortened
        exp_alerts: []
      - eval_time: 15m
        alertname: RidgelineRetentionShortened
        exp_alerts:
          - exp_labels: {severity: warning, node: "archive:0", site_id: A1}
            exp_annotations:
              summary: "A1 lacks space, and deletes footage before its retention period ends."
      - eval_time: 69m
        alertname: RidgelineRetentionShrinking
        exp_alerts: []
      - eval_time: 70m
        alertname: RidgelineRetentionShrinking
        exp_alerts:
          - exp_labels: {severity: warning, node: "archive:0", site_id: A1}
            exp_annotations:
              summary: "A1 reaches back only 20d 0h 0m 0s; that is over 10% less than before."

  - name: A certificate nears its end
    interval: 1m
    input_series:
      - {series: 'ridgeline_tls_certificate_expiry_seconds{instance="a"}', values: 1900800 1728000}
    alert_rule_test:
      - eval_time: 0m
        alertname: RidgelineCertificateExpiring
        exp_alerts: []
      - eval_time: 1m
        alertname: RidgelineCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: "The certificate of gateway a expires in 20d 0h 0m 0s."

  - name: One gateway's clock steps by an hour
    interval: 1m
    input_series:
      - {series: 'ridgeline_clock_seconds{instance="a"}', values: 0 3660+60x10}
      - {series: 'ridgeline_clock_seconds{instance="b"}', values: 1+60x11}
    alert_rule_test:
      - eval_time: 5m
        alertname: RidgelineGatewayClockWrong
        exp_alerts: []
      - eval_time: 6m
        alertname: RidgelineGatewayClockWrong
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: "The clock of gateway a differs from Prometheus's by 3600 s."

  - name: A gateway tunnels to its peer
    interval: 1m
    input_series:
      - {series: 'ridgeline_gateway_peer_tunnels{instance="a"}', values: 0 0 1 1}
    alert_rule_test:
      - eval_time: 2m
        alertname: RidgelineGatewaysPartitioned
        exp_alerts: []
      - eval_time: 3m
        alertname: RidgelineGatewaysPartitioned
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: "Gateway a reaches a peer only through an archive node."

  - name: A relay is down only if no gateway has its report
    interval: 1m
    input_series:
      - {series: 'ridgeline_relay_up{instance="a", node="relay:8", site_id="R9"}', values: 0x9}
      - {series: 'ridgeline_relay_up{instance="b", node="relay:8", site_id="R9"}', values: 1x3 0x5}
    alert_rule_test:
      - {eval_time: 3m, alertname: RidgelineRelayDown, exp_alerts: []}
      - eval_time: 5m
        alertname: RidgelineRelayDown
        exp_alerts:
          - exp_labels: {severity: warning, node: "relay:8", site_id: R9}
            exp_annotations:
              summary: "No gateway has a recent report from relay R9."

  - name: A spool loses footage, and a restarted gateway does not repeat an old loss
    interval: 1m
    input_series:
      - {series: 'ridgeline_camera_lost_blocks{instance="a", camera="0", site_id="C1"}', values: 4x5 9x5}
      - {series: 'ridgeline_camera_lost_blocks{instance="b", camera="0", site_id="C1"}', values: 4 0 4x3 9x5}
    alert_rule_test:
      - {eval_time: 5m, alertname: RidgelineCameraFootageLost, exp_alerts: []}
      - eval_time: 7m
        alertname: RidgelineCameraFootageLost
        exp_alerts:
          - exp_labels: {severity: critical, camera: "0", site_id: C1}
            exp_annotations:
              summary: "Camera C1 has discarded or failed to write footage that the archive lacks."

  - name: A camera restarts between two full minutes, after it has reported a loss
    interval: 10s
    input_series:
      - {series: 'ridgeline_camera_lost_blocks{instance="a", camera="0", site_id="C1"}', values: 0x19 149 0x20}
    alert_rule_test:
      - {eval_time: 3m, alertname: RidgelineCameraFootageLost, exp_alerts: []}
      - eval_time: 5m
        alertname: RidgelineCameraFootageLost
        exp_alerts:
          - exp_labels: {severity: critical, camera: "0", site_id: C1}
            exp_annotations:
              summary: "Camera C1 has discarded or failed to write footage that the archive lacks."

  - name: Only the substream arrives
    interval: 1m
    input_series:
      - {series: 'ridgeline_camera_reduced_quality{camera="0", site_id="C1", cause="congestion"}', values: 1x20}
    alert_rule_test:
      - {eval_time: 14m, alertname: RidgelineCameraReducedQuality, exp_alerts: []}
      - eval_time: 15m
        alertname: RidgelineCameraReducedQuality
        exp_alerts:
          - exp_labels: {severity: warning, camera: "0", site_id: C1}
            exp_annotations:
              summary: "Only the substream of camera C1 arrives."

  - name: The majority outvotes a clock
    interval: 1m
    input_series:
      - {series: 'ridgeline_gateway_clock_error_seconds{instance="a"}', values: 1 1 -40x5}
    alert_rule_test:
      - {eval_time: 2m, alertname: RidgelineGatewayClockOutvoted, exp_alerts: []}
      - eval_time: 3m
        alertname: RidgelineGatewayClockOutvoted
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: "The clock of gateway a differs from the wired nodes' majority by 40 s."

  - name: An archive node's clock is wrong
    interval: 1m
    input_series:
      - {series: 'ridgeline_gateway_clock_disagreeing_nodes{instance="a"}', values: 0 0 1x5}
    alert_rule_test:
      - {eval_time: 2m, alertname: RidgelineClocksDisagree, exp_alerts: []}
      - eval_time: 3m
        alertname: RidgelineClocksDisagree
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "The clocks of 1 gateways or archive nodes disagree with the others."

  - name: A gateway refuses streams
    interval: 1m
    input_series:
      - {series: 'ridgeline_http_refused_streams_total{instance="a"}', values: 0 0 3x5}
      - {series: 'ridgeline_http_closed_streams_total{instance="a"}', values: 0x7}
    alert_rule_test:
      - {eval_time: 1m, alertname: RidgelineGatewayOverloaded, exp_alerts: []}
      - eval_time: 2m
        alertname: RidgelineGatewayOverloaded
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: "Gateway a refuses or closes live streams."

  - name: The audit log fails
    interval: 1m
    input_series:
      - {series: 'ridgeline_audit_failures_total{instance="a"}', values: 0 0 1x5}
    alert_rule_test:
      - {eval_time: 1m, alertname: RidgelineAuditLogFailing, exp_alerts: []}
      - eval_time: 2m
        alertname: RidgelineAuditLogFailing
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: "Gateway a cannot write its audit log."

  - name: The archive keeps falling behind
    interval: 1m
    input_series:
      - {series: 'ridgeline_gateway_archive_blocks_dropped_total{instance="a"}', values: 0+50x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: RidgelineArchiveLagging, exp_alerts: []}
      - eval_time: 12m
        alertname: RidgelineArchiveLagging
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: "Gateway a drops blocks that the archive does not take, so cameras must resend them."

  - name: A relay is discharged, hot, outdated and in a key rotation
    interval: 5m
    input_series:
      - {series: 'ridgeline_node_battery_ratio{node="relay:8", site_id="R9"}', values: 0.2 0.19x3}
      - {series: 'ridgeline_node_battery_left_seconds{node="relay:8", site_id="R9"}', values: 86400 72000x9}
      - {series: 'ridgeline_node_temperature_celsius{node="relay:8", site_id="R9"}', values: 80 81x3}
      - {series: 'ridgeline_node_info{node="relay:8", version="0.5.0", accepted_mesh_key_id="3fa1"}', values: 1x300}
      - {series: 'ridgeline_node_info{node="relay:9", version="0.5.1"}', values: 1x300}
    alert_rule_test:
      - {eval_time: 9m, alertname: RidgelineBatteryLow, exp_alerts: []}
      - eval_time: 11m
        alertname: RidgelineBatteryLow
        exp_alerts:
          - exp_labels: {severity: warning, node: "relay:8", site_id: R9}
            exp_annotations:
              summary: "The battery of R9 is at 19%."
      - {eval_time: 34m, alertname: RidgelineBatteryRunningOut, exp_alerts: []}
      - eval_time: 36m
        alertname: RidgelineBatteryRunningOut
        exp_alerts:
          - exp_labels: {severity: warning, node: "relay:8", site_id: R9}
            exp_annotations:
              summary: "The battery of R9 runs out in 20h 0m 0s."
      - {eval_time: 9m, alertname: RidgelineTemperatureHigh, exp_alerts: []}
      - eval_time: 11m
        alertname: RidgelineTemperatureHigh
        exp_alerts:
          - exp_labels: {severity: warning, node: "relay:8", site_id: R9}
            exp_annotations:
              summary: "R9 is at 81 C."
      - {eval_time: 23h, alertname: RidgelineVersionsDiffer, exp_alerts: []}
      - eval_time: 25h
        alertname: RidgelineVersionsDiffer
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "The nodes run 2 different versions."
      - {eval_time: 23h, alertname: RidgelineKeyRotationUnfinished, exp_alerts: []}
      - eval_time: 25h
        alertname: RidgelineKeyRotationUnfinished
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "Nodes that still accept two mesh keys: 1."

  - name: A detector stops, an alarm waits, and a webhook fails
    interval: 1m
    input_series:
      - {series: 'ridgeline_detector_up{instance="a", detector="north"}', values: 1 0x3}
      - {series: 'ridgeline_detector_up{instance="b", detector="north"}', values: 1 1 0x2}
      - {series: 'ridgeline_incident_unconfirmed_seconds{instance="a"}', values: 240+60x3}
      - {series: 'ridgeline_incident_unheld_seconds{instance="a"}', values: 540+60x3}
      - {series: 'ridgeline_webhook_pending_seconds{instance="a", host="cad.example"}', values: 60+60x3}
      - {series: 'ridgeline_refused_detections_total{instance="a"}', values: 0 0 5x2}
    alert_rule_test:
      - {eval_time: 1m, alertname: RidgelineDetectorStopped, exp_alerts: []}
      - {eval_time: 1m, alertname: RidgelineAlarmUnanswered, exp_alerts: []}
      - {eval_time: 1m, alertname: RidgelineIncidentNotHeld, exp_alerts: []}
      - {eval_time: 1m, alertname: RidgelineWebhookFailing, exp_alerts: []}
      - {eval_time: 1m, alertname: RidgelineDetectionsRefused, exp_alerts: []}
      - eval_time: 2m
        alertname: RidgelineDetectorStopped
        exp_alerts:
          - exp_labels: {severity: critical, detector: north}
            exp_annotations:
              summary: "The smoke detector north has stopped analyzing pictures."
      - eval_time: 2m
        alertname: RidgelineAlarmUnanswered
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "Nobody has confirmed or dismissed a smoke alarm for 6m 0s."
      - eval_time: 2m
        alertname: RidgelineIncidentNotHeld
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "The archive has not confirmed the hold of an incident's footage."
      - eval_time: 2m
        alertname: RidgelineWebhookFailing
        exp_alerts:
          - exp_labels: {severity: critical, host: cad.example}
            exp_annotations:
              summary: "The webhook at cad.example has not accepted an incident for 3m 0s."
      - eval_time: 2m
        alertname: RidgelineDetectionsRefused
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "Gateways refuse detections that exceed their limits."
