#include "agent/boot_guard/question_form.h"

#include <gtest/gtest.h>

namespace pageferry::question_form {
namespace {

using boot_rule::Answer;

TEST(QuestionFormTest, AQuestionHasTheTextThatVersion9Reads) {
  const Asker plain{.port = 7420}, in_circle{7420, "10.0.0.1", "00ab"};
  EXPECT_EQ(question({}, "db", {}, plain).traits, "=asker=7420 ");
  EXPECT_EQ(question({}, "db", {}, in_circle).traits, "=circle=#00ab\n=asker=7420 10.0.0.1");
  for (const Asker& asker : {plain, in_circle})
    EXPECT_EQ(asker_in(question({}, "db", {}, asker)), asker);
  EXPECT_EQ(asker_in({.traits = "=circle=#00ab"}), std::nullopt);
}

TEST(QuestionFormTest, AReferralHasTheTextThatVersion9Reads) {
  for (const bool is_lead : {false, true}) {
    const boot_rule::Referral next{"00ab", "host b", "10.0.0.2:7420", is_lead};
    const std::string text =
        is_lead ? "may-be-on 10.0.0.2:7420 #00ab host b" : "sent-on 10.0.0.2:7420 #00ab host b";
    EXPECT_EQ(frame_of({.kind = Answer::Kind::kSentOn, .next = next}, 9),
              wire::Frame(wire::Reject{true, std::string_view(text)}));
    const Answer read = answer_in(wire::Reject{true, std::string_view(text)});
    EXPECT_TRUE(read.kind == Answer::Kind::kSentOn && read.next == next);
  }
}

TEST(QuestionFormTest, EachAnswerComesBackAsItWasInBothVersions) {
  using enum Answer::Kind;
  auto receive = []<typename Frame>(const Frame& frame) -> Result<Reply> {
    if constexpr (std::is_constructible_v<Reply, Frame>) return frame;
    return fail("no reply");
  };
  for (const Answer& answer :
       {Answer{kNotYet, "wait"}, Answer{kNever, "lost"}, Answer{kRuns}, Answer{kNotHere},
        Answer{kSentOn, "", {"0a", "host b", "b:1", true}}}) {
    for (const uint16_t version : {wire::kOldestVersion, wire::kVersion}) {
      const wire::Frame frame = frame_of(answer, version);
      EXPECT_EQ(std::holds_alternative<wire::Whereabouts>(frame), version > 9);
      const Answer read = answer_in(std::visit(receive, frame));
      EXPECT_EQ(read.kind, answer.kind);
      EXPECT_EQ(read.next, answer.next);
      EXPECT_TRUE(answer.kind == kSentOn || read.why == answer.why) << read.why;
    }
  }
}

TEST(QuestionFormTest, NoTextOfAnErrorOrOfAWhereaboutsNamesAHost) {
  constexpr std::string_view kText = "sent-on 10.0.0.2:7420 #00ab b";
  EXPECT_EQ(answer_in(fail(Error::Kind::kRefused, "{}", kText)).kind, Answer::Kind::kNever);
  EXPECT_EQ(answer_in(wire::Whereabouts{wire::Whereabouts::Kind::kNever, kText}).kind,
            Answer::Kind::kNever);
}

TEST(QuestionFormTest, InVersion9OnlyAProspectSaysNo) {
  EXPECT_EQ(answer_in(wire::Prospect{}).kind, Answer::Kind::kNotHere);
  EXPECT_EQ(answer_in(wire::Prospect{.runs_vm = true}).kind, Answer::Kind::kRuns);
  EXPECT_EQ(answer_in(fail("no answer")).kind, Answer::Kind::kNotYet);
  EXPECT_EQ(answer_in(wire::Reject{true, std::string_view("sent-on")}).kind, Answer::Kind::kNever);
}

}  // namespace
}  // namespace pageferry::question_form
