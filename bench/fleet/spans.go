// The latency of parts of a run that are only known once it is over, such as the time that an upgrade took.

package main

import (
	"fmt"
	"log"
	"os"
	"strings"
)

type span struct {
	From int `json:"from"`
	To   int `json:"to"`
	waits
	WorstSecondP99Ms float64 `json:"worst_second_p99_ms"`
}

// reportSpans reads a file with a line "FROM TO" for each span, and reports on the clicks that were due in each.
func (t *trial) reportSpans(path string) (spans []span) {
	text, err := os.ReadFile(path)
	if err != nil {
		log.Fatal(err)
	}
	for line := range strings.Lines(string(text)) {
		var s span
		if _, err := fmt.Sscanf(line, "%d %d", &s.From, &s.To); err != nil || s.From < 0 || s.To < s.From || s.To > t.options.seconds {
			log.Fatalf("%s: %q is not a span within --seconds", path, line)
		}
		s.waits = summarize(merged(t.judge.chargeWaits[s.From:s.To]))
		for at := s.From; at < s.To; at++ {
			s.WorstSecondP99Ms = max(s.WorstSecondP99Ms, t.judge.chargeWaits[at].quantileMs(0.99))
		}
		spans = append(spans, s)
	}
	return spans
}
