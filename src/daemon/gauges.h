#pragma once

#include <prometheus/gauge.h>
#include <prometheus/registry.h>

#include <string>

#include "net/tls_context.h"

namespace pageferry {

// The gauges of one scrape. They are made anew each time, so none outlives what it speaks of.
class Gauges {
 public:
  // Returns a function of labels and a value. Values with the same labels add up.
  auto define(const std::string& name, const std::string& help) {
    auto& family = prometheus::BuildGauge().Name(name).Help(help).Register(registry_);
    return [&family](const prometheus::Labels& labels, auto value) {
      prometheus::Gauge& gauge = family.Add(labels);
      gauge.Set(gauge.Value() + static_cast<double>(value));
    };
  }

  std::vector<prometheus::MetricFamily> collect() const { return registry_.Collect(); }

 private:
  prometheus::Registry registry_;
};

inline void describe_tls(const TlsContext& tls, Gauges& gauges) {
  gauges.define("pageferry_certificate_expiry_timestamp_seconds",
                "When the certificate in use expires, or its CA if that is sooner.")(
      {}, tls.expiry().time_since_epoch().count());
  if (auto expiry = tls.revocations_expiry()) {
    gauges.define("pageferry_revocation_list_expiry_timestamp_seconds",
                  "When a newer revocation list is due, for the first of those in use.")(
        {}, expiry->time_since_epoch().count());
  }
}

}  // namespace pageferry
