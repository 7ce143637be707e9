#include "agent/boot_guard/question_form.h"

#include <algorithm>
#include <array>
#include <sstream>

#include "os/random.h"

namespace pageferry::question_form {
namespace {

using boot_rule::Answer;
using boot_rule::Referral;
using enum Answer::Kind;

using Kinds = std::pair<Answer::Kind, wire::Whereabouts::Kind>;
constexpr std::array<Kinds, 5> kKinds{{{kNotYet, wire::Whereabouts::Kind::kNotYet},
                                       {kNever, wire::Whereabouts::Kind::kNever},
                                       {kRuns, wire::Whereabouts::Kind::kRuns},
                                       {kNotHere, wire::Whereabouts::Kind::kNotHere},
                                       {kSentOn, wire::Whereabouts::Kind::kSentOn}}};

// A rejection's reason names the next host behind one of these words.
constexpr std::string_view kSentOnWord = "sent-on";
constexpr std::string_view kLeadWord = "may-be-on";
// A question's traits have the asker behind the first of these. A line with the second may lead.
constexpr std::string_view kAsker = "=asker=";
constexpr std::string_view kCircle = "=circle=#";

std::optional<Referral> referral_in(const std::string& reason) {
  Referral next;
  std::string word;
  std::istringstream words(reason);
  words >> word >> next.address >> next.move >> std::ws;
  if ((word != kSentOnWord && word != kLeadWord) || !std::getline(words, next.peer)) return {};
  if (next.move.starts_with('#')) next.move.erase(0, 1);
  next.is_lead = word == kLeadWord;
  return next;
}

wire::Frame frame_of_version_9(const Answer& answer) {
  if (answer.kind == kRuns || answer.kind == kNotHere)
    return wire::Prospect{.runs_vm = answer.kind == kRuns};
  if (answer.kind != kSentOn)
    return wire::Reject{answer.kind == kNever, std::string_view(answer.why)};
  const auto& [move, peer, address, is_lead] = answer.next;
  const std::string text =
      fmt::format("{} {} #{} {}", is_lead ? kLeadWord : kSentOnWord, address, move, peer);
  return wire::Reject{true, std::string_view(text)};
}

Answer answer_of(const wire::Whereabouts& said) {
  const Answer::Kind kind = std::ranges::find(kKinds, said.kind, &Kinds::second)->first;
  if (kind != kSentOn) return {kind, std::string(said.why.view())};
  return {kSentOn,
          fmt::format("it has sent it on to {}", said.peer.view()),
          {.move = std::string(said.move.view()),
           .peer = std::string(said.peer.view()),
           .address = std::string(said.address.view()),
           .is_lead = said.is_lead}};
}

// Only version 9 answers with a Prospect.
Answer answer_of(const wire::Prospect& said) { return {said.runs_vm ? kRuns : kNotHere}; }

// Any version rejects a call that it does not admit. Only version 9 names the next host in a
// Reject.
Answer answer_of(const wire::Reject& said) {
  const std::string reason(said.reason.view());
  if (!said.for_good) return {kNotYet, reason};
  const std::optional<Referral> next = referral_in(reason);
  return next ? Answer{kSentOn, reason, *next} : Answer{kNever, reason};
}

}  // namespace

wire::Hello question(MigrationId id, const std::string& vm, Ticket ticket, const Asker& asker) {
  const std::string circle = asker.circle ? fmt::format("{}{}\n", kCircle, *asker.circle) : "";
  return {.id = id,
          .epoch = wire::kLastEpoch,
          .vm = std::string_view(vm),
          .shapes = {{kBlockBytes, kBlockBytes}},
          .ticket = ticket,
          .traits = fmt::format("{}{}{} {}", circle, kAsker, asker.port, asker.host),
          .purpose = wire::Purpose::kDryRun};
}

wire::Hello question_by_nobody(const std::string& vm, Ticket ticket) {
  wire::Hello hello = question(draw_random<MigrationId>(), vm, ticket, {});
  hello.traits.clear();
  return hello;
}

std::optional<Asker> asker_in(const wire::Hello& question) {
  Asker asker;
  std::string_view text = question.traits;
  const size_t end = text.find('\n');
  if (text.starts_with(kCircle) && end != std::string_view::npos) {
    asker.circle = text.substr(kCircle.size(), end - kCircle.size());
    text.remove_prefix(end + 1);
  }
  if (!text.starts_with(kAsker)) return {};
  std::istringstream(std::string(text.substr(kAsker.size(), kMaxHostBytes))) >> asker.port >>
      asker.host;
  return asker;
}

wire::Frame frame_of(const Answer& answer, uint16_t version) {
  if (version < wire::kWhereaboutsVersion) return frame_of_version_9(answer);
  return wire::Whereabouts{.kind = std::ranges::find(kKinds, answer.kind, &Kinds::first)->second,
                           .why = std::string_view(answer.why),
                           .move = std::string_view(answer.next.move),
                           .peer = std::string_view(answer.next.peer),
                           .address = std::string_view(answer.next.address),
                           .is_lead = answer.next.is_lead};
}

Answer answer_in(const Result<Reply>& reply) {
  if (reply) return std::visit([](const auto& frame) { return answer_of(frame); }, *reply);
  const bool is_for_good = reply.error().kind == Error::Kind::kRefused;
  return {is_for_good ? kNever : kNotYet, reply.error().message};
}

}  // namespace pageferry::question_form
