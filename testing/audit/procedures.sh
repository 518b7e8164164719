# The procedures of the installation guide, the migration guide and the runbook, and the checks.
servers=$(list_ids 'jn|ns')
data_nodes=$(list_ids dn)
manifest=$log_directory/manifest.json

# The servers get the package $1, by default PACKAGE.
install_cluster() {
  local id
  local -A id_by_host
  for id in "${!hosts[@]}"; do id_by_host[${hosts[$id]}]=$id; done
  run_on "${id_by_host[*]}" install_package "$PACKAGE" "$@"
  run_on "$servers $data_nodes" create_disk
  (($# > 0)) || run_on "$(list_ids ns)" write_exclude_file
  [[ $security == simple ]] || run_on kdc start_service
}

format_servers() {
  local id
  for id in $1; do run_on "$id" run_qjfs format --id "$id"; done
}

start_cluster() {
  run_on "$servers $data_nodes" start_service
  wait_until_ready
  wait_for_report "^Live datanodes \($(wc -w <<<"$data_nodes")\)"
  [[ -z ${EC_POLICY:-} ]] || run_on client1 enable_policy "$EC_POLICY"
  sleep "$settle_seconds"
}

# Waits until the output of dfsadmin -report matches the regular expression $1.
wait_for_report() {
  local deadline=$((SECONDS + 300))
  until grep -Eq "$1" <<<"$(run_tool dfsadmin -report)"; do
    ((SECONDS < deadline)) || exit_with_error "No match in dfsadmin -report within 300 s: $1"
    sleep 1
  done
}

# Starts Apache HDFS, and a run of client1 that is named hdfs.
start_hdfs() {
  run_on "$data_nodes" select_configuration hdfs
  run_on namenode run_hdfs server.namenode.NameNode -format &>/dev/null
  run_on "namenode $data_nodes" start_service
  sleep 30
  # Reads from HDFS return truncated bytes until the block is recovered.
  run_on client1 start_client hdfs hdfs --no-repeats --no-truncation --call-delay-micros 20000 \
    --writers 6 --manifest "$manifest"
}

# Writes files to Apache HDFS, and imports them. The next start_clients continues those files.
import_from_hdfs() {
  local id
  start_hdfs
  sleep 40
  run_check run_on client1 stop_client hdfs
  run_on namenode run_hdfs tools.DFSAdmin -safemode enter
  run_on namenode run_hdfs tools.DFSAdmin -saveNamespace
  run_on "namenode $data_nodes" signal_jvm TERM
  run_on "$data_nodes" select_configuration data-node
  for id in $(list_ids ns); do
    [[ $id == ns1 ]] || copy_files ns1 "$id" /var/lib/qjfs name
    run_on "$id" run_qjfs import-hdfs --id "$id" /var/lib/qjfs/name
  done
  format_servers "$(list_ids jn)"
}

# Copies $4 in the directory $3 from the machine of $1 to that of $2.
copy_files() {
  [[ ${hosts[$1]} == "${hosts[$2]}" ]] || run_on "$1" tar -c -C "$3" "$4" | run_on "$2" tar -x -C "$3"
}

# Starts a run named $1. The other arguments are options of fault-test.
start_clients() {
  run_name=$1
  : >"$fault_log"
  local options=(--call-delay-micros "${call_delay_micros:-10000}" "${@:2}") files=${client_files:-client}
  [[ -z ${EC_POLICY:-} ]] || options+=(--snapshots --ec-policy "$EC_POLICY")
  run_on client1 start_client "$1" "$files" --groups 4 --writers 6 --manifest "$manifest" "${options[@]}"
  run_on client2 start_client "$1" "$files" --groups 1 "${options[@]}"
  sleep 20
  log_event "no fault"
  sleep "$settle_seconds"
}

stop_clients() {
  local id
  log_event "final reads"
  for id in $(list_ids client); do
    echo "Result of $id:"
    run_check check_client "$id"
  done
}

check_client() {
  local result=0 output
  output=$(run_on "$1" stop_client "$run_name") || result=1
  output+=$'\n'$(run_on "$1" report_faults "$run_name" <"$fault_log") || result=1
  echo "$output"
  ((result == 0)) ||
    [[ -v allows_failed_calls && $output == *"Linearizable calls"*"Longest call in"* && $output != *VIOLATION* ]]
}

check_cluster() {
  run_check run_tool admin verify
  run_check run_on "$servers $data_nodes" check_service
  run_check check_epochs
  wait_for_report 'Under replicated blocks: 0$'
  run_check check_blocks
  for _ in $(list_ids ns); do
    find_roles
    run_check check_locations
    run_tool admin failover --to "$( (list_ids ns | sed "0,/$active/d" && echo ns1) | head -n 1)" >/dev/null
    wait_until_ready
  done
}

# Fails if the active keeps naming a DataNode whose disk lacks the replica.
check_locations() {
  local locations absent deadline=$((SECONDS + 30))
  while true; do
    locations=$({ run_tool fsck / -files -blocks -locations 2>/dev/null || true; } | "$bundle/list-locations" | sort)
    absent=$(comm -23 <(echo "$locations") <(for id in $data_nodes; do run_on "$id" list_replicas; done | sort))
    [[ -n $absent ]] && ((SECONDS < deadline)) || break
  done
  echo "Locations of $active: $(wc -l <<<"$locations"), without a replica: ${absent:-none}"
  [[ -n $locations && -z $absent ]]
}

# Runs the command after $1, and fails unless a namespace server then has more log lines that match $1.
expect_log_line() {
  local previous_count
  previous_count=$(sum_on_namespace_servers count_log_lines "$1")
  "${@:2}"
  wait_until_ready
  run_check test "$(sum_on_namespace_servers count_log_lines "$1")" -gt "$previous_count"
}

sum_on_namespace_servers() {
  run_on "$(list_ids ns)" "$@" | awk '{sum += $1} END {print sum}'
}

# Kills the active $1 seconds after the start of the qjfs command in the other arguments, and
# repeats that command if it fails.
interrupt_command() {
  local pid
  run_tool "${@:2}" &
  pid=$!
  sleep "$1"
  fault_seconds=1 kill_jvm "$active"
  wait "$pid" || run_tool "${@:2}"
}

check_blocks() {
  grep -q 'Missing blocks: 0$' <<<"$(run_tool dfsadmin -report)"
}

# Fails if two servers were active in one epoch, or if the logs name no epoch.
check_epochs() {
  local id epochs
  epochs=$(for id in $(list_ids ns); do
    run_on "$id" sed -En 's/.*Took over: epoch=([0-9]+).*/\1/p' "$log_directory/$id.log" | sort -u
  done)
  echo "Epochs with an active: $(wc -w <<<"$epochs")"
  [[ -n $epochs && -z $(sort <<<"$epochs" | uniq --repeated) ]]
}

# Runs the function of the script machine in the arguments while each server is stopped.
restart_servers() {
  local id
  for id in $(list_ids jn) "$standby" "$active"; do
    run_on "$id" signal_jvm TERM
    run_on "$id" "${@:-true}"
    run_on "$id" start_service
    wait_until_ready
  done
}

upgrade_servers() {
  restart_servers replace_package "$PACKAGE"
}

renew_certificates() {
  local id
  run_tool certificates generate --renew
  for id in $servers; do copy_files client1 "$id" /etc/qjfs tls; done
  restart_servers
}

set_excluded_nodes() {
  run_on "$(list_ids ns)" write_exclude_file "$1"
  run_tool dfsadmin -refreshNodes
}

# Afterwards, a new DataNode starts on the same machine.
retire_data_node() {
  set_excluded_nodes "${hosts[$1]}"
  wait_for_report 'Status : Decommissioned'
  run_on "$1" signal_jvm TERM
  run_on "$1" wipe_disk
  sleep 35
  set_excluded_nodes ""
  run_on "$1" start_service
  sleep "$fault_seconds"
}

maintain_data_node() {
  local format='[{"hostName": "%s", "adminState": "IN_MAINTENANCE", "maintenanceExpireTimeInMS": %d}]'
  set_excluded_nodes "$(printf "$format" "${hosts[$1]}" "$(date --date='1 hour' +%s%3N)")"
  wait_for_report 'Status : In maintenance'
  kill_jvm "$1"
  sleep "$fault_seconds"
  set_excluded_nodes ""
}

# The journal servers $1 lose their disks. The namespace servers keep every acknowledged change.
force_claim() {
  cycle_power "$1" wipe_disk
  sleep "$fault_seconds"
  run_tool admin force-claim --id "$active" --accept-data-loss ||
    run_tool admin force-claim --id "$standby" --accept-data-loss
}

# No client may run, so that the manifest describes the backup.
create_backup() {
  run_tool backup --output /var/lib/qjfs/backup
}

restore_backup() {
  local id file
  file=$(run_on client1 find /var/lib/qjfs/backup -name 'checkpoint-*' | sort -V | tail -n 1)
  run_on "$servers $data_nodes" signal_jvm KILL
  run_on "$servers" wipe_disk
  run_on "$servers" clear_tmpfs
  for id in $servers; do
    copy_files client1 "$id" /var/lib/qjfs backup
    run_on "$id" run_qjfs restore --id "$id" "$file"
  done
  start_cluster
}
