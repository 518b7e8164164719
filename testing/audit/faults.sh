# Faults for run_step. $1 lists the IDs of the targets. Each fault is removed before it returns.
fault_seconds=8
settle_seconds=6

# Waits while the targets $1 are unreachable, and logs that time if they include a journal majority.
wait_during_outage() {
  local journal_count
  journal_count=$(printf '%s\n' $1 | grep -c ^jn || true)
  if ((2 * journal_count > $(list_ids jn | wc -l))); then
    log_event no-quorum
    sleep "$fault_seconds"
    log_event quorum
  else
    sleep "$fault_seconds"
  fi
}

kill_jvm() {
  run_on "$1" signal_jvm KILL
  wait_during_outage "$1"
  run_on "$1" start_service
}

freeze_jvm() {
  run_on "$1" signal_jvm STOP
  wait_during_outage "$1"
  run_on "$1" signal_jvm CONT
}

freeze_container() {
  run_on "$1" signal_all STOP
  wait_during_outage "$1"
  run_on "$1" signal_all CONT
}

# The machines fall silent and lose their unsynced writes. $2 is wipe_disk or restore_disk.
cycle_power() {
  run_on "$1" block_traffic both "${!hosts[@]}"
  run_on "$1" cut_power
  run_on "$1" "${2:-true}"
  wait_during_outage "$1"
  run_on "$1" unblock_traffic
  run_on "$1" start_service
}

# Saves the disk for a later "cycle_power ID restore_disk".
copy_disk() {
  run_on "$1" signal_jvm KILL
  run_on "$1" save_disk
  run_on "$1" start_service
}

isolate_machine() {
  run_on "$1" block_traffic both "${!hosts[@]}"
  wait_during_outage "$1"
  run_on "$1" unblock_traffic
}

# $2 is in, out or both, and $3 lists the peers.
partition_machine() {
  run_on "$1" block_traffic "$2" $3
  sleep "$fault_seconds"
  run_on "$1" unblock_traffic
}

# Only client2 reaches the active, so the standby must forward the calls of client1.
force_forwarding() {
  partition_machine "$active" both client1
  run_check run_on "$standby" grep -q 'Forwarding the calls' "$log_directory/$standby.log"
}

# Runs the fault in the arguments while the standby forwards calls.
interrupt_forwarding() {
  run_on client1 block_traffic both "$active"
  sleep "$fault_seconds"
  log_event "$* while forwarding"
  (sleep 3 && run_on client1 unblock_traffic) &
  "$@"
  wait
}

fill_disks() {
  run_on "$1" fill_disk
  sleep "$fault_seconds"
  run_on "$1" free_disk
}

# Every server and DataNode follows the schedule with the seed $1 for $2 slots.
follow_schedule() {
  local id files=()
  run_on "$servers $data_nodes" run_schedule "$(($(date +%s) + 2))" "$1" "$2"
  for id in $servers $data_nodes; do
    run_on "$id" cat "$log_directory/$id.faults" >"$fault_log.$id"
    files+=("$fault_log.$id")
  done
  "$bundle/schedule" merge "$(list_ids jn | wc -l)" "${files[@]}" >>"$fault_log"
}

throttle_cpu() {
  run_on "$1" throttle_service "$fault_seconds"
}

throttle_network() {
  run_on "$1" limit_bandwidth 1mbit "$fault_seconds"
}

# Adds 1,024 clients without a delay between their calls. Their history is checked too.
overload_cluster() {
  local name=overload-$SRANDOM
  run_on overload start_client "$name" client --groups 256
  sleep $((3 * fault_seconds))
  run_check run_on overload stop_client "$name"
}

# Restarts $1 with an empty disk, and runs the fault in the other arguments $2 seconds later.
interrupt_return() {
  cycle_power "$1" wipe_disk
  sleep "$2"
  log_event "${*:3} during the return of $1"
  "${@:3}"
}
