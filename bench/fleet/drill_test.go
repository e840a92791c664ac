package main

import (
	"bufio"
	"bytes"
	"strings"
	"testing"
	"time"
)

func TestASpanTellsBystandersFromTheChargesThatPassedTheFaultyMachine(t *testing.T) {
	// Machine 2 runs the join of partition 1 until the fault, and leads nothing.
	placements := decodeAll[placement](strings.NewReader(`
		{"second":0,"clicks":[{"leader":1,"task":1},{"leader":1,"task":2}],"charges":[{"leader":3,"task":3}]}
		{"second":1,"clicks":[{"leader":1,"task":1},{"leader":1,"task":1}],"charges":[{"leader":3,"task":3}]}
		{"second":2,"cli`))
	d := newDrill([]*drillSpan{{Name: "kill", From: 1, To: 4, Machines: []int{2}}}, placements)

	var file bytes.Buffer
	waits := waitsFile{writer: bufio.NewWriter(&file)}
	for second, waitMs := range []time.Duration{900, 400, 20, 20} {
		due := time.Duration(second) * time.Second
		waits.write(chargeWait{due, 10 * time.Millisecond, 0, 0})
		waits.write(chargeWait{due, waitMs * time.Millisecond, 1, 0})
	}
	waits.flush()
	readWaits(&file, d.add)

	expected := `1-4 kill: p50 10 p99 400 longest 400; worst second 400, 1 slow, none after 1 s
  tasks elsewhere: p50 10 p99 10 longest 10; led elsewhere: p50 10 p99 400 longest 400
  each second's p99: 400 20 20
    second 1: longest 400, 1 slow, 100% charges led by 3, 100% clicks led by 1
`
	if got := d.describe(d.spans[0]); got != expected {
		t.Errorf("the report is\n%s", got)
	}
}
