# Input of `promtool test rules`. Set 0 has lost one server; set 1 has lost one, and a second one is stalled.
# Set 2 is unavailable. Set 3 is full, with only its reserve left, and clients cannot reach one of its servers.
# Set 4 has a slow server, and set 5 a flapping one.
# Of two servers outside the sets, one is down and one is retired.
rule_files: [../../packaging/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'mendfs_set_health{set="0"}', values: 1x20}
      - {series: 'mendfs_set_health{set="2"}', values: 2x20}
      - {series: 'mendfs_set_health{set="3"}', values: 3x20}
      - {series: 'mendfs_failing_clients{set="0",server="0"}', values: 5x20}
      - {series: 'mendfs_failing_clients{set="3",server="9"}', values: 5x20}
      - {series: 'mendfs_server_voting{set="3",server="9"}', values: 1x20}
      - {series: 'mendfs_capacity_bytes{set="3",server="9"}', values: 800x20}
      - {series: 'mendfs_free_bytes{set="3",server="9"}', values: 536x20}
      - {series: 'mendfs_available_bytes{set="3",server="9"}', values: 0x20}
      - {series: 'mendfs_set_single_copy_bytes{set="0"}', values: 4096x20}
      - {series: 'mendfs_set_single_copy_bytes{set="1"}', values: 4096x20}
      - {series: 'mendfs_server_voting{set="0",server="0"}', values: 0x20}
      - {series: 'mendfs_server_behind{set="0",server="0"}', values: 0x20}
      - {series: 'mendfs_server_voting{set="1",server="3"}', values: 0x20}
      - {series: 'mendfs_server_behind{set="1",server="3"}', values: 0x20}
      - {series: 'mendfs_server_voting{set="1",server="4"}', values: 1x20}
      - {series: 'mendfs_server_behind{set="1",server="4"}', values: 1x20}
      - {series: 'mendfs_healed_records_total{set="1",server="4"}', values: 7x20}
      - {series: 'mendfs_healed_bytes_total{set="1",server="4"}', values: 7x20}
      - {series: 'mendfs_server_slow{set="4",server="12"}', values: 1x20}
      - {series: 'mendfs_server_flapping{set="5",server="15"}', values: 1x20}
      - {series: 'mendfs_spares', values: 2x20}
      - {series: 'mendfs_free_spares', values: 0x20}
      - {series: 'mendfs_spare_usable{server="2"}', values: 0x20}
      - {series: 'mendfs_spare_usable{server="13"}', values: 1x20}
      - {series: 'mendfs_replacement_limited', values: 1x20}
    promql_expr_test:
      - expr: count by(alertname, set) (ALERTS{alertstate="firing"})
        eval_time: 18m
        exp_samples:
          - {labels: '{alertname="MendfsNoSpareLeft"}', value: 1}
          - {labels: '{alertname="MendfsSpareUnusable"}', value: 1}
          - {labels: '{alertname="MendfsReplacementLimited"}', value: 1}
          - {labels: '{alertname="MendfsSetUnavailable",set="2"}', value: 1}
          - {labels: '{alertname="MendfsSetFull",set="3"}', value: 1}
          - {labels: '{alertname="MendfsDiskAlmostFull",set="3"}', value: 1}
          - {labels: '{alertname="MendfsClientsCannotReachServer",set="3"}', value: 1}
          - {labels: '{alertname="MendfsServerSlow",set="4"}', value: 1}
          - {labels: '{alertname="MendfsServerFlapping",set="5"}', value: 1}
          - {labels: '{alertname="MendfsSingleCopy",set="1"}', value: 1}
          - {labels: '{alertname="MendfsRepairStalled",set="1"}', value: 1}
          - {labels: '{alertname="MendfsServerNotVoting",set="0"}', value: 1}
          - {labels: '{alertname="MendfsServerNotVoting",set="1"}', value: 1}
