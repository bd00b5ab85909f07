package replica

import (
	"encoding/binary"
	"encoding/json"
)

// Every entry that a replica writes begins with the magic and a kind. A command is
//
//	ff 53 52 | 01 | proposer (8 bytes) | sequence (8) | the command
//
// in little-endian. The other kinds are messages between replicas, and are followed
// by JSON. An entry without the magic was appended by mistake, and is ignored, as is
// a malformed one. An unknown kind comes from a later version, and stops the replica.
const (
	magic      = "\xffSR"
	headerSize = len(magic) + 1 + 8 + 8
)

type kind byte

const (
	kindForeign kind = iota
	kindCommand
	kindCheck
	kindReport
	kindClaim
	kindCorrection
	kindStuck
	kindSaved
	kindBehind
)

func parseEntry(raw []byte) (k kind, body []byte) {
	if len(raw) <= len(magic) || string(raw[:len(magic)]) != magic {
		return kindForeign, nil
	}
	k = kind(raw[len(magic)])
	if k == kindCommand && len(raw) < headerSize {
		return kindForeign, nil
	}
	return k, raw[len(magic)+1:]
}

func appendCommand(buffer []byte, proposer, sequence uint64, command []byte) []byte {
	buffer = append(append(buffer, magic...), byte(kindCommand))
	buffer = binary.LittleEndian.AppendUint64(buffer, proposer)
	buffer = binary.LittleEndian.AppendUint64(buffer, sequence)
	return append(buffer, command...)
}

func parseCommand(body []byte) (proposer, sequence uint64, command []byte) {
	return binary.LittleEndian.Uint64(body), binary.LittleEndian.Uint64(body[8:]), body[16:]
}

func encodeMessage(k kind, message any) []byte {
	body, _ := json.Marshal(message) // Messages hold only numbers and strings.
	return append(append([]byte(magic), byte(k)), body...)
}

func parseMessage[M any](body []byte) (message M, ok bool) {
	ok = json.Unmarshal(body, &message) == nil
	return message, ok
}
