#include "protocol/volume_labels.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>

namespace walbd {
namespace {

constexpr size_t kMaxLabelKeyLength = 128;
constexpr size_t kMaxLabelValueLength = 256;

bool HasOnlyLabelCharacters(std::string_view text, std::string_view punctuation) {
  return std::ranges::all_of(text, [punctuation](char character) {
    return absl::ascii_isalnum(character) || punctuation.contains(character);
  });
}

}  // namespace

Status Label::Validate() const {
  if (key.empty() || key.size() > kMaxLabelKeyLength || !HasOnlyLabelCharacters(key, "._-/")) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "label key '{}' must have 1 to {} ASCII letters, digits, '.', '_', '-' or '/'",
                     key, kMaxLabelKeyLength);
  }
  if (value.size() <= kMaxLabelValueLength && HasOnlyLabelCharacters(value, "._-/:@")) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "the value of label {} must have at most {} ASCII letters, digits, '.', '_', "
                   "'-', '/', ':' or '@'",
                   key, kMaxLabelValueLength);
}

void SetLabel(Labels& labels, const std::string& key, const std::optional<std::string>& value) {
  std::erase_if(labels, [&key](const Label& label) { return label.key == key; });
  if (value) labels.insert(std::ranges::lower_bound(labels, key, {}, &Label::key), {key, *value});
}

Status ValidateLabels(const Labels& labels) {
  size_t size_bytes = 0;
  for (const Label& label : labels) {
    if (Status valid = label.Validate(); !valid) return valid;
    size_bytes += label.key.size() + label.value.size();
  }
  if (labels.size() <= kMaxLabelCount && size_bytes <= kMaxLabelBytes) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "{} labels of {} bytes exceed a volume's maximum of {} labels and {} bytes",
                   labels.size(), size_bytes, kMaxLabelCount, kMaxLabelBytes);
}

std::string FormatLabels(const Labels& labels) {
  std::string text;
  for (const Label& label : labels) {
    text += fmt::format("{}{}={}", text.empty() ? "" : ",", label.key, label.value);
  }
  return text;
}

Status LabelFilter::AddConditions(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), ',');
  for (const std::string& part : parts) {
    const size_t separator_index = part.find('=');
    Condition condition{.key = part.substr(0, separator_index)};
    if (separator_index != std::string::npos) {
      condition.value = part.substr(separator_index + 1);
      condition.is_negated = condition.key.ends_with('!');
      if (condition.is_negated) condition.key.pop_back();
    }
    Status valid = Label{condition.key, condition.value.value_or("")}.Validate();
    if (!valid) return valid;
    conditions_.push_back(std::move(condition));
  }
  return {};
}

bool LabelFilter::Matches(const Labels& labels) const {
  return std::ranges::all_of(conditions_, [&labels](const Condition& condition) {
    const auto label = std::ranges::find(labels, condition.key, &Label::key);
    const bool has_label =
        label != labels.end() && (!condition.value || label->value == condition.value);
    return has_label != condition.is_negated;
  });
}

}  // namespace walbd
