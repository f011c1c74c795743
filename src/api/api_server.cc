#include "api/api_server.h"

#include <utility>

#include "config/config.h"
#include "controller/command_scope.h"
#include "metadata/certificate_list.h"

namespace walbd::api {
namespace {

constexpr RoleSet kApiClientRoles = {Role::kProvisioner, Role::kAdmin};

HandlerTable ListAllHandlers() {
  HandlerTable handlers = ListVolumeHandlers();
  handlers.merge(ListSnapshotHandlers());
  handlers.merge(ListAttachmentHandlers());
  handlers.merge(ListClusterHandlers());
  return handlers;
}

// Binds the name in the path to the parameter `id`, if the request has one.
Status BindVolumeId(const nlohmann::json& parameters, CommandScope& scope) {
  if (!parameters.contains("id")) return {};
  const Result<uint64_t> volume_id = ParseClusterId(parameters.at("id"));
  if (!volume_id) return std::unexpected(volume_id.error());
  scope.volume_ids[parameters.at("volume")] = *volume_id;
  return {};
}

}  // namespace

ApiServer::ApiServer(ClusterAccess cluster)
    : handlers_(ListAllHandlers()),
      cluster_(cluster),
      metadata_(cluster.metadata),
      creator_({metadata_, cluster.stores, cluster.layout_key}),
      status_cache_(cluster),
      server_(cluster.stores.GetLoop(), kApiClientRoles,
              std::bind_front(&ApiServer::HandleRequest, this)) {}

Task<HttpResponse> ApiServer::HandleRequest(HttpClient client, HttpRequest request) {
  std::expected<ValidRequest, HttpError> valid_request = ValidateRequest(request);
  if (!valid_request) co_return MakeErrorResponse(valid_request.error());
  CommandScope scope{.check_requester = client.confirm_is_waiting};
  Status admitted = BindVolumeId(valid_request->parameters, scope);
  // The process's copy of the revocations lags, and is empty just after its start.
  if (admitted) admitted = co_await CheckIsNotRevoked(metadata_, client.identity);
  if (!admitted) co_return MakeErrorResponse(admitted.error());
  const Call call{std::move(*valid_request),
                  {metadata_, cluster_.stores, cluster_.layout_key, &client.identity, &scope},
                  creator_,
                  status_cache_};
  const Result<Json> result = co_await handlers_.at(call.request.operation_id)(call);
  if (!result) co_return MakeErrorResponse(result.error());
  if (result->is_null()) co_return HttpResponse{204};
  co_return HttpResponse{200, result->dump(-1, ' ', false, Json::error_handler_t::replace) + "\n"};
}

}  // namespace walbd::api
