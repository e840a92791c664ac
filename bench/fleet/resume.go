// Going on with a run's load on a cluster that was restored from a backup taken during that run.
//
// The events that the backup lacks are sent again, and all outputs are judged from offset 0. Events follow from their
// numbers, so the first cluster is not needed. Budgets do not, so none is sent, and cutoffs are not judged.

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"log"
	"os"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// Every event that was due this long before the cut is taken to be in the backup. If one is not, the judge misses it.
const longestAcknowledgement = 8 * time.Second

// A resumption knows which events a backup has.
type resumption struct {
	// When the cut was made, and the time from which events may be missing, both counted from the start of the load.
	cut, from time.Duration
	// The number of each stream's first event from then on, and whether it and each later one is in the backup.
	first [streamCount]int64
	has   [streamCount][]bool
}

// backupReport is what `tagline backup --json` prints.
type backupReport struct {
	Time    time.Time
	Offsets []struct {
		Stream    string
		Partition int32
		Offset    int64
	}
}

// resume reads the end of each input partition, up to its offset at the cut. It then turns the clock back to the cut.
func resume(o *options, r *recipe) *resumption {
	var backup backupReport
	text, err := os.ReadFile(o.resumeFile)
	if err == nil {
		err = json.Unmarshal(text, &backup)
	}
	if err != nil {
		log.Fatal(err)
	}
	cut := backup.Time.Sub(r.start)
	u := &resumption{cut: cut, from: max(0, cut-longestAcknowledgement)}
	for s := range streamCount {
		ends := map[int32]int64{}
		for _, partition := range backup.Offsets {
			if partition.Stream == topics[s] {
				ends[partition.Partition] = partition.Offset
			}
		}
		u.first[s] = r.dueBefore(s, u.from)
		u.has[s] = make([]bool, r.count[s]-u.first[s])
		u.readEnds(o, r, s, ends)
	}
	r.start = time.Now().Add(-cut)
	return u
}

func (u *resumption) readEnds(o *options, r *recipe, s stream, ends map[int32]int64) {
	starts := map[int32]kgo.Offset{}
	for partition, offset := range offsetsAt(o, topics[s], len(ends), r.startMs+u.from.Milliseconds()) {
		if 0 <= offset && offset < ends[partition] {
			starts[partition] = kgo.NewOffset().At(offset)
		}
	}
	client := connect(o, kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{topics[s]: starts}))
	defer client.Close()
	for len(starts) > 0 {
		client.PollFetches(context.Background()).EachPartition(func(fetched kgo.FetchTopicPartition) {
			if fetched.Err != nil || fetched.HighWatermark != ends[fetched.Partition] {
				log.Fatalf("partition %d of %s should end at %d, and ends at %d (%v)",
					fetched.Partition, topics[s], ends[fetched.Partition], fetched.HighWatermark, fetched.Err)
			}
			for _, record := range fetched.Records {
				// An event's first field is its id. A heartbeat has none.
				_, rest, _ := bytes.Cut(record.Value, []byte(`":"`))
				if id, isEvent := parseID(rest[:min(len(rest), idLength)]); isEvent {
					if n, _ := r.number(s, id); n >= u.first[s] {
						u.has[s][n-u.first[s]] = true
					}
				}
				if record.Offset+1 == fetched.HighWatermark {
					delete(starts, fetched.Partition)
				}
			}
		})
	}
}

// offsetsAt gives each partition's first offset whose timestamp is this or later, or -1.
func offsetsAt(o *options, topic string, partitions int, ms int64) map[int32]int64 {
	client := connect(o)
	defer client.Close()
	request, asked := kmsg.NewPtrListOffsetsRequest(), kmsg.ListOffsetsRequestTopic{Topic: topic}
	for index := range int32(partitions) {
		partition := kmsg.NewListOffsetsRequestTopicPartition()
		partition.Partition, partition.Timestamp = index, ms
		asked.Partitions = append(asked.Partitions, partition)
	}
	request.Topics = append(request.Topics, asked)
	response, err := request.RequestWith(context.Background(), client)
	if err != nil {
		log.Fatal(err)
	}
	offsets := map[int32]int64{}
	for _, answered := range response.Topics {
		for _, partition := range answered.Partitions {
			if partition.ErrorCode != 0 {
				log.Fatalf("searching partition %d of %s gave error %d", partition.Partition, topic, partition.ErrorCode)
			}
			offsets[partition.Partition] = partition.Offset
		}
	}
	return offsets
}

// isInBackup is false for every event of a run that is not resumed.
func (u *resumption) isInBackup(s stream, n int64) bool {
	return u != nil && (n < u.first[s] || u.has[s][n-u.first[s]])
}

type resumedReport struct {
	CutS      float64  `json:"cut_s"`
	SentAgain int64    `json:"sent_again"`
	Clicks    int64    `json:"clicks"`
	Charges   int64    `json:"charges"`
	Right     bool     `json:"right"`
	Wrong     int64    `json:"wrong"`
	Problems  []string `json:"problems"`
}

// reportResumed excuses no click as late.
func (t *trial) reportResumed(samples []progress) resumedReport {
	j := t.judge
	j.finish(nil)
	return resumedReport{t.recipe.resumed.cut.Seconds(), samples[len(samples)-1].events(), j.answered,
		merged(j.chargeWaits).count, j.wrong == 0, j.wrong, j.problems}
}
