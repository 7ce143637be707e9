#pragma once

#include <memory>
#include <string>

#include "base/mutex.h"
#include "pageferry/v1/recording.pb.h"
#include "wire/frames.h"

namespace pageferry {

// Carries each side's facts to the other, as the notes of a Status. Any thread may use it. Lanes
// only copy bytes, and leave the parsing to whoever wants them.
class Notes {
 public:
  Notes() { heard_.reserve(kMaxNotesBytes); }

  void publish(const v1::Facts& facts);
  // The peer's latest, cut down to what is safe to keep and to compute with. It may be empty.
  v1::Facts heard() const;

  // If `frame` is a Status, adds notes that no lane has sent yet, and to an ending always the
  // latest. The frame refers to the result, which has to outlive it.
  [[nodiscard]] std::shared_ptr<const std::string> attach_to(wire::Frame& frame);
  void take_from(const wire::Frame& frame);

 private:
  mutable CheckedMutex mutex_;
  std::shared_ptr<const std::string> own_ PF_GUARDED_BY(mutex_);
  bool unsent_ PF_GUARDED_BY(mutex_) = false;
  std::string heard_ PF_GUARDED_BY(mutex_);
  bool heard_last_ PF_GUARDED_BY(mutex_) = false;
};

}  // namespace pageferry
