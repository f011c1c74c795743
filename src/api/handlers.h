#pragma once

// One function for each operation of openapi.json. It translates between JSON and
// admin/operations.h, and keeps no state, so any controller can serve any request.

#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "admin/operations.h"
#include "api/openapi.h"
#include "api/status_cache.h"

namespace walbd::api {

using Json = nlohmann::ordered_json;

struct Call {
  // Requires a string parameter of the path.
  std::string GetName(const char* parameter_name) const {
    return request.parameters.at(parameter_name);
  }
  bool GetFlag(const char* parameter_name) const {
    return request.parameters.value(parameter_name, false);
  }
  size_t GetPageSize() const { return request.parameters.value("page_size", size_t{100}); }

  ValidRequest request;
  ClusterAccess cluster;  // Its requester is the client.
  VolumeCreator& creator;
  StatusCache& status_cache;
};

// Returns null for a response without a body. `call` outlives the task.
using Handler = Task<Result<Json>> (*)(const Call& call);
// By operationId.
using HandlerTable = std::map<std::string_view, Handler>;

HandlerTable ListVolumeHandlers();
HandlerTable ListSnapshotHandlers();
HandlerTable ListAttachmentHandlers();
HandlerTable ListClusterHandlers();

template <typename T>
std::optional<T> FindField(const nlohmann::json& object, const char* key) {
  return object.contains(key) ? std::optional(object.at(key).get<T>()) : std::nullopt;
}

// Returns `format(*result)`, or the error.
template <typename T>
Result<Json> FormatResult(const Result<T>& result, auto format) {
  if (!result) return std::unexpected(result.error());
  return format(*result);
}

// The result of a deletion, which succeeds if `status` is kNotFound and the catalog is confirmed.
Task<Result<Json>> FinishDeletion(ClusterAccess cluster, Status status);

// The schema Volume.
Json FormatVolume(const VolumeRecord& record);

}  // namespace walbd::api
