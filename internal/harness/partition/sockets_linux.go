package partition

import (
	"encoding/binary"
	"fmt"

	"golang.org/x/sys/unix"
)

// findSockets returns those of the calls that are open, by what their descriptors link to.
//
// It asks the kernel for each socket by its addresses, as sock_diag(7) describes. A search of /proc/net/tcp
// can take seconds on a busy machine. The nodes then hang up and dial again, their closed sockets make
// the table longer, and no connection ever gets through.
func findSockets(calls []addressPair) (map[string]addressPair, error) {
	kernel, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return nil, err
	}
	defer unix.Close(kernel)
	sockets, answer := map[string]addressPair{}, make([]byte, 4096)
	for _, call := range calls {
		if err := unix.Sendto(kernel, diagRequest(call), 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}); err != nil {
			return sockets, err
		}
		n, _, err := unix.Recvfrom(kernel, answer, 0) // The answer is there once Sendto has returned.
		if err != nil {
			return sockets, err
		}
		// An inet_diag_msg ends with the inode, which is zero for a socket that has been closed.
		const inodeAt = unix.NLMSG_HDRLEN + 68
		if n >= inodeAt+4 && binary.NativeEndian.Uint16(answer[4:]) == unix.SOCK_DIAG_BY_FAMILY {
			if inode := binary.NativeEndian.Uint32(answer[inodeAt:]); inode != 0 {
				sockets[fmt.Sprintf("socket:[%d]", inode)] = call
			}
		}
	}
	return sockets, nil
}

// diagRequest is a netlink header and an inet_diag_req_v2 for the calling end of a connection.
func diagRequest(call addressPair) []byte {
	const all, length = ^uint32(0), unix.NLMSG_HDRLEN + 56
	var source, destination [16]byte
	copy(source[:], call.caller.Addr().Unmap().AsSlice())
	copy(destination[:], call.callee.Addr().Unmap().AsSlice())
	request, _ := binary.Append(nil, binary.NativeEndian, unix.NlMsghdr{Len: length, Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST})
	request, _ = binary.Append(request, binary.BigEndian, struct {
		Family, Protocol, Extensions, Padding uint8
		States                                uint32
		SourcePort, DestinationPort           uint16
		Source, Destination                   [16]byte
		Interface                             uint32
		Cookie                                [2]uint32
	}{
		Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, States: all,
		SourcePort: call.caller.Port(), DestinationPort: call.callee.Port(), Source: source, Destination: destination, Cookie: [2]uint32{all, all},
	})
	return request
}
