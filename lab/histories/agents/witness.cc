// The VMM and guest of the agents' history. It shares nothing with lab/guest, so that no mistake
// there can hide a breach here.
//
// usage: pageferry-witness FOLDER HOST boot|incoming, with $PAGEFERRY_VM and $PAGEFERRY_VMM_SOCKET.
// FOLDER/VM.spec describes the VM, and FOLDER/VM.truth holds a hash of what was last written to
// each block. That file is outside the VM, and all its VMMs map it. Each block is compared with its
// hash before it is touched. Events go to FOLDER/control as lines of JSON, and commands come from
// there.
#include <fcntl.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdarg>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <map>
#include <mutex>
#include <sstream>
#include <string>
#include <thread>
#include <vector>

#include "pageferry.h"

using u64 = uint64_t;
constexpr u64 kBlock = 4096, kWords = 512, kChunk = 64, kMostVcpus = 320;

struct Truth {
  std::atomic<u64> runner, resumes, seed;
  std::atomic<u64> ops[kMostVcpus];
  struct {
    u64 now, before;
  } hash[];
};
struct Region {
  char* base;
  u64 bytes, page, offset, first;
  int fd;
};

std::map<std::string, u64> spec;
std::vector<Region> regions;
Truth* truth;
u64 blocks, vcpus, me, zero_hash, ring_blocks, hot_percent;
int control;
std::atomic<pageferry_vm*> vm;
std::atomic<bool> runs, should_run, arriving, lent_to, detached, discarded;
std::atomic<int> active;
std::atomic<u64> wrongs, reads, writes, missing_reads, here_reads;
std::mutex run_mutex;

double now() {
  timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec + t.tv_nsec / 1e9;
}
__attribute__((format(printf, 2, 3))) void tell(const char* what, const char* format = " ", ...) {
  char more[700], line[900];
  va_list args;
  va_start(args, format);
  vsnprintf(more, sizeof more, format, args);
  va_end(args);
  std::replace(more, more + strlen(more), '\'', '"');
  int size = snprintf(line, sizeof line, "{\"t\":%.6f,\"what\":\"%s\"%s%s}\n", now(), what,
                      *more == ' ' ? "" : ",", more);
  send(control, line, size, MSG_NOSIGNAL);
}
void tell_counts() {
  tell("counts", "'reads':%lu,'writes':%lu,'missing_reads':%lu,'here_reads':%lu", reads.exchange(0),
       writes.exchange(0), missing_reads.exchange(0), here_reads.exchange(0));
}
[[noreturn]] void leave(int code) {
  tell_counts();
  tell("exit", "'code':%d", code);
  _exit(code);
}

inline u64 mix(u64 x) {
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
  x = (x ^ x >> 27) * 0x94d049bb133111eb;
  return x ^ x >> 31;
}
// Each step is a bijection of its lane, so no change of one word can go unseen.
u64 hash(const void* block) {
  u64 words[kWords], lane[4] = {1, 2, 3, 4};
  memcpy(words, block, kBlock);
  for (u64 i = 0; i < kWords; i += 4) {
    for (int j = 0; j < 4; ++j) {
      u64 x = (lane[j] ^ words[i + j]) * 0x9e3779b97f4a7c15;
      lane[j] = (x ^ x >> 29) + 0x632be59bd9b4e019;
    }
  }
  return mix(mix(mix(mix(lane[0]) + lane[1]) + lane[2]) + lane[3]);
}
void noise(char* into, u64 bytes, u64 seed) {
  for (u64 i = 0; i < bytes; i += 8) {
    u64 x = mix(seed + i);
    memcpy(into + i, &x, std::min<u64>(8, bytes - i));
  }
}

Region& region_of(u64 id) {
  return *std::find_if(regions.rbegin(), regions.rend(), [&](Region& r) { return id >= r.first; });
}
char* address(u64 id) { return region_of(id).base + (id - region_of(id).first) * kBlock; }
u64 file_offset(u64 id) { return region_of(id).offset + (id - region_of(id).first) * kBlock; }
bool is_thin(u64 id) {
  static bool thin = spec["thin"];
  return thin && id >= ring_blocks && mix(id / 512 + truth->seed) % 2;
}
// Memory is hot or cold by 8 MiB, so that a VM with little that is hot has long clean runs.
bool is_hot(u64 id) { return mix(id / 2048 + truth->seed) % 100 < hot_percent; }

bool check(const char* where, const void* block, u64 id) {
  u64 found = hash(block);
  if (found == truth->hash[id].now) return true;
  if (wrongs++ < 5) {
    tell("wrong",
         "'where':'%s','block':%lu,'of':%lu,'page':%lu,'zeros':%d,'stale':%d,'arriving':%d,'"
         "discarded':%d",
         where, id, blocks, region_of(id).page, found == zero_hash, found == truth->hash[id].before,
         arriving.load(), discarded.load());
  }
  return false;
}
void note_written(u64 id, u64 new_hash) {
  auto& known = truth->hash[id];
  if (new_hash != known.now) known = {new_hash, known.now};
}
void check_syscall(bool worked) {
  if (!worked && !detached && wrongs++ < 5) tell("wrong", "'where':'syscall','errno':%d", errno);
}

// ---- Callbacks. Each tells of its call and return, and can be told to be slow or to fail.

std::mutex plants_mutex;
std::map<std::string, int> slow_ms, failures;
std::atomic<int> callbacks_running;

struct Callback {
  Callback(const char* called, bool is_quiet = false) : name(called), quiet(is_quiet) {
    if (callbacks_running++ > 0) tell("overlap", "'name':'%s'", name);
    if (!quiet) tell("call", "'name':'%s'", name);
    std::lock_guard lock(plants_mutex);
    delay = slow_ms[name];
    if (quiet) slow_ms[name] = 0;
    if (failures[name] > 0) fails = failures[name]--;
  }
  ~Callback() {
    if (delay > 0 && quiet) tell("hangs", "'name':'%s'", name);
    if (delay > 0) usleep(delay * 1000);
    if (!quiet || fails) tell("return", "'name':'%s','failed':%d", name, fails);
    --callbacks_running;
  }
  const char* name;
  bool quiet, fails = false;
  int delay;
};

u64 pages_not_here() {
  u64 count = 0;
  while (!vm) usleep(100);
  for (Region& r : regions)
    for (u64 at = 0; at < r.bytes; at += r.page) count += !pageferry_page_is_here(vm, r.base + at);
  return count;
}
// How much has been taken out of the userfaultfd. This only shows what the run has covered.
u64 opened_bytes() {
  if (regions[0].page == kBlock) return 0;
  std::ifstream smaps("/proc/self/smaps");
  u64 bytes = 0, start = 0, end = 0;
  for (std::string line; getline(smaps, line);) {
    if (line.find("memfd:ram-") != line.npos) sscanf(line.c_str(), "%lx-%lx", &start, &end);
    if (!line.starts_with("VmFlags:")) continue;
    if (line.find(" ui") == line.npos) bytes += end - start;
    start = end = 0;
  }
  return bytes;
}
void halt() {
  runs = false;
  while (active) usleep(50);
}
void go() {
  u64 runner = 0;
  ++truth->resumes;
  if (!truth->runner.compare_exchange_strong(runner, me) && runner != me)
    tell("twice", "'other':%lu", runner);
  should_run = runs = true;
}
int on_pause(void*) {
  Callback callback("pause");
  std::lock_guard lock(run_mutex);
  should_run = false;
  halt();
  u64 runner = me;
  truth->runner.compare_exchange_strong(runner, 0);
  return callback.fails;
}
// The state is the vCPUs' counts of operations, and filling that follows from them.
std::vector<u64> state_of(std::vector<u64> state) {
  state.resize(vcpus + 1 + spec["state_bytes"] / 8);
  for (u64 i = vcpus + 1; i < state.size(); ++i) state[i] = mix(i + state[0] + state[vcpus]);
  return state;
}
std::vector<u64> present_counts() {
  std::vector<u64> counts(truth->ops, truth->ops + vcpus);
  counts.push_back(truth->resumes);
  return counts;
}
int on_save(void*, pageferry_state* into) {
  Callback callback("save");
  std::vector<u64> state = state_of(present_counts());
  return pageferry_state_append(into, state.data(), state.size() * 8) || callback.fails;
}
std::vector<u64> loaded;
int on_load(void*, const void* bytes, size_t length) {
  Callback callback("load");
  std::vector<u64> state(std::max(length / 8, vcpus + 1));
  memcpy(state.data(), bytes, length / 8 * 8);
  if (length != state.size() * 8 || state != state_of(state)) tell("wrong", "'where':'state'");
  loaded.assign(state.begin(), state.begin() + vcpus + 1);
  for (int i = 0; i < 3 && state[0] % 2; ++i) {
    u64 id = mix(state[0] + i) % blocks, copy[kWords];
    memcpy(copy, address(id), kBlock);
    // If the source has run the VM again, this copy is rightly old.
    if (hash(copy) != truth->hash[id].now && truth->resumes == state[vcpus])
      check("load", copy, id);
  }
  return callback.fails;
}
int on_resume(void*) {
  Callback callback("resume");
  if (callback.fails) return 1;
  std::lock_guard lock(run_mutex);
  if (!loaded.empty()) {
    if (loaded != present_counts()) tell("wrong", "'where':'old state'");
    tell("runs", "'pages_not_here':%lu,'opened_bytes':%lu", pages_not_here(),
         lent_to ? 0 : opened_bytes());
    loaded.clear();
  }
  go();
  return 0;
}
void on_ended(void*, pageferry_ending ending) {
  const char* names[] = {"", "moved", "stayed", "arrived", "discarded"};
  if (ending != PAGEFERRY_DISCARDED && callbacks_running > 0) tell("overlap", "'name':'ended'");
  if (ending == PAGEFERRY_ARRIVED) arriving = false;
  if (ending == PAGEFERRY_DISCARDED) discarded = true;
  tell("ended", "'ending':'%s','runs':%d", names[ending], should_run.load());
  if (ending == PAGEFERRY_STAYED || ending == PAGEFERRY_ARRIVED) return;
  // A VMM that is slow to exit lets its vCPUs go on, and they must still read nothing wrong.
  u64 linger_ms = spec["linger_ms"];
  if (linger_ms == 0) leave(0);
  std::thread([=] { usleep(linger_ms * 1000), leave(0); }).detach();
}

// ---- The dirty log and the throttle.

std::vector<std::atomic<u64>> dirty;
std::atomic<bool> log_is_on;
std::atomic<int> blocks_to_hide;
std::atomic<u64> limit_rate, limit_percent;
std::atomic<double> budget_until;

bool mark(u64 id) { return !(dirty[id / 64].fetch_or(1ull << id % 64) >> id % 64 & 1); }
int log_start(void*) {
  Callback callback("start");
  if (callback.fails) return 1;
  for (auto& word : dirty) word = spec["log"] == 2 ? ~0ull : 0;
  log_is_on = true;
  return 0;
}
int log_collect(void*, size_t region, uint64_t offset, uint64_t length, uint64_t* bitmap) {
  Callback callback("collect", true);
  static bool lazy = spec["lazy"];
  if (!log_is_on || offset % (256 << 10) || length > 1 << 30 ||
      offset + length > regions.at(region).bytes)
    tell("bad_collect", "'on':%d,'offset':%lu,'length':%lu", log_is_on.load(), offset, length);
  if (callback.fails) {
    for (auto& word : dirty) word = 0;
    return 1;
  }
  u64 first = regions[region].first + offset / kBlock, salt = mix(now() * 1e9);
  for (u64 i = 0; i < length / kBlock; ++i) {
    u64 id = first + i, bit = 1ull << id % 64;
    if (!(dirty[id / 64].load(std::memory_order_relaxed) & bit)) continue;
    if (lazy && should_run && mix(id / 64 + salt) % 5 == 0) continue;
    dirty[id / 64] &= ~bit;
    if (!should_run && blocks_to_hide > 0) {
      --blocks_to_hide;
      continue;
    }
    bitmap[i / 64] |= 1ull << i % 64;
  }
  return 0;
}
void log_stop(void*) {
  Callback callback("stop");
  log_is_on = false;
}
int limit(u64 rate, u64 percent) {
  Callback callback("limit", (limit_rate || limit_percent) && should_run);
  limit_rate = rate, limit_percent = percent;
  return 0;
}
void lift(void*) {
  Callback callback("lift");
  limit_rate = limit_percent = 0;
  budget_until = 0;
}
void obey_throttle(u64 fresh_blocks, double worked) {
  double until = 0;
  if (u64 rate = limit_rate; rate && fresh_blocks) {
    double old = budget_until;
    do until = std::max(old, now() - .002) + 1. * fresh_blocks * kBlock / rate;
    while (!budget_until.compare_exchange_weak(old, until));
  }
  if (u64 percent = limit_percent) until = now() + worked * (100 - percent) / percent;
  while (now() < until && (limit_rate || limit_percent)) usleep(500);
}

// ---- The guest: a database. A chunk belongs to one vCPU, and the first may rewrite a ring.

struct Vcpu {
  u64 index, seed, cursor = 0, undo_id = ~0ull;
  int scratch = memfd_create("scratch", 0);
  alignas(64) char copy[kBlock], undo[kBlock];
  bool untracked = spec["flags"] & PAGEFERRY_UNTRACKED_WRITES;

  u64 random() { return mix(seed += 0x9e3779b97f4a7c15); }

  u64 pick() {
    u64 first = ring_blocks / kChunk, workers = vcpus - !!ring_blocks;
    u64 mine = std::max<u64>(((blocks + kChunk - 1) / kChunk - first) / workers, 1), id = 0;
    bool wants_hot = random() % 2;
    for (int tries = 0; tries < 30; ++tries) {
      u64 nth = random() % 100 < 70 ? random() % (mine + 1)
                                    : mix(random() % 6 + index * 100 + truth->seed) % mine;
      id = (first + nth * workers + index - !!ring_blocks) * kChunk + random() % kChunk;
      if (id < blocks && (!wants_hot || is_hot(id))) break;
    }
    return id;
  }

  void read(u64 id) {
    char* at = address(id);
    if (arriving && vm && !detached) {
      bool here = pageferry_page_is_here(vm, at);
      missing_reads += !here;
      // The file does not trap, so it shows whether the page really is here.
      if (here && !lent_to && pread(region_of(id).fd, copy, kBlock, file_offset(id)) == kBlock &&
          (hash(copy) == truth->hash[id].now ||
           (usleep(1000), !discarded && pageferry_page_is_here(vm, at)))) {
        ++here_reads, check("is_here", copy, id);
      }
    }
    u64 how = random() % 20;
    if (how == 0) {  // The kernel touches it first.
      bool worked =
          pwrite(scratch, at, kBlock, 0) == kBlock && pread(scratch, copy, kBlock, 0) == kBlock;
      check_syscall(worked);
      if (worked) return;
    }
    if (how < 3)
      __atomic_fetch_add((u64*)at + random() % kWords, 0, __ATOMIC_SEQ_CST);  // Or a store.
    memcpy(copy, at, kBlock);
  }

  // Returns how many blocks have newly entered the log.
  u64 operate(u64 id, u64 op) {
    char* at = address(id);
    Region& region = region_of(id);
    read(id);
    if (!check("vcpu", copy, id)) note_written(id, hash(copy));
    ++truth->ops[index], ++reads;
    if (id >= ring_blocks && !is_hot(id) && random() % 3000) return 0;

    u64 from = random() % (kBlock - 400), length = 8 + random() % 300, salt = random();
    u64 step = random() % 4 ? 8 * (1 + random() % 40) : 1 + random() % 200, half = from / 2 & ~7;
    bool may_go_around = !arriving && region.page == kBlock;
    auto both = [&](auto change) { change(at), change(copy); };
    if (op >= 4 && op < 12) return 0;
    if (op >= 97 && !may_go_around) return 0;
    if (op < 4) {
      both([&](char* x) { noise(x, kBlock, salt); });
    } else if (op < 52) {  // A row.
      memcpy(undo, copy, kBlock), undo_id = id;
      both([&](char* x) { noise(x + from, length, salt), noise(x, 8, salt + 1); });
    } else if (op < 62) {  // An insert shifts rows, and so does a delete.
      both([&](char* x) {
        memmove(x + half + step, x + half, kBlock - half - step), noise(x + half, step, salt);
      });
    } else if (op < 72) {
      both([&](char* x) {
        memmove(x + half, x + half + step, kBlock - half - step),
            memset(x + kBlock - step, 0, step);
      });
    } else if (op < 77) {
      both([&](char* x) { x[from] ^= 1 << salt % 8; });
    } else if (op < 80) {
      both([&](char* x) { memset(x + half, 0, std::min(length * 8, kBlock - half)); });
    } else if (op < 82) {
      both([&](char* x) { memset(x, 0, kBlock); });
    } else if (op < 86) {  // A change that may keep a slice's tag.
      both([&](char* x) {
        ((u64*)x)[from / 256 * 32] += 0xf1de83e19937733d, ++x[(from + 1024) % kBlock];
      });
    } else if (op < 91) {  // The kernel writes.
      noise(copy + from, length, salt);
      check_syscall(pwrite(scratch, copy + from, length, 0) > 0 &&
                    pread(scratch, at + from, length, 0) == ssize_t(length));
    } else if (op < 94) {  // A device writes past the page tables.
      if (!may_go_around || !untracked) return 0;
      noise(copy + from, length, salt);
      check_syscall(pwrite(region.fd, copy + from, length, file_offset(id) + from) > 0);
    } else if (op < 97) {  // Back to what it was.
      if (id != undo_id) return 0;
      both([&](char* x) { memcpy(x, undo, kBlock); });
    } else if (op == 97) {
      madvise(at, kBlock, MADV_DONTNEED);
    } else {  // A balloon.
      u64 first = id / kChunk * kChunk, count = kChunk, fresh = 0;
      if (random() % 40 || first < region.first ||
          first + count > region.first + region.bytes / kBlock)
        first = id, count = 1;
      if (fallocate(region.fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, file_offset(first),
                    count * kBlock))
        return 0;
      for (u64 i = first; i < first + count; ++i) note_written(i, zero_hash), fresh += mark(i);
      return fresh;
    }
    note_written(id, hash(copy));
    ++writes;
    return mark(id);
  }

  void run(u64 think_us, u64 ring_mb_per_s) {
    prctl(PR_SET_TIMERSLACK, 1000);
    bool is_ring = index == 0 && ring_blocks;
    for (bool told_twice = false;;) {
      if (!runs) {
        usleep(vcpus > 32 ? 5000 : 500);
        continue;
      }
      if (++active, !runs) {
        --active;
        continue;
      }
      u64 fresh = 0;
      double began = now();
      if (truth->runner != me && !told_twice)
        told_twice = true, tell("twice", "'other':%lu", truth->runner.load());
      for (int i = 0; i < (is_ring ? 64 : 8) && runs; ++i) {
        u64 op = is_ring ? 0 : random() % 100;
        u64 id = is_ring                                   ? cursor++ % ring_blocks
                 : op >= 94 && op < 97 && undo_id != ~0ull ? undo_id
                                                           : pick();
        if (id >= blocks || (is_thin(id) && random() % 400)) continue;
        double from = now();
        fresh += operate(id, op);
        if (now() - from > 3)
          tell("waited", "'from':%.6f,'block':%lu,'page':%lu", from, id, region_of(id).page);
      }
      --active;
      double worked = std::min(now() - began, .02);
      usleep(is_ring ? 64 * kBlock / ring_mb_per_s : think_us / 2 + random() % think_us);
      obey_throttle(fresh, worked);
    }
  }
};

void for_all_blocks(auto use) {
  std::vector<std::jthread> threads;
  for (u64 i = 0; i < 2; ++i)
    threads.emplace_back([=] {
      for (u64 id = blocks * i / 2; id < blocks * (i + 1) / 2; ++id) use(id);
    });
}
void fill(u64 id) {
  char block[kBlock] = {};
  if (!is_thin(id) && mix(id ^ truth->seed) % 13) {
    noise(block, mix(id) % 3 ? kBlock : kBlock / 2, mix(truth->seed + id));
    memcpy(address(id), block, kBlock);
  }
  note_written(id, hash(block));
}
// Holes are read through the file, so that they stay holes.
void verify_block(u64 id) {
  char block[kBlock];
  if (region_of(id).page == kBlock || id % 16 == 0) {
    check_syscall(pread(region_of(id).fd, block, kBlock, file_offset(id)) == kBlock);
    if (!check("verify", block, id) || truth->hash[id].now == zero_hash) return;
  }
  check("verify", address(id), id);
}
u64 foreign_mappings() {
  std::ifstream maps("/proc/self/maps");
  u64 count = 0;
  for (std::string line; getline(maps, line);) {
    char* start = (char*)stoull(line, nullptr, 16);
    for (Region& r : regions)
      count += start >= r.base && start < r.base + r.bytes && line.find("memfd:ram-") == line.npos;
  }
  return count;
}
void verify() {
  std::lock_guard lock(run_mutex);
  halt();
  for_all_blocks(verify_block);
  tell_counts();
  tell("verified", "'wrongs':%lu,'runs':%d,'pages_not_here':%lu,'foreign_mappings':%lu",
       wrongs.load(), should_run.load(), pages_not_here(), foreign_mappings());
  runs = should_run.load();
}
// Touches a page that is missing, from a thread of its own.
void probe() {
  for (u64 i = 0, first = mix(now() * 1e6) % blocks; i < blocks; i += 61) {
    char* at = address((first + i) % blocks);
    if (pageferry_page_is_here(vm, at)) continue;
    (void)*(volatile char*)at;
    return tell("probed", "'missing':1");
  }
  tell("probed", "'missing':0");
}
void break_connection() {
  for (int fd = 3; fd < 2048; ++fd) {
    int type;
    sockaddr_storage peer;
    socklen_t type_size = sizeof type, peer_size = sizeof peer;
    if (!getsockopt(fd, SOL_SOCKET, SO_TYPE, &type, &type_size) && type == SOCK_SEQPACKET &&
        !getpeername(fd, (sockaddr*)&peer, &peer_size) && peer_size > 4)
      shutdown(fd, SHUT_RDWR);
  }
}

// ---- A manager's orders, which are repeated as the header asks.

std::mutex orders_mutex;
pageferry_orders orders;
std::string orders_to;
bool steers;

void on_progress(void*, const pageferry_progress* progress) {
  static u64 last;
  if (u64 key = progress->request * 16 + progress->phase; key != last)
    last = key;
  else
    return;
  std::string why = progress->reason ? progress->reason : "";
  std::erase_if(why, [](char c) { return c == '"' || c == '\\' || c == '\''; });
  tell("phase", "'request':%lu,'phase':%d,'postcopy':%d,'reason':'%.400s'", progress->request,
       progress->phase, progress->with_postcopy, why.c_str());
}
void steer() {
  std::lock_guard lock(orders_mutex);
  if (steers && vm && !detached) pageferry_steer(vm, &orders);
}

// Returns false at "go".
bool obey(const char* line) {
  std::istringstream words(line);
  std::string command, name;
  words >> command;
  if (command == "verify") std::thread(verify).detach();
  if (command == "probe") std::thread(probe).detach();
  if (command == "hangup") break_connection();
  if (command == "lent_to") lent_to = true;
  if (command == "unmap")
    for (Region& r : regions) madvise(r.base, r.bytes, MADV_DONTNEED);
  if (command == "slow" || command == "fail" || command == "calm") {
    std::lock_guard lock(plants_mutex);
    if (command == "calm")
      slow_ms.clear(), failures.clear();
    else
      words >> name, words >> (command == "slow" ? slow_ms : failures)[name];
  }
  if (command == "steer") {
    std::unique_lock lock(orders_mutex);
    orders = {}, orders_to = "";
    steers = bool(words >> orders.flags);
    words >> orders.request >> orders.max_downtime_ms >> orders.max_bytes_per_second >> orders_to;
    orders.destination = orders_to.empty() ? nullptr : orders_to.c_str();
    lock.unlock();
    steer();
  }
  if (command == "detach") {
    std::unique_lock lock(orders_mutex);
    detached = true;
    lock.unlock();
    usleep(20000);  // So that no vCPU is left in a call with the handle.
    pageferry_detach(vm);
    usleep(100000);
    leave(0);
  }
  if (command == "power_off") {
    std::lock_guard lock(run_mutex);
    tell("power_off", "'runs':%d", should_run.load());
    if (should_run) pageferry_note_shutdown(vm, 1), leave(0);
  }
  // For the self-test.
  if (command == "hide") blocks_to_hide = 1000;
  if (command == "flip") address(blocks / 3)[77] ^= 4;
  if (command == "run") go();
  return command != "go";
}

void read_spec(const std::string& file) {
  std::ifstream in(file);
  for (std::string key; in >> key;) {
    if (key != "region") {
      in >> spec[key];
      continue;
    }
    Region r{.first = blocks};
    in >> r.bytes >> r.page;
    r.offset = r.page == kBlock ? 3 * kBlock : 0;
    blocks += r.bytes / kBlock;
    regions.push_back(r);
  }
  for (const char* key : {"thin", "lazy", "log", "flags", "state_bytes", "linger_ms"}) spec[key];
  vcpus = spec["vcpus"], hot_percent = spec["hot_percent"];
  ring_blocks = std::min(spec["ring_mib"] * 256, regions[0].bytes / kBlock / 2 / kChunk * kChunk);
  dirty = std::vector<std::atomic<u64>>(blocks / 64 + 1);
}

int main(int, char** argv) {
  std::string folder = argv[1], name = getenv("PAGEFERRY_VM");
  bool incoming = arriving = !strcmp(argv[3], "incoming");
  me = getpid();
  char zeros[kBlock] = {};
  zero_hash = hash(zeros);
  read_spec(folder + "/" + name + ".spec");

  sockaddr_un to{AF_UNIX};
  snprintf(to.sun_path, sizeof to.sun_path, "%s/control", argv[1]);
  control = socket(AF_UNIX, SOCK_STREAM, 0);
  if (connect(control, (sockaddr*)&to, sizeof to)) return 1;
  tell("hello", "'pid':%lu,'vm':'%s','host':'%s','incoming':%d", me, name.c_str(), argv[2],
       incoming);
  FILE* commands = fdopen(dup(control), "r");
  char line[200];
  while (fgets(line, sizeof line, commands) && obey(line)) {
  }
  for (int number : {SIGSEGV, SIGBUS, SIGABRT}) {
    signal(number, [](int caught) { leave(detached && caught == SIGSEGV ? 0 : 128 + caught); });
  }

  std::vector<pageferry_region> described;
  for (Region& r : regions) {
    std::string label = "ram-" + std::to_string(me) + "-";
    r.fd = memfd_create(
        label.c_str(), r.page == kBlock ? 0 : MFD_HUGETLB | unsigned(__builtin_ctzl(r.page)) << 26);
    if (r.fd < 0 || ftruncate(r.fd, r.bytes + r.offset)) leave(3);
    // Lending wants a gap above the memory, and the kernel fills a hole from its top.
    u64 room = 4 * r.bytes + (u64{64} << 30);
    void* hole = mmap(nullptr, room, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (hole == MAP_FAILED || munmap(hole, room)) leave(3);
    void* low = (void*)(((u64)hole | ((u64{1} << 30) - 1)) + 1);
    r.base = (char*)mmap(low, r.bytes, PROT_READ | PROT_WRITE, MAP_SHARED, r.fd, r.offset);
    if (r.base == MAP_FAILED) leave(3);
    described.push_back({r.base, r.bytes, r.fd, r.offset});
    if (incoming) memset(r.base, 0xA5, std::min<u64>(r.bytes, 4 << 20));  // This has to be dropped.
  }
  int file = open((folder + "/" + name + ".truth").c_str(), O_RDWR | O_CREAT, 0600);
  u64 truth_bytes = sizeof(Truth) + blocks * 16;
  if (ftruncate(file, truth_bytes)) leave(1);
  truth = (Truth*)mmap(nullptr, truth_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (!incoming) truth->seed = spec["seed"], for_all_blocks(fill), go();
  for (u64 i = 0; i < vcpus; ++i) {
    auto* vcpu = new Vcpu{i, mix(me * 1000 + i + spec["seed"])};
    std::thread(&Vcpu::run, vcpu, spec["think_us"], spec["ring_mb_per_s"]).detach();
  }

  pageferry_options options{.size = sizeof options,
                            .name = name.c_str(),
                            .regions = described.data(),
                            .region_count = described.size(),
                            .flags = unsigned(spec["flags"] | (incoming ? PAGEFERRY_INCOMING : 0)),
                            .callbacks = {on_pause, on_save, on_load, on_resume, on_ended}};
  if (spec["log"]) options.dirty_log = {log_start, log_collect, log_stop};
  if (spec["throttle"] & 1)
    options.throttle.limit_dirty_rate = [](void*, u64 rate) { return limit(rate, 0); };
  if (spec["throttle"] & 2)
    options.throttle.limit_cpu = [](void*, unsigned percent) { return limit(0, percent); };
  if (spec["throttle"]) options.throttle.lift = lift;
  if (spec["ticket"]) options.manager = {spec["ticket"], on_progress};
  if (spec["ticket"])
    std::thread([] {
      for (;; usleep(30000)) steer();
    }).detach();
  if (!(vm = pageferry_attach(&options))) {
    std::string why = pageferry_last_error();
    std::erase_if(why, [](char c) { return c == '"' || c == '\\' || c == '\''; });
    tell("refused", "'reason':'%.400s'", why.c_str());
    leave(4);
  }
  tell("attached");
  while (fgets(line, sizeof line, commands)) obey(line);
  _exit(0);
}
