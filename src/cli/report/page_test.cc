#include "cli/report/page.h"

#include <gmock/gmock.h>

#include "cli/testing.h"

namespace pageferry::cli {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

TEST(ReportPage, NothingThatAPeerOrVmmSaysBecomesMarkupOrBreaksAChart) {
  std::mt19937_64 dice(1);
  for (int round = 0; round < 500; ++round) {
    v1::MigrationReport report;
    scribble(report, dice);
    std::string page = report_page(report);
    ASSERT_THAT(page, HasSubstr("&#39;&#34;&#62;&#60;script&#62;"));
    ASSERT_THAT(page, Not(ContainsRegex("<script|[^a-z](nan|inf)[^a-z]")));
    ASSERT_LT(page.size(), 32 * 1024);
  }
}

TEST(ReportPage, ShowsTheSlowestFaultAndNoAlarmForACutThatWasSurvived) {
  v1::MigrationReport report;
  v1::Recording& recording = *report.mutable_recording();
  recording.mutable_facts()->mutable_destination()->set_max_ns(45'500'000'000);
  recording.add_cuts()->set_kind(v1::Cut::KIND_URGENT);
  EXPECT_THAT(report_page(report), HasSubstr("Slowest fault<strong>45.5 s"));
  EXPECT_THAT(report_page(report), HasSubstr("class=lost>still down"));
  recording.set_complete(true);
  EXPECT_THAT(report_page(report), Not(HasSubstr("class=lost")));
}

TEST(ReportPage, TheFloorIsARoundTripAndTheWireTimeOfWholePages) {
  v1::MigrationReport report;
  report.mutable_recording()->set_page_bytes(2 << 20);
  v1::Facts& facts = *report.mutable_recording()->mutable_facts();
  facts.mutable_source()->set_link_bytes_per_s(25'000'000'000 / 8);
  facts.mutable_source()->set_round_trip_ns(400'000);
  facts.mutable_destination()->set_most_waiting(300);
  facts.mutable_destination()->add_fault_times()->set_count(1);
  EXPECT_THAT(report_page(report), HasSubstr("floor 1.07 ms"));
  EXPECT_THAT(report_page(report), HasSubstr("floor for 300 at once 202 ms"));
}

}  // namespace
}  // namespace pageferry::cli
