// Runs Go HDFS clients for some seconds, and prints the failed and the slowest calls of each kind.
// Usage: go_clients ADDRESS,ADDRESS SECONDS CLIENTS_PER_KIND
package main

import (
	"fmt"
	"math/rand"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/colinmarc/hdfs/v2"
)

var clientCount, _ = strconv.Atoi(os.Args[3])

func runClients(method string, pause, duration time.Duration) {
	var lock sync.Mutex
	var group sync.WaitGroup
	var slowest time.Duration
	var lastError error
	failedCount := 0
	for range clientCount {
		options := hdfs.ClientOptions{Addresses: strings.Split(os.Args[1], ","), User: "root"}
		client, err := hdfs.NewClient(options)
		if err != nil {
			panic(err)
		}
		group.Go(func() {
			for end := time.Now().Add(duration); time.Now().Before(end); {
				start := time.Now()
				if method == "stat" {
					_, err = client.Stat("/")
				} else {
					err = client.Chmod("/", 0755)
				}
				lock.Lock()
				slowest = max(slowest, time.Since(start))
				if err != nil {
					failedCount++
					lastError = err
				}
				lock.Unlock()
				time.Sleep(time.Duration(2 * rand.Float64() * float64(pause)))
			}
		})
	}
	group.Wait()
	fmt.Println(method, pause, "failed:", failedCount, "slowest:", slowest.Milliseconds(), lastError)
}

func main() {
	duration, _ := time.ParseDuration(os.Args[2] + "s")
	var group sync.WaitGroup
	for _, method := range []string{"stat", "chmod"} {
		for _, pause := range []time.Duration{0, 50 * time.Millisecond} {
			group.Go(func() { runClients(method, pause, duration) })
		}
	}
	group.Wait()
}
