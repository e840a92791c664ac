// The fields that a wide event may have, in the manner of an OpenRTB log.

package main

import (
	"slices"
	"strconv"
)

func always(name string, f filler) field { return field{name: name, filler: f} }

func quotedUUID(of func(to []byte, e *event) uint64) filler {
	return filler{uuidLength + 2, uuidLength + 2, func(to []byte, e *event) []byte {
		return append(appendUUID(append(to, '"'), of(to, e)), '"')
	}}
}

// billedFields are those that the job reads.
func billedFields(s stream) []field {
	key := quotedUUID(func(to []byte, e *event) uint64 { e.keyAt = len(to) + 1; return e.impression })
	ts := always("ts", filler{13, 13, func(to []byte, e *event) []byte { return strconv.AppendInt(to, e.ts, 10) }})
	amount := filler{4, 6, func(to []byte, e *event) []byte { return strconv.AppendInt(to, e.amount, 10) }}
	advertiser := always("advertiser", filler{4, 9, func(to []byte, e *event) []byte {
		return append(strconv.AppendInt(append(to, `"a`...), int64(e.advertiser), 10), '"')
	}})
	switch s {
	case bids:
		return []field{always("bid_id", key), advertiser, always("price", amount), ts}
	case impressions:
		return []field{always("impression_id", key), advertiser, always("cpc", amount), ts}
	}
	return []field{always("click_id", quotedUUID(func(_ []byte, e *event) uint64 { return e.id })), always("impression_id", key), ts}
}

// oneOf writes one of some pieces of JSON.
func oneOf(texts ...string) filler {
	byLength := func(a, b string) int { return len(a) - len(b) }
	return filler{len(slices.MinFunc(texts, byLength)), len(slices.MaxFunc(texts, byLength)), func(to []byte, e *event) []byte {
		return append(to, texts[e.draw()%uint64(len(texts))]...)
	}}
}

// word writes one of some strings, which are already escaped.
func word(texts ...string) filler { return quoted(oneOf(texts...)) }

func between(least, most uint64) filler {
	return filler{len(strconv.FormatUint(least, 10)), len(strconv.FormatUint(most, 10)), func(to []byte, e *event) []byte {
		return strconv.AppendUint(to, least+e.draw()%(most-least+1), 10)
	}}
}

func literal(text string) filler {
	return filler{len(text), len(text), func(to []byte, _ *event) []byte { return append(to, text...) }}
}

func joined(parts ...filler) (whole filler) {
	for _, part := range parts {
		whole.least, whole.most = whole.least+part.least, whole.most+part.most
	}
	whole.write = func(to []byte, e *event) []byte {
		for _, part := range parts {
			to = part.write(to, e)
		}
		return to
	}
	return whole
}

func quoted(parts ...filler) filler { return joined(literal(`"`), joined(parts...), literal(`"`)) }

func (s *shaper) listOf(item filler, most int) filler {
	return filler{len("[]"), len("[]") + most*(item.most+len(s.comma)), func(to []byte, e *event) []byte {
		to = append(to, '[')
		for i := range e.draw() % uint64(most+1) {
			if i > 0 {
				to = append(to, s.comma...)
			}
			to = item.write(to, e)
		}
		return append(to, ']')
	}}
}

// otherFields are those that the job must skip. Some nested ones have the names of those that it reads.
func (s *shaper) otherFields() []field {
	uuid := quotedUUID(func(_ []byte, e *event) uint64 { return e.draw() })
	hex := filler{idLength, idLength, func(to []byte, e *event) []byte { return appendID(to, e.draw()) }}
	dot, octet, flag := literal("."), between(1, 254), oneOf("true", "false", "null")
	fraction := joined(between(0, 9), dot, between(1, 9999))
	degrees := joined(oneOf("", "-"), between(0, 89), dot, between(1000, 9999))
	domain := joined(oneOf("news", "sport", "recipes", "weather", "games", "travel"), between(1, 3000), literal(".example"))
	category := quoted(literal("IAB"), between(1, 26), literal("-"), between(1, 40))
	earlier := filler{13, 13, func(to []byte, e *event) []byte { return strconv.AppendInt(to, e.ts-int64(e.draw()%5000), 10) }}
	agent := quoted(literal("Mozilla/5.0 ("),
		oneOf("Windows NT 10.0; Win64; x64", "Linux; Android 14; Pixel 8", "Macintosh; Intel Mac OS X 14_5", "iPhone; CPU iPhone OS 17_5"),
		literal(") AppleWebKit/537.36 (KHTML, like Gecko) Chrome/"), between(118, 131), literal(".0."), between(6000, 6800), literal(" Safari/537.36"))
	geo := s.some(always("country", word("USA", "DEU", "BRA", "JPN", "IND", "FRA")), always("lat", degrees), always("lon", degrees),
		always("city", word("Chicago", "München", `S\u00e3o Paulo`, "東京", "Mumbai", "Lyon")), always("zip", quoted(between(10000, 99999))))
	return []field{
		always("request_id", uuid), always("auction_id", uuid), always("session_id", uuid), always("trace_id", quoted(hex, hex)),
		always("campaign", quoted(literal("cmp-"), between(1, 900_000))), always("line_item", between(1, 5_000_000)),
		always("exchange", word("northgate", "openbay", "tern", "quillmarket", "direct")), always("currency", word("USD", "EUR", "JPY")),
		always("host", quoted(oneOf("us-east", "eu-west", "ap-south"), literal("-edge-"), between(1, 500))),
		always("schema_version", literal(strconv.Itoa(1+s.random.IntN(30)))), always("test", flag), always("viewability", fraction),
		always("referrer", quoted(literal(`https:\/\/`), domain, literal(`\/search?q=`), hex)),
		always("consent", quoted(literal("CP"), hex, hex, hex, literal("AAAAAAAAAAA.YAAAAAAAAAAA"))),
		always("experiments", s.listOf(quoted(literal("exp-"), between(100, 140), oneOf(":a", ":b")), 4)),
		always("device", s.some(always("ua", agent), always("ip", quoted(literal("10."), octet, dot, octet, dot, octet)), always("ifa", uuid),
			always("os", word("Android", "iOS", "Windows", "macOS")), always("language", word("en", "de", "pt", "ja")),
			always("devicetype", between(1, 7)), always("lmt", flag), always("geo", geo))),
		always("site", s.some(always("id", quoted(between(1, 80_000))), always("domain", quoted(domain)), always("cat", s.listOf(category, 3)),
			always("page", quoted(literal("https://"), domain, literal("/articles/"), between(1, 9_999_999), literal("?utm_source=feed"))),
			always("title", word(`The \"best\" of {the week}`, "Scores, tables and fixtures", "Weather: ten days ahead")),
			always("publisher", s.some(always("id", between(1, 20_000)), always("domain", quoted(domain)))))),
		always("user", s.some(always("id", uuid), always("buyeruid", quoted(hex)), always("segments", s.listOf(between(1000, 99_999), 8)),
			always("last_seen", s.some(always("ts", earlier), always("impression_id", uuid))))),
		always("creative", s.some(always("id", uuid), always("w", oneOf("300", "320", "728")), always("h", oneOf("50", "90", "250")),
			always("format", word("banner", "video", "native")), always("advertiser", quoted(domain)))),
		always("auction", s.some(always("floor", fraction), always("price", fraction), always("ts", earlier), always("tmax", between(80, 300)),
			always("deals", s.listOf(s.some(always("id", quoted(hex)), always("floor", fraction)), 2)))),
	}
}
