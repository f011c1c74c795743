#include "config/toml_reader.h"

#include <fmt/format.h>
#include <fmt/ostream.h>

#include "config/files.h"
#include "config/size.h"

namespace walbd {

Result<toml::table> ParseTomlFile(const std::filesystem::path& path) {
  const Result<std::string> text = ReadTextFile(path);
  if (!text) return std::unexpected(text.error());
  try {
    return toml::parse(*text, path.string());
  } catch (const toml::parse_error& error) {
    return MakeError(ErrorCode::kInvalidArgument, "{}:{}: {}", path.string(),
                     error.source().begin.line, error.description());
  }
}

Status TomlReader::ReadFile(const std::filesystem::path& path, const TableVisitor& visit) {
  const Result<toml::table> root = ParseTomlFile(path);
  return root ? ReadRoot(*root, path, visit) : std::unexpected(root.error());
}

Status TomlReader::ReadRoot(const toml::table& root, const std::filesystem::path& path,
                            const TableVisitor& visit) {
  Status status;
  TomlReader(root, "", status).VisitKeys(visit);
  if (!status) status.error().message.insert(0, path.string());
  return status;
}

void TomlReader::ReadTable(std::string_view key, const TableVisitor& visit) {
  if (const toml::node* node = FindNode(key)) VisitTable(key, *node, visit);
}

bool TomlReader::SkipTable(std::string_view key) {
  const toml::node* node = FindNode(key);
  return node != nullptr && CheckType(key, *node, node->is_table(), "a table");
}

void TomlReader::ReadString(std::string_view key, const StringVisitor& visit) {
  if (const toml::node* node = FindNode(key)) VisitString(key, *node, visit);
}

void TomlReader::ReadTableArray(std::string_view key, const TableVisitor& visit) {
  const std::string expected = fmt::format("[[{}{}]] tables", key_prefix_, key);
  for (const toml::node* node : GetArrayElements(key, expected)) VisitTable(key, *node, visit);
}

void TomlReader::ReadStringArray(std::string_view key, const StringVisitor& visit) {
  for (const toml::node* node : GetArrayElements(key, "an array of strings")) {
    VisitString(key, *node, visit);
  }
}

void TomlReader::ReadBoolean(std::string_view key, bool& value) {
  const toml::node* node = FindNode(key);
  if (node == nullptr || !CheckType(key, *node, node->is_boolean(), "true or false")) return;
  value = node->as_boolean()->get();
}

void TomlReader::ReadNumber(std::string_view key, double& value, double minimum, double maximum) {
  const toml::node* node = FindNode(key);
  if (node == nullptr || !CheckType(key, *node, node->is_number(), "a number")) return;
  value = node->value_or(std::numeric_limits<double>::infinity());
  const bool is_in_range = value >= minimum && value <= maximum;  // False for NaN.
  if (!is_in_range) RejectKey(key, fmt::format("must be from {} to {}", minimum, maximum));
}

void TomlReader::ReadSize(std::string_view key, uint64_t& size_bytes, uint64_t minimum) {
  const toml::node* node = FindNode(key);
  if (node == nullptr) return;
  if (!CheckType(key, *node, node->is_integer() || node->is_string(), "a size such as \"2G\"")) {
    return;
  }
  const Result<uint64_t> size = ParseSize(
      node->is_string() ? node->as_string()->get() : std::to_string(node->as_integer()->get()));
  if (!size) {
    RejectKey(key, size.error().message);
  } else if (*size < minimum) {
    RejectKey(key, fmt::format("must be at least {}", FormatSize(minimum)));
  } else {
    size_bytes = *size;
  }
}

void TomlReader::ReadSize(std::string_view key, std::optional<uint64_t>& size_bytes,
                          uint64_t minimum) {
  if (FindNode(key) != nullptr) ReadSize(key, size_bytes.emplace(), minimum);
}

void TomlReader::RejectKey(std::string_view key, std::string_view cause) {
  const toml::node* node = table_.get(key);
  RecordError(node != nullptr ? node->source() : table_.source(), key, cause);
}

void TomlReader::VisitKeys(const TableVisitor& visit) {
  visit(*this);
  // Unknown keys come first, because a misspelled key is also a missing one.
  for (const auto& [key, node] : table_) {
    if (known_keys_.contains(key.str())) continue;
    RecordError(key.source(), key.str(),
                fmt::format("unknown key (known keys: {})", fmt::join(known_keys_, ", ")));
  }
  for (const std::string_view key : required_keys_) {
    if (!HasKey(key)) RejectKey(key, "required key is missing");
  }
}

void TomlReader::VisitTable(std::string_view key, const toml::node& node,
                            const TableVisitor& visit) {
  if (!CheckType(key, node, node.is_table(), "a table")) return;
  TomlReader(*node.as_table(), fmt::format("{}{}.", key_prefix_, key), status_).VisitKeys(visit);
}

void TomlReader::VisitString(std::string_view key, const toml::node& node,
                             const StringVisitor& visit) {
  if (!CheckType(key, node, node.is_string(), "a string")) return;
  const std::string& text = node.as_string()->get();
  if (text.empty() || text.contains('\0')) {
    RecordError(node.source(), key, "must not be empty or contain a NUL character");
  } else if (const Status status = visit(text); !status) {
    RecordError(node.source(), key, status.error().message);
  }
}

const toml::node* TomlReader::FindNode(std::string_view key) {
  known_keys_.emplace(key);
  return table_.get(key);
}

std::vector<const toml::node*> TomlReader::GetArrayElements(std::string_view key,
                                                            std::string_view expected) {
  const toml::node* node = FindNode(key);
  if (node == nullptr || !CheckType(key, *node, node->is_array(), expected)) return {};
  std::vector<const toml::node*> elements;
  for (const toml::node& element : *node->as_array()) elements.push_back(&element);
  if (elements.empty()) RejectKey(key, "must not be empty");
  return elements;
}

std::optional<int64_t> TomlReader::GetInteger(std::string_view key, int64_t minimum,
                                              int64_t maximum) {
  const toml::node* node = FindNode(key);
  if (node == nullptr || !CheckType(key, *node, node->is_integer(), "an integer")) return {};
  const int64_t value = node->as_integer()->get();
  if (value >= minimum && value <= maximum) return value;
  RejectKey(key, fmt::format("must be from {} to {}, not {}", minimum, maximum, value));
  return std::nullopt;
}

bool TomlReader::CheckType(std::string_view key, const toml::node& node, bool has_expected_type,
                           std::string_view expected) {
  if (!has_expected_type) {
    RecordError(node.source(), key,
                fmt::format("expected {}, found type {}", expected, fmt::streamed(node.type())));
  }
  return has_expected_type;
}

void TomlReader::RecordError(const toml::source_region& source, std::string_view key,
                             std::string_view cause) {
  if (!status_) return;
  // A copy of a table has no lines.
  const std::string line = source.begin ? fmt::format(":{}", source.begin.line) : "";
  status_ = MakeError(ErrorCode::kInvalidArgument, "{}: {}{}: {}", line, key_prefix_, key, cause);
}

}  // namespace walbd
