// `fleet drill FOLDER` reports on each span of a run with faults, from the files that bench/drill leaves in that folder.

package main

import (
	"encoding/json"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"time"
)

const (
	// The customer's limit for p99.
	slowWait = 150 * time.Millisecond
	// A second in which a charge waited longer than this is traced, as is one whose p99 is slow.
	tracedWait = 300 * time.Millisecond
	// A span's seconds are listed up to this many, and so are its traces.
	mostSecondsListed = 40
	mostTraces        = 12
)

// A drillSpan is the seconds in which one fault lasts, or none does. Charges belong to the second in which their click was due.
type drillSpan struct {
	Name     string
	From, To int
	Machines []int

	// Where things were just before the span.
	before *placement
	// The charges whose two tasks ran on other machines, and those whose two partitions were led by others.
	tasksElsewhere, ledElsewhere histogram
}

// A placement says, for each partition, which machine led it and which ran its task.
type placement struct {
	Second          int
	Clicks, Charges []struct{ Leader, Task int }
}

type drill struct {
	spans      []*drillSpan
	placements []*placement
	seconds    []drillSecond
}

type drillSecond struct {
	waits     histogram
	placement *placement
	// How many charges were slow, and how many of those passed each place.
	slow    int
	slowVia map[place]int
}

type place struct {
	role    string
	machine int
}

func reportDrill(folder string) {
	open := func(name string) io.Reader {
		file, err := os.Open(filepath.Join(folder, name))
		if err != nil {
			log.Fatal(err)
		}
		return file
	}
	d := newDrill(decodeAll[drillSpan](open("spans.jsonl")), decodeAll[placement](open("placements.jsonl")))
	readWaits(open("waits"), d.add)
	for _, s := range d.spans {
		fmt.Print(d.describe(s))
	}
}

// decodeAll stops at a line that is still being written.
func decodeAll[T any](file io.Reader) (all []*T) {
	for decoder := json.NewDecoder(file); ; {
		value := new(T)
		if decoder.Decode(value) != nil {
			return all
		}
		all = append(all, value)
	}
}

func newDrill(spans []*drillSpan, placements []*placement) *drill {
	if len(spans) == 0 || len(placements) == 0 {
		log.Fatal("the folder has no spans or no placements; the drill has not begun")
	}
	d := &drill{spans: spans, placements: placements}
	for _, s := range spans {
		s.before = d.placementBefore(s.From)
		d.seconds = append(d.seconds, make([]drillSecond, max(0, s.To-len(d.seconds)))...)
	}
	for at := range d.seconds {
		d.seconds[at].placement, d.seconds[at].slowVia = d.placementBefore(at), map[place]int{}
	}
	return d
}

func (d *drill) placementBefore(second int) *placement {
	after := sort.Search(len(d.placements), func(i int) bool { return d.placements[i].Second >= second })
	return d.placements[max(after-1, 0)]
}

func (d *drill) add(charge chargeWait) {
	at := int(charge.due / time.Second)
	if at >= len(d.seconds) {
		return
	}
	second := &d.seconds[at]
	second.waits.add(charge.wait)
	if charge.wait >= slowWait {
		in, out := second.placement.Clicks[charge.clickPartition], second.placement.Charges[charge.chargePartition]
		second.slow++
		second.slowVia[place{"clicks led by", in.Leader}]++
		second.slowVia[place{"joined on", in.Task}]++
		second.slowVia[place{"ledger on", out.Task}]++
		second.slowVia[place{"charges led by", out.Leader}]++
	}
	for _, s := range d.spans {
		if at < s.From || at >= s.To || len(s.Machines) == 0 {
			continue
		}
		in, out := s.before.Clicks[charge.clickPartition], s.before.Charges[charge.chargePartition]
		if !slices.Contains(s.Machines, in.Task) && !slices.Contains(s.Machines, out.Task) {
			s.tasksElsewhere.add(charge.wait)
		}
		if !slices.Contains(s.Machines, in.Leader) && !slices.Contains(s.Machines, out.Leader) {
			s.ledElsewhere.add(charge.wait)
		}
	}
}

// describe gives nothing for a span that has not begun.
func (d *drill) describe(s *drillSpan) string {
	var parts []histogram
	var p99s, traces []string
	worstP99, slowSeconds, settled := 0.0, 0, 0
	for at := s.From; at < s.To; at++ {
		second := &d.seconds[at]
		parts = append(parts, second.waits)
		p99 := second.waits.quantileMs(0.99)
		worstP99, p99s = max(worstP99, p99), append(p99s, fmt.Sprintf("%.0f", p99))
		isSlow := p99 >= milliseconds(slowWait)
		if isSlow {
			slowSeconds, settled = slowSeconds+1, at+1-s.From
		}
		if isSlow || second.waits.longest > tracedWait {
			traces = append(traces, fmt.Sprintf("    second %d: %s\n", at, second.trace()))
		}
	}
	all := merged(parts)
	if all.count == 0 {
		return ""
	}
	text := fmt.Sprintf("%d-%d %s: %s; worst second %.0f", s.From, s.To, s.Name, brief(all), worstP99)
	if slowSeconds > 0 {
		text += fmt.Sprintf(", %d slow, none after %d s", slowSeconds, settled)
	}
	if s.tasksElsewhere.count+s.ledElsewhere.count > 0 {
		text += fmt.Sprintf("\n  tasks elsewhere: %s; led elsewhere: %s", brief(&s.tasksElsewhere), brief(&s.ledElsewhere))
	}
	if len(p99s) <= mostSecondsListed {
		text += "\n  each second's p99: " + strings.Join(p99s, " ")
	}
	if len(traces) > mostTraces {
		traces = append(traces[:mostTraces], fmt.Sprintf("    and %d more\n", len(traces)-mostTraces))
	}
	return text + "\n" + strings.Join(traces, "")
}

func brief(h *histogram) string {
	return fmt.Sprintf("p50 %.0f p99 %.0f longest %.0f", h.quantileMs(0.5), h.quantileMs(0.99), milliseconds(h.longest))
}

// trace names the two places that most of the second's slow charges have in common.
func (s *drillSecond) trace() string {
	var places []place
	for via := range s.slowVia {
		places = append(places, via)
	}
	sort.Slice(places, func(a, b int) bool {
		first, second := s.slowVia[places[a]], s.slowVia[places[b]]
		return first > second || first == second && fmt.Sprint(places[a]) < fmt.Sprint(places[b])
	})
	text := fmt.Sprintf("longest %.0f, %d slow", milliseconds(s.waits.longest), s.slow)
	for _, via := range places[:min(2, len(places))] {
		text += fmt.Sprintf(", %d%% %s %d", 100*s.slowVia[via]/s.slow, via.role, via.machine)
	}
	return text
}
