package main

import (
	"bytes"
	"context"
	"net"
	"time"

	"github.com/switchyard-log/switchyard/client"
)

// dialDelayed returns a client whose bytes take half of a round trip each way. The delay is above TCP, so the kernel's windows do not limit the rate.
func dialDelayed(endpoints []string, rtt time.Duration) (*client.Client, error) {
	if rtt == 0 {
		return client.Dial(endpoints)
	}
	return client.Dial(endpoints, client.WithDialer(func(ctx context.Context, endpoint string) (net.Conn, error) {
		time.Sleep(rtt)
		node, err := new(net.Dialer).DialContext(ctx, "tcp", endpoint)
		if err != nil {
			return nil, err
		}
		near, far := net.Pipe()
		go relay(node, far, rtt/2)
		go relay(far, node, rtt/2)
		return near, nil
	}))
}

// relay passes bytes on after a delay, until either connection is closed.
func relay(to, from net.Conn, delay time.Duration) {
	type packet struct {
		data []byte
		due  time.Time
	}
	link := make(chan packet, 1024)
	go func() {
		defer to.Close()
		for p := range link {
			time.Sleep(time.Until(p.due))
			if _, err := to.Write(p.data); err != nil {
				from.Close()
			}
		}
	}()
	defer close(link)
	for buffer := make([]byte, 256<<10); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		link <- packet{bytes.Clone(buffer[:n]), time.Now().Add(delay)}
	}
}
