package main

import (
	"context"
	"net"
	"sync"
	"time"
)

// shunningDialer fails at once for an address whose last dial failed less than `shunned` ago.
// franz-go queues a node's requests, and each dials twice. Without this, a metadata request waits for all of those timeouts.
func shunningDialer(timeout, shunned time.Duration) func(context.Context, string, string) (net.Conn, error) {
	type failure struct {
		at  time.Time
		err error
	}
	var failures sync.Map
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if last, known := failures.Load(address); known && time.Since(last.(failure).at) < shunned {
			return nil, last.(failure).err
		}
		connection, err := (&net.Dialer{Timeout: timeout}).DialContext(ctx, network, address)
		if err != nil {
			failures.Store(address, failure{time.Now(), err})
		}
		return connection, err
	}
}
