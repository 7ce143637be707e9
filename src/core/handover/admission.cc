#include "core/handover/admission.h"

#include "wire/reasons.h"

namespace pageferry {
namespace {

wire::Reject reject(bool for_good, std::string_view reason) { return {for_good, reason}; }

bool has_stayed(const std::optional<Past>& past, Role role) {
  return past && past->role == role && past->ending && stays_at_source(*past->ending);
}

bool has_taken_vm(const Past& past) { return past.has_run || past.ending == Stage::kCompleted; }

// Whether a source that has left the attempt `after` has nothing to learn from `past`. An attempt
// that was begun for this very retry has used it up, so the source has to hear how that ended.
bool is_behind(const Past& past, AttemptId after) {
  if (!past.ending) return true;
  if (past.attempt == after) return past.ending != Stage::kCompleted;
  return stays_at_source(*past.ending) && past.followed && past.followed != after;
}

}  // namespace

Route route_hello(const wire::Hello& hello, std::string_view peer,
                  std::span<const Record> under_way, const std::optional<Past>& past) {
  if (!hello.has_common_version()) {
    return reject(
        true, fmt::format("the destination speaks versions {} to {} of the protocol, and "
                          "the source {} to {}; upgrade the older, which is the {}",
                          wire::kOldestVersion, wire::kVersion, hello.oldest_version, hello.version,
                          hello.version < wire::kOldestVersion ? "source" : "destination"));
  }
  if (only_asks(hello.purpose)) {
    bool knows_end = past && past->ending && past->role == Role::kDestination && past->peer == peer;
    return knows_end ? Route(TellEnding{}) : AnswerDryRun{};
  }

  // To any other peer, a migration looks just like one that we have never heard of.
  auto is_meant = [&](std::string_view its_peer, AttemptId attempt) {
    return its_peer == peer && (hello.attempt == AttemptId{} || hello.attempt == attempt);
  };
  // What is on the disk is then no news to the source.
  bool replaces_past = hello.after && hello.may_begin && hello.attempt == AttemptId{} && past &&
                       past->role == Role::kDestination && past->peer == peer &&
                       is_behind(*past, *hello.after);
  bool id_is_taken = past && !replaces_past;
  for (size_t index = 0; index < under_way.size(); ++index) {
    const Record& record = under_way[index];
    if (record.id != hello.id) continue;
    if (record.role == Role::kSource) return reject(true, "that is this very host; name another");
    if (is_meant(record.peer.view(), record.attempt)) return JoinMigration{index};
    id_is_taken = true;
  }
  if (past && past->ending && past->role == Role::kDestination && !replaces_past &&
      is_meant(past->peer, past->attempt)) {
    return TellEnding{};
  }
  if (id_is_taken || !hello.may_begin) {
    return reject_for(wire::Refusal::kNoRecord);
  }
  return BeginMigration{};
}

Result<std::optional<Stage>> reattach(const Record& record, std::span<const Record> under_way,
                                      const std::optional<Past>& past) {
  for (const Record& other : under_way) {
    if (other.id == record.id && other.attempt == record.attempt) {
      return fail(Error::Kind::kRefused, "its migration is still held by its last connection");
    }
  }
  // While its VMM was stalled, another attempt has taken the VM.
  if (record.role == Role::kDestination && record.stage < Stage::kHandedOver && past &&
      has_taken_vm(*past) && past->attempt != record.attempt) {
    return Stage::kFailed;
  }
  if (has_ended(record.stage) || !has_stayed(past, record.role)) return std::nullopt;
  // A source's ending is in its ledger before it is on the disk.
  if (record.role == Role::kSource) {
    return fail(Error::Kind::kRefused, "its ledger revives a migration that has ended");
  }
  // While its VMM was stalled, the migration may have begun anew and failed, as both hosts now say.
  return record.stage < Stage::kPaused ? past->ending : std::nullopt;
}

bool may_overwrite(const std::optional<Past>& past, const Past& news) {
  if (!past || !past->ending) return true;
  // An attempt that the source never chose must not erase the word that the VM has arrived.
  if (past->ending == Stage::kCompleted) return false;
  if (past->has_run && past->attempt != news.attempt && !has_taken_vm(news)) return false;
  // A restarted agent knows less of an ending than the one that saw it.
  return past->attempt != news.attempt || past->ending != news.ending;
}

}  // namespace pageferry
