// Writes the content of a local file three times with the Go library: to a new file, in an append,
// and in an append that is flushed but never closed. The arguments are the local and remote paths.
package main

import (
	"log"
	"os"
	"time"

	"github.com/colinmarc/hdfs"
)

func main() {
	content, err := os.ReadFile(os.Args[1])
	exitOnError(err)
	client, err := hdfs.New("")
	exitOnError(err)
	writer, err := client.CreateFile(os.Args[2], 1, 1<<20, 0644)
	exitOnError(err)
	for index := 0; index < 3; index++ {
		if index > 0 {
			closeFile(writer)
			writer, err = client.Append(os.Args[2])
			exitOnError(err)
		}
		_, err = writer.Write(content)
		exitOnError(err)
	}
	exitOnError(writer.Flush())
	// Flush does not wait for an acknowledgement, so the connection stays open until end of input.
	os.Stdout.WriteString("flushed\n")
	os.Stdin.Read(make([]byte, 1))
}

// The library's documentation requires a repeated Close after ErrReplicating.
func closeFile(writer *hdfs.FileWriter) {
	err := writer.Close()
	for hdfs.IsErrReplicating(err) {
		time.Sleep(100 * time.Millisecond)
		err = writer.Close()
	}
	exitOnError(err)
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
