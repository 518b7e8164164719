# A qjfs cluster on five machines. Use the same file on all of them, as /etc/qjfs/qjfs.yaml.
# Relative paths start at this file's directory. docs/manual/configuration.md lists every key.

# Stored in data directories and certificates. Make it unique; it cannot change later.
cluster-id: genomics

# Clients use hdfs://NAMESERVICE/.
nameservice: qjfs

# Two or more. Default ports: client-port 8020, storage-port 8021, admin-port 8022 and
# http-port 9870 (status page).
namespace-servers:
  - id: ns1
    host: ns1.example.com
    data-directory: /var/lib/qjfs/namespace
  - id: ns2
    host: ns2.example.com
    data-directory: /var/lib/qjfs/namespace

# Three tolerate one failure, five tolerate two. 'qjfs admin journal' changes the members later.
# Default ports: journal-port 8485, admin-port 8486 and http-port 8480.
journal-servers:
  - id: jn1
    host: jn1.example.com
    data-directory: /var/lib/qjfs/journal
  - id: jn2
    host: jn2.example.com
    data-directory: /var/lib/qjfs/journal
  - id: jn3
    host: jn3.example.com
    data-directory: /var/lib/qjfs/journal

# Namespace servers refuse to listen beyond loopback until you choose (a) or (b).
security:
  # (a) Kerberos.
  # authentication: kerberos
  # kerberos:
  #   principal: qjfs/_HOST@EXAMPLE.COM
  #   keytab: qjfs.keytab
  #   data-node-principal: dn/_HOST@EXAMPLE.COM
  #   data-node-keytab: /etc/security/keytabs/dn.service.keytab

  # (b) Simple authentication: a client in these networks can claim any user name.
  # trusted-networks: [10.1.0.0/16]

  # Only hosts in these networks may register as storage nodes.
  # storage-networks: [10.2.0.0/16]

# Servers always use mutual TLS. "qjfs certificates generate" fills this directory.
tls:
  directory: tls

# Changes and denied calls, as JSON lines. They are kept this long while half of the disk is free.
audit:
  retention: 30d
