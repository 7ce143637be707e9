#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "base/units.h"

namespace pageferry {

// When each destination last answered a call of any of this host's migrations. While it does, the
// others are in its queue, and not cut off from it.
class LastAnswers {
 public:
  // The answer is kept for at least `matters_for`.
  void handle_answer(std::string_view peer, Channel channel, Duration matters_for, Instant now) {
    std::erase_if(answers_, [&](const Answer& answer) {
      return answer.time + matters_for < now || (answer.peer == peer && answer.channel == channel);
    });
    answers_.push_back({std::string(peer), channel, now});
  }

  // Long ago, if none is known.
  Instant last_answer(std::string_view peer, Channel channel) const {
    for (const Answer& answer : answers_) {
      if (answer.peer == peer && answer.channel == channel) return answer.time;
    }
    return {};
  }

 private:
  struct Answer {
    std::string peer;
    Channel channel;
    Instant time;
  };

  std::vector<Answer> answers_;
};

}  // namespace pageferry
