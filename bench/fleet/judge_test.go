// The judge passes a right job's rows, and objects to each mistake that is planted in them.

package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

type output struct{ topic, key, value string }

func standardLoad() *options {
	return &options{rate: 2000, producers: 3, seconds: 20, lateness: 5 * time.Second, grace: 10 * time.Second,
		skew: 2 * time.Second, seed: 7, startMs: 1_800_000_050_000}
}

// fleetLoad has every routine fault.
func fleetLoad() *options {
	o := standardLoad()
	o.wide, o.shares, o.libraries = true, 1, []string{"one", "other"}
	o.routineFaults = routineFaults{span{3 * time.Second, 12 * time.Second}, span{2 * time.Second, 8 * time.Second}, span{5 * time.Second, 15 * time.Second}}
	return o
}

// readEvent gives the fields of an event that the job reads, with the cpc as its amount.
func readEvent(value []byte) row {
	var e struct {
		Click      string `json:"click_id"`
		Impression string `json:"impression_id"`
		Advertiser string
		Cpc, Ts    int64
	}
	if err := json.Unmarshal(value, &e); err != nil {
		panic(fmt.Sprintf("%v: %s", err, value))
	}
	advertiser, _ := strconv.Atoi(strings.TrimPrefix(e.Advertiser, "a"))
	return row{clickID: []byte(e.Click), impressionID: []byte(e.Impression), advertiser: advertiser, amount: e.Cpc, ts: e.Ts}
}

func rightRun() (*judge, []output) { return rightRunOf(standardLoad()) }

// rightRunOf plays a job that sees only the events' JSON, and gives its rows and a judge that has read none of them.
func rightRunOf(o *options) (*judge, []output) {
	r := newRecipe(o)
	j := newJudge(o, r)
	type cell struct{ window, advertiser int64 }
	sums, shown, clicked := map[cell]counts{}, map[string]row{}, map[string]bool{}
	count := func(ts int64, advertiser int, more counts) {
		at := cell{ts / windowMs * windowMs, int64(advertiser)}
		sum := sums[at]
		sums[at] = counts{sum.bids + more.bids, sum.impressions + more.impressions, sum.clicks + more.clicks, sum.spending + more.spending}
	}
	var rows []output
	emit := func(topic, key, format string, values ...any) {
		rows = append(rows, output{topic, key, fmt.Sprintf(format, values...)})
	}
	budgets, accounts, random := map[int]int64{}, map[int]account{}, rand.New(rand.NewPCG(1, 2))
	for range 20 {
		advertiser, amount, _ := j.arm(random, 0)
		budgets[advertiser] = amount
	}
	for s := range streamCount {
		for n := range r.count[s] {
			_, value := r.appendEvent(nil, s, n, r.ts(s, n))
			event := readEvent(value)
			id := string(event.impressionID)
			impression, isShown := shown[id]
			switch unbilled := `{"click_id":"%s","impression_id":"%s","reason":"%s","ts":%d}`; {
			case s == bids:
				count(event.ts, event.advertiser, counts{bids: 1})
			case s == impressions:
				count(event.ts, event.advertiser, counts{impressions: 1})
				shown[id] = event
			case !isShown || impression.ts > event.ts:
				emit("unbilled", id, unbilled, event.clickID, id, "no_impression", event.ts)
			case clicked[id]:
				emit("unbilled", id, unbilled, event.clickID, id, "duplicate", event.ts)
			default:
				a, name := accounts[impression.advertiser], fmt.Sprint("a", impression.advertiser)
				a.seq, a.total = a.seq+1, a.total+impression.amount
				accounts[impression.advertiser], clicked[id] = a, true
				count(event.ts, impression.advertiser, counts{clicks: 1, spending: impression.amount})
				if budget, armed := budgets[impression.advertiser]; armed && a.total >= budget {
					emit("cutoffs", name, `{"advertiser":"%s","budget":%d,"seq":%d,"total":%d}`, name, budget, a.seq, a.total)
					delete(budgets, impression.advertiser)
				}
				emit("charges", name, `{"click_id":"%s","impression_id":"%s","advertiser":"%s","amount":%d,"seq":%d,"total":%d,"ts":%d}`,
					event.clickID, id, name, impression.amount, a.seq, a.total, event.ts)
			}
		}
	}
	for at, sum := range sums {
		emit("spend", fmt.Sprint("a", at.advertiser), `{"advertiser":"a%d","window_start":%d,"bids":%d,"impressions":%d,"clicks":%d,"spend":%d}`,
			at.advertiser, at.window, sum.bids, sum.impressions, sum.clicks, sum.spending)
	}
	return j, rows
}

// faultsAfter counts what the judge finds when the first row that has `text` is replaced, in each load.
func faultsAfter(t *testing.T, topic, text string, replace func(output) []output) int64 {
	standard, fleet := faultsIn(t, standardLoad(), topic, text, replace), faultsIn(t, fleetLoad(), topic, text, replace)
	if (standard == 0) != (fleet == 0) {
		t.Errorf("a row of %s gave %d faults in the standard load, and %d in the fleet's", topic, standard, fleet)
	}
	return standard
}

func faultsIn(t *testing.T, o *options, topic, text string, replace func(output) []output) int64 {
	j, rows := rightRunOf(o)
	at := slices.IndexFunc(rows, func(row output) bool { return row.topic == topic && strings.Contains(row.value, text) })
	if at < 0 {
		t.Fatalf("no row of %s has %q", topic, text)
	}
	for _, row := range slices.Replace(rows, at, at+1, replace(rows[at])...) {
		j.read(row.topic, []byte(row.key), []byte(row.value), 2*time.Minute)
	}
	j.finish(nil)
	return j.wrong
}

var kindsOfRow = [][2]string{{"charges", ""}, {"cutoffs", ""}, {"spend", ""}, {"unbilled", "duplicate"}, {"unbilled", "no_impression"}}

func TestARightJobPasses(t *testing.T) {
	if faults := faultsAfter(t, "charges", "", func(row output) []output { return []output{row} }); faults > 0 {
		t.Errorf("%d faults were found", faults)
	}
}

func TestALostDoubledMiskeyedOrRejectedRowIsFound(t *testing.T) {
	t.Parallel()
	for name, mistake := range map[string]func(output) []output{
		"lost":     func(output) []output { return nil },
		"doubled":  func(row output) []output { return []output{row, row} },
		"miskeyed": func(row output) []output { return []output{{row.topic, row.key + "1", row.value}} },
		"rejected": func(row output) []output { return []output{row, {"rejects", "", "{}"}} },
	} {
		for _, kind := range kindsOfRow {
			if faultsAfter(t, kind[0], kind[1], mistake) == 0 {
				t.Errorf("a %s row of %v passed", name, kind)
			}
		}
	}
}

func TestAChangeToAnyFieldIsFound(t *testing.T) {
	t.Parallel()
	lastOfField := regexp.MustCompile(`[^"]"?[,}]`)
	for _, kind := range kindsOfRow {
		for field, fields := 0, 1; field < fields; field++ {
			var changed []byte
			if faultsAfter(t, kind[0], kind[1], func(row output) []output {
				ends := lastOfField.FindAllStringIndex(row.value, -1)
				fields, changed = len(ends), []byte(row.value)
				changed[ends[field][0]] ^= 1
				return []output{{row.topic, row.key, string(changed)}}
			}) == 0 {
				t.Errorf("%s passed", changed)
			}
		}
	}
}

func TestAMatchedClickCannotBeUnmatchedWhenNothingWasLate(t *testing.T) {
	if faultsAfter(t, "unbilled", "duplicate", func(row output) []output {
		return []output{{row.topic, row.key, strings.Replace(row.value, "duplicate", "no_impression", 1)}}
	}) == 0 {
		t.Error("it passed")
	}
}

func TestAnUnmatchedClickMustOutliveGraceWhateverTheWatermark(t *testing.T) {
	j, rows := rightRun()
	j.ending = true
	row := rows[slices.IndexFunc(rows, func(row output) bool { return strings.Contains(row.value, "no_impression") })]
	j.read(row.topic, []byte(row.key), []byte(row.value), j.sinceStart(parseRow([]byte(row.value)).ts)+8*time.Second)
	if j.wrong == 0 {
		t.Error("it passed")
	}
}

func TestOnlyUnmatchedClicksMayBeUndecidedWhenGraceOutlastsTheRun(t *testing.T) {
	for missing, isRight := range map[string]bool{"no_impression": true, "duplicate": false} {
		j, rows := rightRun()
		j.heldFrom = 0
		for _, row := range slices.DeleteFunc(rows, func(row output) bool { return strings.Contains(row.value, missing) }) {
			j.read(row.topic, []byte(row.key), []byte(row.value), 2*time.Minute)
		}
		if j.finish(nil); (j.wrong == 0) != isRight {
			t.Errorf("without the %s rows, %d faults were found", missing, j.wrong)
		}
	}
}

func TestQuantilesAreAtMostOnePercentTooHigh(t *testing.T) {
	var h histogram
	for ms := range 1000 {
		h.add(time.Duration(ms+1) * time.Millisecond)
	}
	for quantile, exact := range map[float64]float64{0.01: 10, 0.5: 500, 0.99: 990, 1: 1000} {
		if got := h.quantileMs(quantile); got < exact || got > exact*1.01 {
			t.Errorf("quantile %v is %v, not %v", quantile, got, exact)
		}
	}
}
