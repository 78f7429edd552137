# promtool test rules tests/deployment/alerts_test.yml
rule_files: [../../packaging/prometheus/alerts.yml]
evaluation_interval: 1m

tests:
  - name: A camera is dark only if no gateway has its video for a minute
    interval: 1m
    input_series:
      - {series: 'ridgeline_camera_info{instance="a", camera="0", name="Bald Knob"}', values: 1x10}
      - {series: 'ridgeline_camera_info{instance="b", camera="0", name="Bald Knob"}', values: 1x10}
      - {series: 'ridgeline_camera_info{instance="a", camera="1", name="Saddle"}', values: 1x10}
      - {series: 'ridgeline_camera_live{instance="a", camera="1"}', values: 1x10}
      - {series: 'ridgeline_camera_live{instance="a", camera="0"}', values: 0x10}
      - {series: 'ridgeline_camera_live{instance="b", camera="0"}', values: 1 1 1 0 1 0 0 1}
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
          - exp_labels: {severity: critical, camera: "0", name: Bald Knob}
            exp_annotations:
              summary: "No video arrives from camera 0 (Bald Knob)."
      - eval_time: 7m
        alertname: RidgelineCameraDark
        exp_alerts: []

  - name: A backlog counts only if it is large and lasts
    interval: 1m
    input_series:
      - {series: 'ridgeline_camera_unsaved_bytes{camera="0"}', values: 200000000x20}
      - {series: 'ridgeline_camera_unsaved_bytes{camera="1"}', values: 400000x20}
    alert_rule_test:
      - eval_time: 9m
        alertname: RidgelineCameraBacklog
        exp_alerts: []
      - eval_time: 10m
        alertname: RidgelineCameraBacklog
        exp_alerts:
          - exp_labels: {severity: warning, camera: "0"}
            exp_annotations:
              summary: "Camera 0 holds 200MB of video that the archive lacks."

  - name: Gateways fail one after the other
    interval: 1m
    input_series:
      - {series: 'up{job="ridgeline", instance="a"}', values: 1 1 0 0 0 0}
      - {series: 'up{job="ridgeline", instance="b"}', values: 1 1 1 1 0 0}
      - {series: 'up{job="other", instance="c"}', values: 1x5}
      - {series: 'ridgeline_peer_up{instance="b", node="gateway:0"}', values: 1 1 0 0}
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
          - exp_labels: {severity: warning, node: "gateway:0"}
            exp_annotations:
              summary: "A gateway cannot reach gateway:0."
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
      - {series: 'ridgeline_archive_up{instance="a", node="archive:0"}', values: 1 1 0x40}
      - {series: 'ridgeline_archive_up{instance="a", node="archive:1"}', values: 1x42}
      - {series: 'ridgeline_archive_writable{instance="a", node="archive:1"}', values: 1 1 1 1 0x38}
      - {series: 'ridgeline_archive_reconciled{instance="a", node="archive:1"}', values: 1 1 0x40}
    alert_rule_test:
      - eval_time: 1m
        alertname: RidgelineWiredNodeUnreachable
        exp_alerts: []
      - eval_time: 3m
        alertname: RidgelineWiredNodeUnreachable
        exp_alerts:
          - exp_labels: {severity: warning, node: "archive:0"}
            exp_annotations:
              summary: "A gateway cannot reach archive:0."
      - eval_time: 3m
        alertname: RidgelineArchiveQuorumLost
        exp_alerts: []
      - eval_time: 3m
        alertname: RidgelineArchiveNotWritable
        exp_alerts: []
      - eval_time: 5m
        alertname: RidgelineArchiveNotWritable
        exp_alerts:
          - exp_labels: {severity: warning, node: "archive:1"}
            exp_annotations:
              summary: "archive:1 cannot write to its disk."
      - eval_time: 5m
        alertname: RidgelineArchiveQuorumLost
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations:
              summary: "Gateway a cannot write to 2 archive nodes, so video is not saved."
      - eval_time: 31m
        alertname: RidgelineArchiveNotReconciled
        exp_alerts: []
      - eval_time: 32m
        alertname: RidgelineArchiveNotReconciled
        exp_alerts:
          - exp_labels: {severity: warning, node: "archive:1"}
            exp_annotations:
              summary: "archive:1 has not caught up with its peers, so some footage may lack its third copy."

  - name: Retention shrinks on one node, while another is steady and a new one still grows
    interval: 1m
    input_series:
      - {series: 'ridgeline_archive_oldest_footage_age_seconds{node="archive:0"}', values: 2592000x9 1728000x80}
      - {series: 'ridgeline_archive_oldest_footage_age_seconds{node="archive:1"}', values: 2592000x9 2588400x80}
      - {series: 'ridgeline_archive_oldest_footage_age_seconds{node="archive:2"}', values: 0+60x90}
      - {series: 'ridgeline_archive_retention_shortened{node="archive:0"}', values: 0x9 1x80}
      - {series: 'ridgeline_archive_retention_shortened{node="archive:1"}', values: 0x90}
    alert_rule_test:
      - eval_time: 14m
        alertname: RidgelineRetentionShortened
        exp_alerts: []
      - eval_time: 15m
        alertname: RidgelineRetentionShortened
        exp_alerts:
          - exp_labels: {severity: warning, node: "archive:0"}
            exp_annotations:
              summary: "archive:0 lacks space, and deletes footage before its retention period ends."
      - eval_time: 69m
        alertname: RidgelineRetentionShrinking
        exp_alerts: []
      - eval_time: 70m
        alertname: RidgelineRetentionShrinking
        exp_alerts:
          - exp_labels: {severity: warning, node: "archive:0"}
            exp_annotations:
              summary: "archive:0 reaches back only 20d 0h 0m 0s; that is over 10% less than before."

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
