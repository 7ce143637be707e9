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
    EXPECT_EQ(frame_of({.kind = Answer::Kind::kSentOn, .next = next}),
              wire::Frame(wire::Reject{true, std::string_view(text)}));
    const Answer read = answer_in(fail(Error::Kind::kRefused, "{}", text));
    EXPECT_TRUE(read.kind == Answer::Kind::kSentOn && read.next == next);
  }
}

TEST(QuestionFormTest, OnlyAProspectSaysNo) {
  EXPECT_EQ(answer_in(wire::Prospect{}).kind, Answer::Kind::kNotHere);
  EXPECT_EQ(answer_in(wire::Prospect{.runs_vm = true}).kind, Answer::Kind::kRuns);
  EXPECT_EQ(answer_in(fail("no answer")).kind, Answer::Kind::kNotYet);
  EXPECT_EQ(answer_in(fail(Error::Kind::kRefused, "sent-on")).kind, Answer::Kind::kNever);
}

}  // namespace
}  // namespace pageferry::question_form
