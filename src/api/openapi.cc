#include "api/openapi.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "base/percent_encoding.h"
#include "base/result.h"

namespace walbd::api {
namespace {

using nlohmann::json;
using ParameterTexts = std::map<std::string, std::string>;

const json& GetDocument() {
  static const json kDocument = json::parse(GetOpenApiText());
  return kDocument;
}

// `object` is a part of the document.
const json& ResolveReference(const json& object) {
  // NOLINTNEXTLINE(bugprone-return-const-ref-from-parameter): the document is never destroyed.
  if (!object.contains("$ref")) return object;
  return GetDocument().at(json::json_pointer(object.at("$ref").get<std::string>().substr(1)));
}

Status ValidateValue(const json& value, const json& schema_or_reference, const std::string& name);

Status ValidateObject(const json& value, const json& schema, const std::string& name) {
  for (const json& key : schema.value("required", json::array())) {
    if (value.contains(key)) continue;
    return MakeError(ErrorCode::kInvalidArgument, "{} lacks the field {}", name, key.dump());
  }
  for (const auto& [key, field] : value.items()) {
    const bool is_listed = schema.contains("properties") && schema.at("properties").contains(key);
    const json& field_schema =
        is_listed ? schema.at("properties").at(key) : schema.at("additionalProperties");
    if (!field_schema.is_object()) {
      return MakeError(ErrorCode::kInvalidArgument, "{} has the unknown field \"{}\"", name, key);
    }
    Status valid = ValidateValue(field, field_schema, fmt::format("{}.{}", name, key));
    if (!valid) return valid;
  }
  return {};
}

// It knows the keywords that the document's requests use. The operations check the strings.
Status ValidateValue(const json& value, const json& schema_or_reference, const std::string& name) {
  const json& schema = ResolveReference(schema_or_reference);
  if (value.is_null() && schema.value("nullable", false)) return {};
  const auto& type = schema.at("type").get_ref<const std::string&>();
  if (type == "integer") {
    const uint64_t minimum = schema.value("minimum", uint64_t{0});
    const uint64_t maximum = schema.value("maximum", uint64_t{INT64_MAX});
    if (value.is_number_unsigned() && value.get<uint64_t>() >= minimum &&
        value.get<uint64_t>() <= maximum)
      return {};
    return MakeError(ErrorCode::kInvalidArgument, "{} must be an integer from {} to {}", name,
                     minimum, maximum);
  }
  if (type != value.type_name()) {
    return MakeError(ErrorCode::kInvalidArgument, "{} must have the type {}, not {}", name, type,
                     value.type_name());
  }
  return value.is_object() ? ValidateObject(value, schema, name) : Status();
}

// Returns the segments that `path_template` has in braces.
std::optional<ParameterTexts> MatchPath(const std::string& path_template,
                                        const std::vector<std::string>& segments) {
  const std::vector<std::string> patterns = absl::StrSplit(path_template, '/');
  if (patterns.size() != segments.size()) return std::nullopt;
  ParameterTexts texts;
  for (size_t index = 0; index < patterns.size(); ++index) {
    const std::string& pattern = patterns[index];
    if (pattern.starts_with('{')) {
      texts[pattern.substr(1, pattern.size() - 2)] = segments[index];
    } else if (pattern != segments[index]) {
      return std::nullopt;
    }
  }
  return texts;
}

Result<json> ParseParameters(const json& operation, ParameterTexts texts,
                             const std::string& query) {
  const std::vector<std::string> assignments = absl::StrSplit(query, '&', absl::SkipEmpty());
  for (const std::string& assignment : assignments) {
    const std::pair<std::string, std::string> parts =
        absl::StrSplit(assignment, absl::MaxSplits('=', 1));
    if (texts.insert(parts).second) continue;
    return MakeError(ErrorCode::kInvalidArgument, "the parameter '{}' is repeated", parts.first);
  }
  json parameters = json::object();
  for (const json& reference : operation.at("parameters")) {
    const json& parameter = ResolveReference(reference);
    const std::string name = parameter.at("name");
    const auto entry = texts.extract(name);
    if (entry.empty()) continue;
    const auto [text, has_malformed_escape] = DecodePercentEscapes(entry.mapped());
    if (has_malformed_escape) {
      return MakeError(ErrorCode::kInvalidArgument, "'{}' has a malformed percent escape",
                       entry.mapped());
    }
    const json& schema = ResolveReference(parameter.at("schema"));
    parameters[name] = schema.at("type") == "string"
                           ? json(text)
                           : json::parse(text, nullptr, /*allow_exceptions=*/false);
    const Status valid = ValidateValue(parameters[name], schema, name);
    if (!valid) return std::unexpected(valid.error());
  }
  if (texts.empty()) return parameters;
  return MakeError(ErrorCode::kInvalidArgument, "unknown parameter '{}'", texts.begin()->first);
}

// An empty body stands for an empty object.
Result<json> ParseBody(const json& operation, const std::string& text) {
  json body =
      text.empty() ? json::object() : json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (body.is_discarded())
    return MakeError(ErrorCode::kInvalidArgument, "the body is not valid JSON");
  if (!operation.contains("requestBody")) {
    if (body.is_object() && body.empty()) return body;
    return MakeError(ErrorCode::kInvalidArgument, "this operation takes no body");
  }
  const json& schema =
      operation.at("requestBody").at("content").at("application/json").at("schema");
  const Status valid = ValidateValue(body, schema, "body");
  if (!valid) return std::unexpected(valid.error());
  return body;
}

}  // namespace

std::expected<ValidRequest, HttpError> ValidateRequest(const HttpRequest& request) {
  const std::pair<std::string, std::string> path_and_query =
      absl::StrSplit(request.target, absl::MaxSplits('?', 1));
  const auto& [path, query] = path_and_query;
  const std::vector<std::string> segments = absl::StrSplit(path, '/');
  for (const auto& [path_template, operations] : GetDocument().at("paths").items()) {
    std::optional<ParameterTexts> texts = MatchPath(path_template, segments);
    if (!texts) continue;
    std::vector<std::string> methods;
    for (const auto& [method, operation] : operations.items()) {
      if (methods.emplace_back(absl::AsciiStrToUpper(method)) != request.method) continue;
      Result<json> parameters = ParseParameters(operation, std::move(*texts), query);
      if (!parameters) return std::unexpected(HttpError{400, parameters.error().message});
      Result<json> body = ParseBody(operation, request.body);
      if (!body) return std::unexpected(HttpError{400, body.error().message});
      return ValidRequest{operation.at("operationId"), std::move(*parameters), std::move(*body)};
    }
    return std::unexpected(
        HttpError{405, fmt::format("{} has no method {}", path_template, request.method),
                  absl::StrJoin(methods, ", ")});
  }
  return std::unexpected(
      HttpError{404, fmt::format("unknown path {}; /v1/openapi.json lists the paths", path)});
}

}  // namespace walbd::api
