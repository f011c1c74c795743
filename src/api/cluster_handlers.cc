#include "api/handlers.h"

namespace walbd::api {
namespace {

Task<Result<Json>> GetStatus(const Call& call) {
  const Result<StatusCache::Summary> summary = co_await call.status_cache.GetSummary();
  if (!summary) co_return std::unexpected(summary.error());
  co_return summary->status;
}

Json FormatNodePage(const Json& nodes, const Call& call) {
  const std::string after_name = call.request.parameters.value("page_token", "");
  Json page = {{"nodes", Json::array()}, {"next_page_token", nullptr}};
  for (const Json& node : nodes) {
    if (node.at("name").get_ref<const std::string&>() <= after_name) continue;
    if (page["nodes"].size() == call.GetPageSize()) {
      page["next_page_token"] = page["nodes"].back().at("name");
      break;
    }
    page["nodes"].push_back(node);
  }
  return page;
}

Task<Result<Json>> ListNodes(const Call& call) {
  const Result<StatusCache::Summary> summary = co_await call.status_cache.GetSummary();
  if (!summary) co_return std::unexpected(summary.error());
  co_return FormatNodePage(summary->nodes, call);
}

Task<Result<Json>> GetOpenApi(const Call& /*call*/) { co_return Json::parse(GetOpenApiText()); }

}  // namespace

HandlerTable ListClusterHandlers() {
  return {{"getStatus", GetStatus}, {"listNodes", ListNodes}, {"getOpenApi", GetOpenApi}};
}

}  // namespace walbd::api
