// The standard load's events as Avro or Protobuf, framed as Confluent's serializers do. Budgets and heartbeats stay JSON.

package main

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"log"
	"net/http"
	"strconv"
	"strings"
)

// Each event has two strings, and then one or two numbers.
var binaryFields = [streamCount][]string{
	bids:        {"bid_id", "advertiser", "price", "ts"},
	impressions: {"impression_id", "advertiser", "cpc", "ts"},
	clicks:      {"click_id", "impression_id", "ts"},
}

const textFields = 2

type binaryFormat struct {
	isProtobuf bool
	schemaIDs  [streamCount]uint32
}

// registerSchemas uses the registry that each node serves on its port.
func registerSchemas(o *options) *binaryFormat {
	f := &binaryFormat{isProtobuf: o.format == "protobuf"}
	broker, _, _ := strings.Cut(o.brokers, ",")
	for s := range streamCount {
		body, _ := json.Marshal(map[string]string{"schemaType": strings.ToUpper(o.format), "schema": f.schema(s)})
		url := fmt.Sprintf("http://%s/subjects/%s-value/versions", broker, topics[s])
		response, err := http.Post(url, "application/vnd.schemaregistry.v1+json", bytes.NewReader(body))
		if err != nil {
			log.Fatal(err)
		}
		var answer struct {
			ID      uint32
			Message string
		}
		if err := json.NewDecoder(response.Body).Decode(&answer); err != nil || response.StatusCode != http.StatusOK {
			log.Fatalf("the schema of %s was not registered: %s %s", topics[s], response.Status, answer.Message)
		}
		response.Body.Close()
		f.schemaIDs[s] = answer.ID
	}
	return f
}

func (f *binaryFormat) schema(s stream) string {
	var avro, protobuf []string
	for at, name := range binaryFields[s] {
		avroType, protobufType := "string", "string"
		if at >= textFields {
			avroType, protobufType = "long", "int64"
		}
		avro = append(avro, fmt.Sprintf(`{"name":%q,"type":%q}`, name, avroType))
		protobuf = append(protobuf, fmt.Sprintf("%s %s = %d;", protobufType, name, at+1))
	}
	if f.isProtobuf {
		return `syntax = "proto3"; message Event { ` + strings.Join(protobuf, " ") + " }"
	}
	return `{"type":"record","name":"Event","fields":[` + strings.Join(avro, ",") + "]}"
}

// appendBinaryEvent is appendEvent for those formats.
func (r *recipe) appendBinaryEvent(value []byte, s stream, n, ts int64) (key, _ []byte) {
	f, id := r.binary, r.id(s, n)
	var first, second [idLength]byte
	if s == clicks {
		impression, _ := r.click(n)
		value = f.appendText(f.appendText(f.appendFrame(value, s), 1, appendID(first[:0], id)), 2, appendID(second[:0], impression))
		return value[len(value)-idLength:], f.appendNumber(value, 3, ts)
	}
	advertiser, amount := r.terms(id)
	value = f.appendText(f.appendFrame(value, s), 1, appendID(first[:0], id))
	key = value[len(value)-idLength:]
	value = f.appendText(value, 2, strconv.AppendInt(append(second[:0], 'a'), int64(advertiser), 10))
	return key, f.appendNumber(f.appendNumber(value, 3, amount), 4, ts)
}

func (f *binaryFormat) appendFrame(to []byte, s stream) []byte {
	to = binary.BigEndian.AppendUint32(append(to, 0), f.schemaIDs[s])
	if f.isProtobuf {
		// The schema's first message.
		return append(to, 0)
	}
	return to
}

func (f *binaryFormat) appendText(to []byte, field byte, text []byte) []byte {
	if f.isProtobuf {
		return append(append(to, field<<3|2, byte(len(text))), text...)
	}
	return append(binary.AppendVarint(to, int64(len(text))), text...)
}

func (f *binaryFormat) appendNumber(to []byte, field byte, number int64) []byte {
	if f.isProtobuf {
		return binary.AppendUvarint(append(to, field<<3), uint64(number))
	}
	return binary.AppendVarint(to, number)
}

// parse reads the ids and the ts of an impression or a click that this load has made.
func (f *binaryFormat) parse(value []byte) row {
	rest := value[len(f.appendFrame(nil, bids)):]
	next := func() int64 {
		if f.isProtobuf {
			number, length := binary.Uvarint(rest[1:])
			rest = rest[1+length:]
			return int64(number)
		}
		number, length := binary.Varint(rest)
		rest = rest[length:]
		return number
	}
	var texts [textFields][]byte
	for at := range texts {
		length := next()
		texts[at], rest = rest[:length], rest[length:]
	}
	if first := next(); len(rest) == 0 {
		return row{clickID: texts[0], impressionID: texts[1], ts: first}
	}
	return row{impressionID: texts[0], ts: next()}
}
