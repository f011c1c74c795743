#pragma once

// From kFeatureFormatVersion on, an addition that a reader may not ignore is a *feature*. Its first
// use adds its name to the superblock or the etcd record that depends on it, so that a program
// without the feature refuses exactly that data (docs/disk-format.md).

#include <algorithm>
#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace walbd {

// A name is never reused. kFeatureFormatVersion itself implies everything that this build writes.
inline constexpr std::array<std::string_view, 0> kSupportedFeatures = {};

// Fails with kUnsupported, naming `subject` and the first of `required_features` that is unknown.
inline Status CheckFeaturesAreSupported(std::string_view subject,
                                        const std::vector<std::string>& required_features) {
  for (const std::string& feature : required_features) {
    if (std::ranges::count(kSupportedFeatures, feature) > 0) continue;
    return MakeError(ErrorCode::kUnsupported,
                     "{} requires the feature '{}', which only a later release of walbd supports",
                     subject, feature);
  }
  return {};
}

}  // namespace walbd
