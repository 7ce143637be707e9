#include "link/packets/datagram.h"

#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <functional>
#include <numeric>

namespace pageferry::link {
namespace {

// The kernel trusts a packet whose checksum is left to the device, so TCP's is never computed.
constexpr uint8_t kNeedsChecksum = 1;
constexpr uint8_t kNotSegmented = 0;
constexpr size_t kMaxOptionsBytes = 40;

uint64_t bytes_of(std::span<const Packet> run) {
  return std::transform_reduce(run.begin(), run.end(), uint64_t{0}, std::plus(),
                               std::mem_fn(&Packet::bytes));
}

void set_length(iphdr& ip, size_t bytes) {
  ip.tot_len = htons(bytes);
  ip.check = 0;
  auto words = std::bit_cast<std::array<uint16_t, sizeof(iphdr) / 2>>(ip);
  uint32_t sum = std::accumulate(words.begin(), words.end(), 0U);
  while (sum > UINT16_MAX) sum = (sum & UINT16_MAX) + (sum >> 16);
  ip.check = ~sum;
}

}  // namespace

bool Datagram::read_from(const Fd& tun, bool with_payload) {
  constexpr size_t kSkipped = offsetof(Headers, offload);
  has_payload_ = with_payload;
  size_t bytes = with_payload ? sizeof frame_ : sizeof(Headers) + kMaxOptionsBytes;
  while (::read(tun.get(), reinterpret_cast<char*>(&frame_) + kSkipped, bytes - kSkipped) > 0) {
    if (ip().version == 4 && ip().ihl * 4 == sizeof(iphdr) && ip().protocol == IPPROTO_TCP) {
      return true;
    }
  }
  return false;
}

uint32_t Datagram::sequence_of(const Packet& packet) {
  return ntohl(packet.datagram->tcp().seq) + packet.offset;
}

iovec Datagram::payload_of(const Packet& packet) {
  static std::array<std::byte, IP_MAXPACKET> zeros;
  Datagram& whole = *packet.datagram;
  if (!whole.has_payload_) return {zeros.data(), packet.bytes};
  return {&whole.frame_.rest[whole.options_bytes() + packet.offset], packet.bytes};
}

bool Datagram::can_join(std::span<const Packet> run, const Packet& next) {
  constexpr uint64_t kMostPayload =
      IP_MAXPACKET - sizeof(iphdr) - sizeof(tcphdr) - kMaxOptionsBytes;
  auto is_plain_data = [](const Packet& packet) {
    return packet.bytes > 0 && (packet.datagram->tcp().th_flags & ~TH_PUSH) == TH_ACK;
  };
  const Packet& last = run.back();
  return run.size() < kMostJoined && is_plain_data(last) && is_plain_data(next) &&
         sequence_of(next) - sequence_of(last) == last.bytes &&
         bytes_of(run) + next.bytes <= kMostPayload;
}

void Datagram::write(const Fd& tun, std::span<const Packet> run) {
  const Packet& last = run.back();
  Datagram& model = *last.datagram;
  uint64_t bytes = bytes_of(run);
  Headers headers = model.frame_.headers;
  headers.offload.header_bytes = sizeof(iphdr) + sizeof(tcphdr) + model.options_bytes();
  set_length(headers.ip, headers.offload.header_bytes + bytes);
  headers.tcp.seq = htonl(sequence_of(run.front()));
  if (last.offset + last.bytes < model.payload_bytes()) headers.tcp.fin = headers.tcp.psh = 0;
  if (bytes <= model.segment_bytes()) headers.offload.gso_type = kNotSegmented;

  constexpr size_t kSkipped = offsetof(Headers, offload);
  std::array<iovec, 2 + kMostJoined> parts;
  parts[0] = {reinterpret_cast<char*>(&headers) + kSkipped, sizeof headers - kSkipped};
  parts[1] = {model.frame_.rest.data(), model.options_bytes()};
  std::ranges::transform(run, &parts[2], payload_of);
  // A host that will not take a packet has lost it.
  std::ignore = ::writev(tun.get(), parts.data(), static_cast<int>(2 + run.size()));
}

void Datagram::make_reset(uint32_t from, uint16_t from_port, uint32_t to, uint16_t to_port,
                          uint32_t sequence) {
  auto& [padding, offload, ip, tcp] = frame_.headers = {};
  offload = {.flags = kNeedsChecksum,
             .checksum_start = sizeof ip,
             .checksum_offset = offsetof(tcphdr, check)};
  ip.version = 4;
  ip.ihl = sizeof ip / 4;
  ip.ttl = IPDEFTTL;
  ip.protocol = IPPROTO_TCP;
  ip.saddr = from;
  ip.daddr = to;
  set_length(ip, sizeof ip + sizeof tcp);
  tcp.source = from_port;
  tcp.dest = to_port;
  tcp.seq = htonl(sequence);
  tcp.doff = sizeof tcp / 4;
  tcp.rst = 1;
}

uint32_t Datagram::payload_bytes() const {
  return ntohs(ip().tot_len) - sizeof(iphdr) - sizeof(tcphdr) - options_bytes();
}

uint32_t Datagram::segment_bytes() const {
  const Offload& offload = frame_.headers.offload;
  return offload.gso_type == kNotSegmented ? std::max(payload_bytes(), 1U) : offload.gso_size;
}

std::optional<Instant> Datagram::stamp(Instant read_at) const {
  // Linux puts the option first, or in a SYN behind two others. Either way it is aligned so.
  struct Option {
    std::array<uint8_t, 2> before;
    uint8_t kind;
    uint8_t length;
    uint32_t microseconds;
  } option{};
  size_t offset = tcp().syn ? TCPOLEN_MAXSEG : 0;
  if (options_bytes() < offset + TCPOLEN_TSTAMP_APPA) return std::nullopt;
  std::memcpy(&option, &frame_.rest[offset], sizeof option);
  if (option.kind != TCPOPT_TIMESTAMP || option.length != TCPOLEN_TIMESTAMP) return std::nullopt;
  // It wraps every 71 minutes, so only its age is of use.
  auto age = static_cast<int32_t>(read_at.time_since_epoch() / 1us - ntohl(option.microseconds));
  return age < 0 ? std::nullopt : std::optional(read_at - age * 1us);
}

DatagramPool::DatagramPool(size_t ready) {
  while (free_.size() < ready) free_.push_back(std::make_unique<Datagram>());
}

std::shared_ptr<Datagram> DatagramPool::take() {
  std::unique_ptr<Datagram> datagram;
  if (std::lock_guard lock(mutex_); !free_.empty()) {
    datagram = std::move(free_.back());
    free_.pop_back();
  }
  if (!datagram) datagram = std::make_unique<Datagram>();
  return {datagram.release(), [this](Datagram* done) { give_back(done); }};
}

void DatagramPool::give_back(Datagram* datagram) {
  std::lock_guard lock(mutex_);
  free_.emplace_back(datagram);
}

}  // namespace pageferry::link
