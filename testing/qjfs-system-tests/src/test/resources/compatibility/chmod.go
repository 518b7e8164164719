// Usage: chmod ADDRESSES [KRB5_CONF KEYTAB]
//
// Makes one setPermission call as alice. ADDRESSES is a comma-separated list of servers.
package main

import (
	"log"
	"os"
	"strings"

	"github.com/colinmarc/hdfs"
	kerberos "github.com/jcmturner/gokrb5/v8/client"
	"github.com/jcmturner/gokrb5/v8/config"
	"github.com/jcmturner/gokrb5/v8/keytab"
)

func main() {
	log.SetFlags(0)
	options := hdfs.ClientOptions{Addresses: strings.Split(os.Args[1], ","), User: "alice"}
	if len(os.Args) > 2 {
		options.KerberosClient = createKerberosClient(os.Args[2], os.Args[3])
		options.KerberosServicePrincipleName = "qjfs/127.0.0.1"
	}
	client, err := hdfs.NewClient(options)
	exitOnError("connect", err)
	exitOnError("setPermission", client.Chmod("/file", 0644))
}

func createKerberosClient(configPath, keytabPath string) *kerberos.Client {
	configuration, err := config.Load(configPath)
	exitOnError("load KRB5_CONF", err)
	keys, err := keytab.Load(keytabPath)
	exitOnError("load KEYTAB", err)
	return kerberos.NewWithKeytab("alice", "EXAMPLE.COM", keys, configuration, kerberos.DisablePAFXFAST(true))
}

func exitOnError(operation string, err error) {
	if err != nil {
		log.Fatalf("%s failed: %v", operation, err)
	}
}
