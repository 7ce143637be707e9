#include "link/packets/writers.h"

#include <algorithm>

#include "link/packets/datagram.h"
#include "link/threads.h"

namespace pageferry::link {

Writers::Writers(uint32_t threads, bool spin) {
  for (uint32_t index = 0; index < threads; ++index) writers_.emplace_back(index + 1, spin);
}

void Writers::write(const Fd& tun, Packet packet, Turn& turn) {
  Job job{&tun, std::move(packet)};
  if (writers_.empty()) {
    carry_out(job);
    return lateness_.record(job.late);
  }
  if (writers_[turn.writer].done >= turn.number && writers_[turn.writer].backlog() > 0) {
    turn.writer = std::ranges::min_element(writers_, {}, &Writer::backlog) - writers_.begin();
  }
  Writer& writer = writers_[turn.writer];
  do {
    collect(writer);
  } while (writer.given - writer.collected >= kSlots - 1);  // The last slot is for the end.
  writer.give(std::move(job));
  turn.number = writer.given;
}

const Lateness& Writers::lateness() {
  for (Writer& writer : writers_) collect(writer);
  return lateness_;
}

void Writers::carry_out(Job& job) {
  job.late = now() - job.packet.at;
  job.packet.datagram->write_to(*job.tun, job.packet.offset, job.packet.bytes);
}

void Writers::collect(Writer& writer) {
  for (uint64_t done = writer.done; writer.collected < done; ++writer.collected) {
    Job& job = writer.jobs[writer.collected % kSlots];
    lateness_.record(job.late);
    job.packet.datagram.reset();
  }
}

void Writers::Writer::give(Job job) {
  jobs[given % kSlots] = std::move(job);
  ++given;
  given.notify_one();
}

void Writers::Writer::run(uint32_t core, bool spin) {
  if (spin) take_core(core);
  for (uint64_t next = 0;; done = ++next) {
    while (given == next) {
      if (!spin) given.wait(next);
    }
    Job& job = jobs[next % kSlots];
    if (job.tun == nullptr) return;
    carry_out(job);
  }
}

}  // namespace pageferry::link
