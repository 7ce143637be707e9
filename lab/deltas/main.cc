#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "deltas/contest.h"
#include "os/fd.h"

namespace pageferry::deltas {
namespace {

using Memory = std::span<const std::byte>;

// It stays mapped until the program ends. Without a file it is all zeros.
Result<Memory> map(int file, size_t bytes) {
  int flags = MAP_PRIVATE | MAP_POPULATE | (file < 0 ? MAP_ANONYMOUS : 0);
  void* start = ::mmap(nullptr, bytes, PROT_READ, flags, file, 0);
  if (start == MAP_FAILED) return fail_errno("map a snapshot");
  return Memory(static_cast<const std::byte*>(start), bytes);
}

Result<Memory> load(const std::string& path) {
  Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return fail_errno("open {}", path);
  return map(file.get(), ::lseek(file.get(), 0, SEEK_END));
}

Result<> run(const std::string& old_path, const std::string& new_path) {
  Memory newer = PF_TRY(load(new_path));
  Snapshots snapshots(PF_TRY(old_path.empty() ? map(-1, newer.size()) : load(old_path)), newer);
  for (const Way& way :
       {Way{"whole", false}, Way{"whole+lz4", false, lz4()}, Way{"whole+zstd", false, zstd()},
        Way{"shipped", true}, Way{"shipped+lz4", true, lz4()}, Way{"shipped+zstd", true, zstd()}}) {
    if (way.patches && old_path.empty()) continue;
    Result<Score> score = play(way, snapshots);
    if (!score) return fail("{}: {}", way.name, score.error().message);
    nlohmann::json line = {{"name", way.name},
                           {"blocks", snapshots.dirty.size()},
                           {"forward_bytes", score->forward_bytes},
                           {"back_bytes", score->back_bytes},
                           {"retries", score->retries},
                           {"tagging_ns", score->tagging.count()},
                           {"source_ns", score->source.count()},
                           {"destination_ns", score->destination.count()}};
    fmt::print("{}\n", line.dump());
  }
  return {};
}

}  // namespace
}  // namespace pageferry::deltas

int main(int argc, char** argv) {
  std::string old_path;
  std::string new_path;
  CLI::App app("Sends the blocks in which two snapshots differ, in several ways, and checks each.");
  app.add_option("--old", old_path, "What the destination holds [nothing, as in a first pass]");
  app.add_option("--new", new_path, "What the source holds")->required();
  CLI11_PARSE(app, argc, argv);

  pageferry::Result<> result = pageferry::deltas::run(old_path, new_path);
  if (!result) fmt::print(stderr, "pageferry-deltas: {}\n", result.error().message);
  return result ? 0 : 1;
}
