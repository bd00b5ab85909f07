package s3

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"

	"github.com/switchyard-log/switchyard/blob/internal/stall"
)

// A watchedClient sends the SDK's requests, and ends any whose bytes have stopped moving.
type watchedClient struct {
	// pool is replaced after a stall. A firewall that has forgotten one connection has usually
	// forgotten the idle ones too, and each of them would stall another call.
	pool atomic.Pointer[awshttp.BuildableClient]
}

func newWatchedClient(base *awshttp.BuildableClient) *watchedClient {
	c := new(watchedClient)
	c.pool.Store(base.WithTimeout(0).WithReadTimeout(0).WithTransportOptions(func(t *http.Transport) {
		// Ending a request closes its connection only in HTTP/1. HTTP/2 would send the next request down the stalled one.
		t.Protocols = new(http.Protocols)
		t.Protocols.SetHTTP1(true)
		t.ForceAttemptHTTP2, t.TLSNextProto, t.TLSClientConfig.NextProtos = false, nil, nil
		connect := t.DialContext
		t.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := connect(ctx, network, address)
			if tcp, ok := conn.(*net.TCPConn); ok {
				limitUnsent(tcp)
			}
			return conn, err
		}
	}))
	return c
}

func (c *watchedClient) Do(request *http.Request) (*http.Response, error) {
	ctx, watch := stall.Start(request.Context())
	e := &exchange{client: c, pool: c.pool.Load(), ctx: ctx, watch: watch, isPart: request.URL.Query().Has("partNumber")}
	request = request.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		DNSStart:         func(httptrace.DNSStartInfo) { watch.Pause() }, // The resolver has timeouts of its own.
		DNSDone:          func(httptrace.DNSDoneInfo) { watch.Progress() },
		TLSHandshakeDone: func(tls.ConnectionState, error) { watch.Progress() },
		GotConn:          func(httptrace.GotConnInfo) { watch.Progress() },
	}))
	if request.Body != nil && request.Body != http.NoBody {
		request.Body = requestBody{request.Body, watch}
	}
	response, err := e.pool.Do(request)
	if err != nil {
		defer watch.Stop()
		return nil, e.explain(err)
	}
	watch.Pause()
	response.Body = responseBody{response.Body, e}
	return response, nil
}

// An exchange is one request and its response.
type exchange struct {
	client *watchedClient
	pool   *awshttp.BuildableClient
	ctx    context.Context
	watch  *stall.Watch
	isPart bool
}

// explain returns the stall in place of err, if a stall is what ended the exchange.
func (e *exchange) explain(err error) error {
	cause := context.Cause(e.ctx)
	if !errors.Is(cause, stall.ErrStalled) {
		return err
	}
	e.client.pool.CompareAndSwap(e.pool, e.pool.WithTransportOptions()) // The copy has no connections.
	return stallError{cause, e.isPart}
}

// A stallError tells the SDK whether to try again. It does so only for a part, so that one stall does not undo
// hours of uploading. Any other caller hears of the stall at once, since it may have a mirror to turn to.
type stallError struct {
	error
	retry bool
}

func (e stallError) Unwrap() error        { return e.error }
func (e stallError) RetryableError() bool { return e.retry }

// A requestBody is read again only once the connection has taken what was read before.
type requestBody struct {
	io.ReadCloser
	watch *stall.Watch
}

func (b requestBody) Read(p []byte) (int, error) {
	b.watch.Progress()
	return b.ReadCloser.Read(p)
}

// A responseBody runs the clock only during a Read, since its caller may take its time between two.
type responseBody struct {
	body io.ReadCloser
	*exchange
}

func (b responseBody) Read(p []byte) (int, error) {
	b.watch.Progress()
	defer b.watch.Pause()
	// A chunked body's Read returns only once it has filled p or ended a chunk, however long that takes.
	n, err := b.body.Read(p[:min(len(p), 64<<10)])
	if err != nil && err != io.EOF {
		err = b.explain(err)
	}
	return n, err
}

func (b responseBody) Close() error {
	defer b.watch.Stop()
	return b.body.Close()
}
