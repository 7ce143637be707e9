#pragma once

#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <sys/uio.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "link/packet.h"
#include "link/threads.h"
#include "os/fd.h"

namespace pageferry::link {

// What a TUN device carries: an IPv4 packet of TCP, of up to 64 KiB. As with a NIC that offloads
// segmentation, it stands for a train of segments that each fit the MTU. Any run of those can be
// written out on its own, which is how single segments are lost.
class Datagram {
 public:
  // Returns false if nothing is waiting. It skips whatever is not TCP over IPv4.
  // Unless `with_payload`, it reads only the headers, and the payload becomes zeros.
  bool read_from(const Fd& tun, bool with_payload);

  // The most packets that are written as one.
  static constexpr size_t kMostJoined = 64;

  // Whether `next` carries on the data of `run`, and so may be written together with it.
  static bool can_join(std::span<const Packet> run, const Packet& next);

  // Writes the segments that those packets hold as one datagram, with the headers of the last, as
  // a NIC's receive offload would. Threads may write from the same datagram at once.
  static void write(const Fd& tun, std::span<const Packet> run);

  // Becomes a reset between two addresses and ports, which are in the network's byte order.
  void make_reset(uint32_t from, uint16_t from_port, uint32_t to, uint16_t to_port,
                  uint32_t sequence);

  void flip_a_bit(uint64_t offset) { frame_.rest[options_bytes() + offset] ^= std::byte{0x10}; }

  const iphdr& ip() const { return frame_.headers.ip; }
  const tcphdr& tcp() const { return frame_.headers.tcp; }
  uint8_t dscp() const { return ip().tos >> 2; }
  uint32_t payload_bytes() const;
  // The payload of each segment but the last. It is at least 1.
  uint32_t segment_bytes() const;
  // The time in TCP's timestamp option, if it has one from before `read_at`. See open_tun().
  std::optional<Instant> stamp(Instant read_at) const;

 private:
  // The kernel's virtio_net_hdr, whose header file is not valid C++.
  struct Offload {
    uint8_t flags;
    uint8_t gso_type;
    uint16_t header_bytes;
    uint16_t gso_size;
    uint16_t checksum_start;
    uint16_t checksum_offset;
  };

  struct Headers {
    uint16_t padding;  // Aligns `ip`, and is not read or written.
    Offload offload;
    iphdr ip;
    tcphdr tcp;
  };

  struct Frame {
    Headers headers;
    std::array<std::byte, IP_MAXPACKET> rest;  // TCP's options, and the payload.
  };

  uint32_t options_bytes() const { return tcp().doff * 4 - sizeof(tcphdr); }

  static uint32_t sequence_of(const Packet& packet);
  static iovec payload_of(const Packet& packet);

  bool has_payload_ = true;
  Frame frame_{};
};

// Keeps datagrams for reuse, since touching new memory takes longer than a packet may be late.
// Any thread may take them and let go of them. The pool must outlive them.
class DatagramPool {
 public:
  explicit DatagramPool(size_t ready);

  std::shared_ptr<Datagram> take();

 private:
  void give_back(Datagram* datagram);

  SpinningMutex mutex_;
  std::vector<std::unique_ptr<Datagram>> free_;
};

}  // namespace pageferry::link
