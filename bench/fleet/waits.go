// A file with the wait of every charge, so that a run can be looked into afterwards, or while it goes on.

package main

import (
	"bufio"
	"encoding/binary"
	"io"
	"log"
	"os"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

const chargeWaitBytes = 12

type chargeWait struct {
	// When the click was due, from the start of the load.
	due, wait                       time.Duration
	clickPartition, chargePartition int
}

type waitsFile struct {
	writer          *bufio.Writer
	partitioner     kgo.TopicPartitioner
	clickPartitions int
	click           kgo.Record
}

func createWaitsFile(path string, clickPartitions int) *waitsFile {
	file, err := os.Create(path)
	if err != nil {
		log.Fatal(err)
	}
	return &waitsFile{writer: bufio.NewWriterSize(file, chargeWaitBytes<<12), clickPartitions: clickPartitions,
		partitioner: kgo.StickyKeyPartitioner(nil).ForTopic("clicks")}
}

func (w *waitsFile) note(charge *kgo.Record, due, now time.Duration) {
	w.click.Key = parseRow(charge.Value).impressionID
	w.write(chargeWait{due, now - due, w.partitioner.Partition(&w.click, w.clickPartitions), int(charge.Partition)})
}

// write leaves errors for flush to find.
func (w *waitsFile) write(charge chargeWait) {
	bytes := binary.LittleEndian.AppendUint32(w.writer.AvailableBuffer(), uint32(charge.due.Milliseconds()))
	bytes = binary.LittleEndian.AppendUint32(bytes, uint32(max(charge.wait.Microseconds(), 0)))
	bytes = binary.LittleEndian.AppendUint16(bytes, uint16(charge.clickPartition))
	w.writer.Write(binary.LittleEndian.AppendUint16(bytes, uint16(charge.chargePartition)))
}

func (w *waitsFile) flush() {
	if err := w.writer.Flush(); err != nil {
		log.Printf("some waits were not saved: %v", err)
	}
}

func readWaits(file io.Reader, visit func(chargeWait)) {
	reader, bytes := bufio.NewReaderSize(file, 1<<20), make([]byte, chargeWaitBytes)
	for {
		if _, err := io.ReadFull(reader, bytes); err != nil {
			return
		}
		visit(chargeWait{
			time.Duration(binary.LittleEndian.Uint32(bytes)) * time.Millisecond,
			time.Duration(binary.LittleEndian.Uint32(bytes[4:])) * time.Microsecond,
			int(binary.LittleEndian.Uint16(bytes[8:])), int(binary.LittleEndian.Uint16(bytes[10:]))})
	}
}
