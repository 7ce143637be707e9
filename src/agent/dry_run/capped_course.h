#pragma once

#include "base/result.h"
#include "core/cap.h"
#include "core/stats/forecast.h"

// What a cap on postcopy would make of a migration. The move's own PostcopyCap judges each pass.
namespace pageferry {

struct CappedCourse {
  Forecast course;
  Duration throttled{};  // For so long before the pause.
};

// `course` is the forecast without a cap. It fails, with the obstacle, if the VM would stay.
Result<CappedCourse> apply_cap(const Cap& cap, Throttling throttling, const Sample& sample,
                               const Circumstances& given, const Forecast& course);

}  // namespace pageferry
