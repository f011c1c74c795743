#pragma once

// Key-value pairs by which an operator or an orchestrator finds volumes. walbd interprets none.

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace walbd {

inline constexpr size_t kMaxLabelCount = 32;
// Of all keys and values of a volume. They are part of its layout, whose size is limited.
inline constexpr size_t kMaxLabelBytes = 1024;

struct Label {
  std::string key;
  std::string value;

  // A key has 1 to 128 ASCII letters, digits and "._-/". A value has up to 256, and may have ":@".
  Status Validate() const;

  bool operator==(const Label&) const = default;
  static void VisitFields(auto& self, auto& visit) { visit(self.key, self.value); }
};

// In ascending order of key, without repeats.
using Labels = std::vector<Label>;

// Removes the label if `value` is absent.
void SetLabel(Labels& labels, const std::string& key, const std::optional<std::string>& value);
// Checks each label, and their number and size.
Status ValidateLabels(const Labels& labels);
// Returns "KEY=VALUE,KEY=VALUE".
std::string FormatLabels(const Labels& labels);

// Selects the volumes that meet all of its conditions.
class LabelFilter {
 public:
  // `text` has conditions "KEY=VALUE", "KEY!=VALUE" or "KEY", separated by commas. A volume without
  // KEY meets only the second.
  Status AddConditions(std::string_view text);

  bool IsEmpty() const { return conditions_.empty(); }
  bool Matches(const Labels& labels) const;

 private:
  struct Condition {
    std::string key;
    std::optional<std::string> value;
    bool is_negated = false;
  };

  std::vector<Condition> conditions_;
};

}  // namespace walbd
