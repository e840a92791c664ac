// Fleet sends the billing job its standard load or the fleet's load, through real Kafka clients, and checks
// every answer. It needs a job that has had no other input. See README.md.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"strings"
	"time"
)

// Exit codes. Bad options give 2.
const (
	exitWrong   = 1
	exitNotHeld = 3
)

type options struct {
	brokers, sender, format                 string
	rate, producers                         int64
	seconds, warmup                         int
	linger, clickLinger, lateness           time.Duration
	attribution, grace, skew                time.Duration
	encodeAhead                             time.Duration
	misplace                                bool
	separateClicks, separateBids, keyedBids bool
	seed                                    uint64
	startMs                                 int64
	// This machine runs the producers whose number leaves the remainder `share` when divided by `shares`.
	share, shares      int64
	spellFrom, spellTo int
	judges, sends      bool
	timeline           bool
	quickFailover      bool
	apartFrom          int
	// Whether this is the fleet's load, which alone has the options below.
	wide      bool
	libraries []string
	relays    map[string]string
	routineFaults
}

func (o *options) ownProducers() int64 { return (o.producers - o.share + o.shares - 1) / o.shares }

func parseOptions() *options {
	o := &options{shares: 1, relays: map[string]string{}}
	load := flag.String("load", "standard", "standard, or fleet: wide events from mixed libraries")
	libraries := flag.String("libraries", "java,librdkafka,java,librdkafka,java,franz-go", "the fleet's producers take these in turn")
	flag.Func("relay", "`LIBRARY=COMMAND`: what runs the fleet's producers of a library other than franz-go: see clients/build", func(text string) error {
		name, command, _ := strings.Cut(text, "=")
		o.relays[name] = command
		return nil
	})
	flag.Func("redeploy", "`FROM-TO`: in these seconds, replace each of the fleet's producers in turn", o.redeploy.parse)
	flag.Func("backlog", "`FROM-TO`: one of the fleet's producers withholds these seconds' impressions and clicks, and then uploads them", o.backlog.parse)
	flag.Func("bots", "`FROM-TO`: in these seconds, the fleet sends as many unmatched clicks again as there are real clicks", o.bots.parse)
	flag.StringVar(&o.brokers, "brokers", "127.0.0.1:9092", "host:port, or several with commas between")
	flag.StringVar(&o.sender, "sender", "", "a `command` that sends the events in place of franz-go: see clients/build")
	flag.StringVar(&o.format, "format", "json", "json, avro or protobuf: how franz-go sends the standard load's events")
	flag.DurationVar(&o.encodeAhead, "encode-ahead", 0, "encode the batches up to this long before they are due, and send them without franz-go")
	flag.Int64Var(&o.rate, "rate", 2_000_000, "events a second, in all")
	flag.Int64Var(&o.producers, "producers", 0, "producers, each of which writes to every partition (default: 6, or 500 for the fleet's load)")
	flag.IntVar(&o.seconds, "seconds", 150, "length of the load, with its warm-up")
	flag.IntVar(&o.warmup, "warmup", 10, "seconds at the start that are checked but not timed")
	flag.DurationVar(&o.linger, "linger", 5*time.Millisecond, "the producers' linger")
	flag.BoolVar(&o.separateClicks, "separate-clicks", false, "send clicks from as many producers again, of their own")
	flag.DurationVar(&o.clickLinger, "click-linger", -1, "the linger of those; implies --separate-clicks (default: --linger)")
	flag.BoolVar(&o.separateBids, "separate-bids", false, "send bids from as many producers again, of their own")
	flag.BoolVar(&o.keyedBids, "keyed-bids", false, "key bids by their id, which spreads them into smaller batches")
	flag.DurationVar(&o.lateness, "lateness", 5*time.Second, "the job's parameter of that name")
	flag.DurationVar(&o.attribution, "attribution", 10*time.Minute, "the job's parameter of that name")
	flag.DurationVar(&o.grace, "grace", time.Hour, "the job's parameter of that name")
	flag.DurationVar(&o.skew, "skew", 5*time.Second, "the job's parameter of that name")
	flag.BoolVar(&o.misplace, "misplace", false, "send every impression and click to another partition than murmur2 gives it")
	flag.Uint64Var(&o.seed, "seed", 1, "decides every event")
	flag.Int64Var(&o.startMs, "start", 0, "when the load starts, in milliseconds since the epoch (default: in 3 s)")
	flag.BoolVar(&o.quickFailover, "quick-failover", false, "give franz-go and the fleet's relays the timeouts that docs/kafka.md advises")
	flag.IntVar(&o.apartFrom, "apart-from", 0, "also report on the charges whose input and output partitions this `broker` did not lead")
	flag.BoolVar(&o.timeline, "timeline", false, "also print each second's figures")
	flag.Func("share", "`I/N`: be machine I of N, from 0, all with the same options and --start; machine 0 judges", func(text string) error {
		_, err := fmt.Sscanf(text, "%d/%d", &o.share, &o.shares)
		return err
	})
	flag.BoolVar(&o.judges, "judge", true, "with --share 0/N: judge; turn it off where another machine does")
	flag.BoolVar(&o.sends, "send", true, "turn it off on a machine that only judges")
	flag.Func("spell", "`FROM-TO`: also report on these seconds alone, and on when bids had caught up after them", func(text string) error {
		_, err := fmt.Sscanf(text, "%d-%d", &o.spellFrom, &o.spellTo)
		return err
	})
	flag.Parse()
	o.wide, o.libraries = *load == "fleet", strings.Split(*libraries, ",")
	if o.producers == 0 && o.wide {
		o.producers = 500
	} else if o.producers == 0 {
		o.producers = 6
	}

	require := func(met bool, need string) {
		if !met {
			log.Print(need)
			os.Exit(2)
		}
	}
	require(flag.NArg() == 0, "only options are taken; see --help")
	require(o.rate >= 1000, "--rate must be 1000 or more")
	require(0 <= o.warmup && o.warmup < o.seconds, "--warmup must be less than --seconds")
	require(0 <= o.share && o.share < o.shares && o.shares <= o.producers, "--share I/N needs I < N <= --producers")
	require(!o.misplace || o.sender == "" && o.encodeAhead == 0, "--misplace works only with franz-go")
	require(o.encodeAhead == 0 || o.encodeAhead > 0 && o.sender == "", "--encode-ahead must be positive, and takes no --sender")
	require(o.sends || o.share == 0 && o.judges && o.startMs != 0, "--send=false is for the judge, and needs --start")
	require(o.shares == 1 || o.startMs != 0, "--share needs --start")
	require(0 <= o.spellFrom && o.spellFrom <= o.spellTo && o.spellTo <= o.seconds, "--spell must lie within --seconds")
	require(o.wide || *load == "standard", "--load is standard or fleet")
	require(o.format == "json" || (o.format == "avro" || o.format == "protobuf") && !o.wide && o.sender == "",
		"--format is json, or for the standard load without --sender, avro or protobuf")
	require(o.wide || o.routineFaults == routineFaults{} && len(o.relays) == 0, "--redeploy, --backlog, --bots and --relay need --load fleet")
	require(!o.wide || o.sender == "" && o.encodeAhead == 0 && !o.misplace && o.apartFrom == 0,
		"--load fleet takes no --sender, --encode-ahead, --misplace or --apart-from")
	for _, name := range o.libraries {
		require(!o.wide || !o.sends || name == "franz-go" || o.relays[name] != "", "--libraries has "+name+", which needs --relay "+name+"=COMMAND")
	}
	require(max(o.redeploy.to, o.bots.to, o.uploadEnd()) <= time.Duration(o.seconds)*time.Second,
		"--redeploy, --bots and --backlog must end within --seconds, the last with a nineteenth of its length to spare for the upload")
	require(o.backlog.length() == 0 || o.backlog.length() < o.grace, "--backlog must be shorter than --grace, or the job may drop its matches")
	if o.clickLinger >= 0 {
		o.separateClicks = true
	} else {
		o.clickLinger = o.linger
	}
	if o.startMs == 0 {
		o.startMs = time.Now().Add(3 * time.Second).UnixMilli()
	}
	return o
}

func main() {
	log.SetFlags(0)
	log.SetPrefix("fleet: ")
	o := parseOptions()
	go collectGarbage()

	t := &trial{options: o, recipe: newRecipe(o)}
	if o.format != "json" {
		t.recipe.binary = registerSchemas(o)
	}
	if !o.sends {
		t.fleet = noFleet{}
	} else if o.wide {
		t.fleet = newMixedFleet(o, t.recipe, &t.overdue, &t.steps, startLibrary)
	} else if o.encodeAhead > 0 {
		t.fleet = newEncodedFleet(o, t.recipe, &t.overdue)
	} else if o.sender == "" {
		t.fleet = newFranzFleet(o, t.recipe, &t.overdue, &t.steps)
	} else {
		t.fleet = newExternalFleet(o, t.recipe)
	}
	if o.share == 0 && o.judges {
		t.judge = newJudge(o, t.recipe)
	}
	if t.now() > 0 {
		log.Printf("ready %v after the start, so the load begins with a backlog; give a later --start", t.now())
	}
	right, held := true, false
	if t.judge != nil {
		r := t.report(t.run())
		right, held = r.Right, r.Held
		printJSON(r)
	} else {
		r := t.reportSending(t.send())
		held = r.Held
		printJSON(r)
	}
	if !right {
		os.Exit(exitWrong)
	} else if !held {
		os.Exit(exitNotHeld)
	}
}

func printJSON(figures any) {
	if err := json.NewEncoder(os.Stdout).Encode(figures); err != nil {
		log.Fatal(err)
	}
}
