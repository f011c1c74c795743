#pragma once

#include <toml++/toml.h>

#include <concepts>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <limits>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace walbd {

// An error names the file and the line.
Result<toml::table> ParseTomlFile(const std::filesystem::path& path);

// Reads the keys of one TOML table into typed variables. An absent key leaves its variable as it
// is. A key that no method has read is an error. The first error in the file is reported as
// "FILE:LINE: cause".
class TomlReader {
 public:
  using TableVisitor = std::function<void(TomlReader&)>;
  // Validates a string and stores its converted value.
  using StringVisitor = std::function<Status(const std::string&)>;

  // `path` appears in errors.
  static Status ReadRoot(const toml::table& root, const std::filesystem::path& path,
                         const TableVisitor& visit);
  static Status ReadFile(const std::filesystem::path& path, const TableVisitor& visit);

  bool HasKey(std::string_view key) const { return table_.contains(key); }
  void RequireKeys(std::vector<std::string_view> keys) { required_keys_ = std::move(keys); }

  void ReadTable(std::string_view key, const TableVisitor& visit);
  // Returns whether `key` is a table, whose keys the caller has to check.
  bool SkipTable(std::string_view key);
  void ReadString(std::string_view key, const StringVisitor& visit);
  // An array must not be empty.
  void ReadTableArray(std::string_view key, const TableVisitor& visit);
  void ReadStringArray(std::string_view key, const StringVisitor& visit);

  void ReadBoolean(std::string_view key, bool& value);
  void ReadNumber(std::string_view key, double& value, double minimum, double maximum);
  // Accepts an integer, or a string for ParseSize.
  void ReadSize(std::string_view key, uint64_t& size_bytes, uint64_t minimum);
  void ReadSize(std::string_view key, std::optional<uint64_t>& size_bytes, uint64_t minimum);

  template <std::integral Integer>
  void ReadInteger(std::string_view key, Integer& value, int64_t minimum,
                   int64_t maximum = std::numeric_limits<int32_t>::max()) {
    value = static_cast<Integer>(GetInteger(key, minimum, maximum).value_or(value));
  }

  // Records an error at `key`, or at the table if the key is absent.
  void RejectKey(std::string_view key, std::string_view cause);

 private:
  TomlReader(const toml::table& table, std::string key_prefix, Status& status)
      : table_(table), key_prefix_(std::move(key_prefix)), status_(status) {}

  void VisitKeys(const TableVisitor& visit);
  void VisitTable(std::string_view key, const toml::node& node, const TableVisitor& visit);
  void VisitString(std::string_view key, const toml::node& node, const StringVisitor& visit);
  const toml::node* FindNode(std::string_view key);
  std::vector<const toml::node*> GetArrayElements(std::string_view key, std::string_view expected);
  std::optional<int64_t> GetInteger(std::string_view key, int64_t minimum, int64_t maximum);
  // Records an error unless `has_expected_type` is true, and returns it.
  bool CheckType(std::string_view key, const toml::node& node, bool has_expected_type,
                 std::string_view expected);
  void RecordError(const toml::source_region& source, std::string_view key, std::string_view cause);

  const toml::table& table_;
  std::string key_prefix_;
  Status& status_;
  std::set<std::string, std::less<>> known_keys_;
  std::vector<std::string_view> required_keys_;
};

// Returns a visitor that assigns the value of `parse(text)`, a Result, to `output`.
TomlReader::StringVisitor StoreParsed(auto parse, auto& output) {
  return [parse, &output](const std::string& text) -> Status {
    auto parsed = parse(text);
    if (!parsed) return std::unexpected(parsed.error());
    output = std::move(*parsed);
    return {};
  };
}

}  // namespace walbd
