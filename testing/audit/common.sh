# The inventory of the bundle that contains this file.
bundle=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
source "$bundle/inventory.sh"
hosts[namenode]=${hosts[ns1]} hosts[overload]=${hosts[client2]}
realm=AUDIT.TEST
log_directory=/var/log/qjfs-audit
export KRB5_CONFIG=$bundle/etc/krb5.conf KRB5_KDC_PROFILE=$bundle/etc/krb5.conf

# Prints the IDs that start with the regular expression $1.
list_ids() {
  printf '%s\n' "${!hosts[@]}" | sed -En "/^($1)/p" | sort
}

exit_with_error() {
  echo "ERROR: $1" >&2
  exit 1
}
