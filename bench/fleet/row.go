// A parser for the job's output rows, which are flat JSON objects. It allocates nothing, unlike encoding/json.

package main

import "bytes"

// A row has the fields of every output. A field that is absent or malformed is nil or -1, which no check accepts.
type row struct {
	clickID, impressionID, reason                    []byte
	advertiser                                       int
	amount, seq, total, ts, budget                   int64
	windowStart, bids, impressions, clicks, spending int64
}

// parseRow relies on the fact that no string in a right answer to this load has a comma, a colon or an escape.
func parseRow(value []byte) row {
	r := row{advertiser: -1, amount: -1, seq: -1, total: -1, ts: -1, budget: -1,
		windowStart: -1, bids: -1, impressions: -1, clicks: -1, spending: -1}
	for fields := within(value, '{', '}'); len(fields) > 0; {
		var field []byte
		field, fields, _ = bytes.Cut(fields, []byte{','})
		name, text, _ := bytes.Cut(field, []byte{':'})
		switch string(within(name, '"', '"')) {
		case "click_id":
			r.clickID = within(text, '"', '"')
		case "impression_id":
			r.impressionID = within(text, '"', '"')
		case "reason":
			r.reason = within(text, '"', '"')
		case "advertiser":
			if rank, ok := bytes.CutPrefix(within(text, '"', '"'), []byte{'a'}); ok {
				r.advertiser = int(decimal(rank))
			}
		case "amount":
			r.amount = decimal(text)
		case "seq":
			r.seq = decimal(text)
		case "total":
			r.total = decimal(text)
		case "ts":
			r.ts = decimal(text)
		case "budget":
			r.budget = decimal(text)
		case "window_start":
			r.windowStart = decimal(text)
		case "bids":
			r.bids = decimal(text)
		case "impressions":
			r.impressions = decimal(text)
		case "clicks":
			r.clicks = decimal(text)
		case "spend":
			r.spending = decimal(text)
		}
	}
	return r
}

// within strips a pair of delimiters, and gives nil if they are not there.
func within(text []byte, opening, closing byte) []byte {
	text = bytes.TrimSpace(text)
	if len(text) < 2 || text[0] != opening || text[len(text)-1] != closing {
		return nil
	}
	return text[1 : len(text)-1]
}

func decimal(text []byte) (n int64) {
	text = bytes.TrimSpace(text)
	if len(text) == 0 || len(text) > 18 || len(text) > 1 && text[0] == '0' {
		return -1
	}
	for _, digit := range text {
		if digit < '0' || digit > '9' {
			return -1
		}
		n = n*10 + int64(digit-'0')
	}
	return n
}

// parseID is the inverse of appendID.
func parseID(text []byte) (id uint64, ok bool) {
	for _, digit := range text {
		switch {
		case digit >= '0' && digit <= '9':
			id = id<<4 | uint64(digit-'0')
		case digit >= 'a' && digit <= 'f':
			id = id<<4 | uint64(digit-'a'+10)
		default:
			return 0, false
		}
	}
	return id, len(text) == idLength
}
