package direct

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"io"
	"net"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"

	"github.com/switchyard-log/switchyard/api"
)

// A vector is one call, as docs/direct-transport.md describes. The Python client's tests read the same file.
type vector struct {
	Name, Method, Outcome string
	Headers               headers
	Checksums             bool
	Requests, Responses   []hexBytes
	Error                 struct {
		Code, Message string
		Value         uint64
	}
	ClientSends []hexBytes `json:"client_sends"`
	ServerSends []hexBytes `json:"server_sends"`
	// Then is the next call on the same connection.
	Then *vector
}

// connection returns the calls of a vector's connection, and all that each end sends on it.
func (v vector) connection() (calls []vector, client, server []hexBytes) {
	for next := &v; next != nil; next = next.Then {
		calls, client, server = append(calls, *next), append(client, next.ClientSends...), append(server, next.ServerSends...)
	}
	return calls, client, server
}

type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(hexBytes{}, text)
	return err
}

func joined(pieces []hexBytes) (all []byte) {
	for _, piece := range pieces {
		all = append(all, piece...)
	}
	return all
}

type headers map[string]string

func (h headers) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return h, nil
}
func (headers) RequireTransportSecurity() bool { return false }

// verbatim is the codec of messages that are encoded already.
type verbatim struct{}

func (verbatim) Name() string { return "verbatim" }

func (verbatim) Marshal(v any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(v.(hexBytes))}, nil
}

func (verbatim) Unmarshal(data mem.BufferSlice, v any) error {
	*v.(*hexBytes) = append(hexBytes{}, data.Materialize()...)
	return nil
}

func eachVector(t *testing.T, test func(*testing.T, vector)) {
	text, err := os.ReadFile("../../../api/direct_transport_vectors.json")
	require.NoError(t, err)
	var vectors []vector
	require.NoError(t, json.Unmarshal(text, &vectors))
	require.NotEmpty(t, vectors)
	for _, v := range vectors {
		t.Run(v.Name, func(t *testing.T) { test(t, v) })
	}
}

func (v vector) streaming() bool {
	return v.Method == api.Log_AppendStream_FullMethodName || v.Method == api.Log_WatchNode_FullMethodName
}

func (v vector) failure() error {
	return api.Errorf(api.Error_Code(api.Error_Code_value[v.Error.Code]), "%s", v.Error.Message).With(v.Error.Value)
}

// A recording plays back the other end's bytes, and keeps this end's.
type recording struct {
	net.Conn
	theirs io.Reader
	ours   bytes.Buffer
}

func (r *recording) Read(p []byte) (int, error)  { return r.theirs.Read(p) }
func (r *recording) Write(p []byte) (int, error) { return r.ours.Write(p) }

func record(theirs []hexBytes) *recording {
	conn, _ := net.Pipe() // for its addresses and deadlines
	return &recording{Conn: conn, theirs: bytes.NewReader(joined(theirs))}
}

func TestTheClientKeepsToTheVectors(t *testing.T) {
	eachVector(t, func(t *testing.T, v vector) {
		calls, clientSends, serverSends := v.connection()
		conn := record(serverSends)
		c := &Client{
			Transport: insecure.NewCredentials(), Codec: verbatim{}, Caller: v.Headers, Checksums: v.Checksums,
			Dial: func(context.Context, string) (net.Conn, error) { return conn, nil },
		}
		defer c.Close()
		for _, v := range calls {
			responses, err := v.call(t.Context(), c)
			require.Equal(t, v.Responses, responses)
			switch v.Outcome {
			case "ok":
				require.NoError(t, err)
			case "error":
				require.EqualExportedValues(t, v.failure(), api.AsError(err))
			case "use_grpc":
				require.ErrorIs(t, err, ErrNoConn)
			default:
				require.Equal(t, api.Error_UNKNOWN, api.AsError(err).GetCode())
			}
		}
		require.Equal(t, joined(clientSends), conn.ours.Bytes())
	})
}

func (v vector) call(ctx context.Context, c *Client) (responses []hexBytes, err error) {
	var response hexBytes
	responses = []hexBytes{}
	if !v.streaming() && !strings.HasSuffix(v.Method, "/Read") {
		if err = c.Invoke(ctx, v.Method, v.Requests[0], &response); err == nil {
			responses = append(responses, response)
		}
		return responses, err
	}
	stream, err := c.NewStream(ctx, &grpc.StreamDesc{ClientStreams: v.streaming()}, v.Method)
	for i := 0; err == nil && i < len(v.Requests); i++ {
		err = stream.SendMsg(v.Requests[i])
	}
	if err == nil {
		err = stream.CloseSend()
	}
	for err == nil {
		if err = stream.RecvMsg(&response); err == nil {
			responses = append(responses, response)
		} else if err == io.EOF {
			return responses, nil
		}
	}
	return responses, err
}

func TestTheServerKeepsToTheVectors(t *testing.T) {
	eachVector(t, func(t *testing.T, v vector) {
		if v.Outcome != "ok" && v.Outcome != "error" {
			return // No node sends that.
		}
		s := NewServer(verbatim{}, Guards{})
		calls, clientSends, serverSends := v.connection()
		for _, v := range calls {
			s.methods[v.Method] = func(stream *serverStream) error {
				for key, value := range v.Headers {
					assert.Equal(t, []string{value}, metadata.ValueFromIncomingContext(stream.ctx, key))
				}
				var request hexBytes
				for _, want := range v.Requests {
					assert.NoError(t, stream.RecvMsg(&request))
					assert.Equal(t, want, request)
				}
				if v.streaming() {
					assert.Equal(t, io.EOF, stream.RecvMsg(&request))
				}
				for _, response := range v.Responses {
					assert.NoError(t, stream.SendMsg(response))
				}
				if v.Outcome == "error" {
					return v.failure()
				}
				return nil
			}
		}
		conn := record(clientSends)
		s.adopt(&link{raw: conn})
		s.serving.Wait()
		require.Equal(t, joined(serverSends), conn.ours.Bytes())
	})
}
