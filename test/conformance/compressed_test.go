package conformance

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
)

// appendMixed appends batches that are compressed, between others that are too small for that.
func (s *session) appendMixed() (all []string) {
	for i := range 4 {
		large := []string{strings.Repeat(fmt.Sprint("a", i), 1000), "b", strings.Repeat("c", 3000)}
		s.others(large...)
		s.others(fmt.Sprint("small", i))
		all = append(append(all, large...), fmt.Sprint("small", i))
	}
	return all
}

func aCompressedLogReadsLikeAnyOther(s *session) {
	all := s.appendMixed()
	for _, r := range [][2]int{{0, len(all)}, {1, 10}, {5, 6}} {
		s.do(fmt.Sprintf("read from=%d to=%d", r[0], r[1]), "ok")
		s.reads(r[0], all[r[0]:r[1]]...)
		s.do("next", "end")
	}
	s.do("read last=1 follow=1", "ok")
	s.reads(len(all)-1, all[len(all)-1])
	s.reads(len(all), s.appendMixed()...)
}

// A proxy damages the first frames in three ways. A client that asks for none passes too.
func aDamagedFrameIsNeverAnEntry(s *session) {
	all := s.appendMixed()
	var damaged atomic.Int64
	s.behindGRPC(func(string) int64 { return -1 }, grpc.StreamInterceptor(func(server any, in grpc.ServerStream, call *grpc.StreamServerInfo, pass grpc.StreamHandler) error {
		if call.FullMethod != api.Log_Read_FullMethodName {
			return pass(server, in)
		}
		return pass(server, &damaging{ServerStream: in, damaged: &damaged})
	}))
	s.do("read", "ok")
	s.reads(0, all...)
	s.do("next", "end")
	if n := damaged.Load(); 0 < n && n <= int64(len(damages)) {
		s.fail(false, "the client took a frame that had damage number %d", n)
	}
}

var damages = []func(*api.Piece){
	func(p *api.Piece) { p.Zstd[slices.Index(p.Zstd, 'a')] = 'x' }, // Only the checksum shows this.
	func(p *api.Piece) { p.PlainSize++ },
	func(p *api.Piece) { p.PlainSize = math.MaxUint32 },
}

// A damaging stream counts the streams that have had a frame, and damages the first frame of the first few.
type damaging struct {
	grpc.ServerStream
	damaged *atomic.Int64
	done    bool
}

func (d *damaging) SendMsg(message any) error {
	response := new(api.ReadResponse)
	if encoded, err := proto.Marshal(message.(proto.Message)); err != nil {
		return err
	} else if err := proto.Unmarshal(encoded, response); err != nil {
		return err
	}
	if i := slices.IndexFunc(response.Pieces, func(p *api.Piece) bool { return len(p.Zstd) > 0 }); i >= 0 && !d.done {
		d.done = true
		if n := d.damaged.Add(1); n <= int64(len(damages)) {
			damages[n-1](response.Pieces[i])
		}
	}
	return d.ServerStream.SendMsg(response)
}
